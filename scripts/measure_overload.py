"""Overloads three nodes that each have cores of their own, and measures the share of users' requests that stay in time.

`marrowgate` runs at `--calm` of its traffic, then at `--peak` for `--seconds`, and is calm again. Its incident takes 30 s of the peak.
Run it in a network namespace of its own, on cores that nothing else uses. The load gets those that the nodes leave.
"""

import argparse
import http.client
import json
import os
import ssl
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

HOSTS = [f"127.0.0.{node}" for node in (1, 2, 3)]
USERS_PER_S, CELLS = 1800, 50
CALM_S, INCIDENT_S = 25, 30
#: Requests are counted in one window of each step.
STEP_S, WINDOW_S = 0.2, 0.02


class Cluster:
    def __init__(self, folder: Path) -> None:
        self.tls = ssl.create_default_context(cafile=folder / "authority.pem")
        self.token = tomllib.loads((folder / "reader.credentials").read_text())["token"]
        self.nodes: list[subprocess.Popen[bytes]] = []
        self.connection = http.client.HTTPSConnection(HOSTS[0], 7700, context=self.tls, timeout=4)

    def get(self, path: str) -> Any:
        """None if no answer came."""
        try:
            self.connection.request("GET", f"/api/v1/{path}", headers={"Authorization": f"Bearer {self.token}"})
            answer = self.connection.getresponse()
            body = answer.read()
            return json.loads(body) if answer.status == 200 else None
        except (OSError, http.client.HTTPException):
            self.connection.close()
            return None

    def insist(self, path: str) -> Any:
        for _ in range(50):
            if (answer := self.get(path)) is not None:
                return answer
            time.sleep(0.5)
        raise SystemExit(f"{path} got no answer")

    def usage(self) -> tuple[float, int]:
        """CPU seconds and resident MiB, of all nodes."""
        stats = [Path(f"/proc/{node.pid}/stat").read_text().rpartition(")")[2].split() for node in self.nodes]
        return sum(int(it[11]) + int(it[12]) for it in stats) / 100, sum(int(it[21]) for it in stats) >> 8

    def complete_per_s(self, at: float) -> float:
        """A trace that is late is not complete."""
        found = self.insist(f"traces?entry_service=gateway&limit=1000&since={at * 1e9:.0f}&until={(at + WINDOW_S) * 1e9:.0f}")
        return sum(hit["complete"] and not hit["entry"].get("outgoing") for hit in found["traces"]) / WINDOW_S


@contextmanager
def running(cores: list[int], log: Path, *words: object) -> Iterator[subprocess.Popen[bytes]]:
    with log.open("wb") as out, subprocess.Popen(["taskset", "-c", ",".join(map(str, cores)), *map(str, words)], stdout=out, stderr=out) as process:
        try:
            yield process
        finally:
            process.kill()


def watch(cluster: Cluster, start: float, end: float, incident: float) -> None:
    """Asks for the status and the overview each second, as on-call would."""
    before, slowest, unanswered, verdict = None, 0.0, 0, None
    print("second  stored/s  sealed/s  cores     MiB  backlog s  verdict")
    while (asked := time.time()) < end:
        status = cluster.get("status")
        slowest, unanswered = max(slowest, time.time() - asked), unanswered + (status is None)
        finding = (cluster.get("overview?since=15s") or {}).get("finding", {}) if 0 < asked - incident < INCIDENT_S else {}
        culprit = (finding.get("place") or {}).get("service", "")
        if verdict is None and finding.get("mood") != "calm" and culprit.endswith(("ledger", "inventory", "api")):
            verdict = time.time() - incident
        if status and (before is None or asked - before[0] > 9.5):
            cpu_s, mib = cluster.usage()
            now = (asked, status["ledger"]["stored"], status["ledger"]["in_traces"], cpu_s)
            if before:
                stored, sealed, cores = ((new - old) / (asked - before[0]) for new, old in zip(now[1:], before[1:]))
                print(f"{asked - start:6.0f} {stored:9.0f} {sealed:9.0f} {cores:6.2f} {mib:7} {status['backlog_ms'] / 1000:10.1f}  {finding.get('mood', '')} {culprit}", flush=True)
            before = now
        time.sleep(1 - time.time() % 1)
    print(f"the status took {slowest:.2f} s at most, and {unanswered} got no answer")
    print("no right verdict" if verdict is None else f"a right verdict after {verdict:.1f} s")


def report(cluster: Cluster, peak: tuple[float, float], per_s: tuple[float, float]) -> None:
    def shares(start: float, seconds: float, expected: float) -> list[float]:
        return [100 * cluster.complete_per_s(start + step * STEP_S) / expected for step in range(round(seconds / STEP_S))]

    def means(values: list[float], seconds: float, stride_s: float) -> list[int]:
        length = round(seconds / STEP_S)
        return [round(sum(values[at : at + length]) / length) for at in range(0, len(values) - length + 1, round(stride_s / STEP_S))]

    during, after = shares(peak[0], peak[1] - peak[0], per_s[0]), shares(peak[1], 20, per_s[1])
    print(f"in time: {sum(during) / len(during):.0f}%, and {min(means(during, 10, STEP_S))}% in the worst 10 s")
    print("in each 10 s:", *means(during, 10, 10))
    print("in each second:", *means(during, 1, 1))
    print("in each 2 s after the peak:", *means(after, 2, 2))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--reqpath", default="target/release/reqpath")
    parser.add_argument("--cores", type=int, default=1, help="of each node")
    parser.add_argument("--scale", type=float, default=0.1)
    parser.add_argument("--calm", type=float, default=0.25)
    parser.add_argument("--peak", type=float, default=1)
    parser.add_argument("--seconds", type=int, default=300)
    parser.add_argument("--incident-at", type=int, default=150, help="in seconds of the peak")
    args, sim_options = parser.parse_known_args()
    cores = sorted(os.sched_getaffinity(0))
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        subprocess.run([args.reqpath, "init", "--dir", folder, *HOSTS], check=True, stdout=subprocess.DEVNULL)
        cluster = Cluster(folder)
        for node in range(1, len(HOSTS) + 1):
            own, cores = cores[: args.cores], cores[args.cores :]
            words = args.reqpath, "node", "--config", folder / f"node-{node}.toml"
            cluster.nodes.append(stack.enter_context(running(own, folder / f"node-{node}.log", *words)))
        cluster.insist("status")
        start = int(time.time()) + 4
        peak, incident_s = (start + CALM_S, start + CALM_S + args.seconds), CALM_S + args.incident_at
        workload = subprocess.check_output([args.reqpath, "sim", "marrowgate", "--print"], text=True)
        (folder / "load.toml").write_text(workload.replace(f"users_per_s = {USERS_PER_S}", f"users_per_s = {USERS_PER_S * args.calm}"))
        options = f"""--scale {args.scale} --burst {args.peak / args.calm} --load-during {CALM_S}..{CALM_S + args.seconds} --start-at {start}
            --seconds {CALM_S + args.seconds + 30} --credentials {folder}/agent.credentials --to {",".join(f"https://{it}:7700" for it in HOSTS)}"""
        options += f" --incident {incident_s}..{incident_s + INCIDENT_S}" * (args.incident_at < args.seconds)
        stack.enter_context(running(cores, folder / "load.log", args.reqpath, "sim", folder / "load.toml", *options.split(), *sim_options))
        watch(cluster, peak[0], peak[1] + 30, start + incident_s)
        users_per_s = USERS_PER_S * CELLS * args.scale
        report(cluster, peak, (users_per_s * args.peak, users_per_s * args.calm))
        print((folder / "load.log").read_text())


if __name__ == "__main__":
    main()
