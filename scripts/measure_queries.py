"""Measures what heavy queries cost ingest and light questions, on three nodes that share all cores but the last.

After a fill, `marrowgate` runs twice for `--seconds`: alone, and beside clients that ask heavy questions without pause.
Run it in a network namespace of its own.
"""

import argparse
import http.client
import json
import os
import re
import subprocess
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import quote

from measure_overload import HOSTS, Cluster, running

STRUCTURAL = "{ kind = server } >> { kind = client && duration > 1ms }"
LIGHT = {
    "overview of a minute": "overview?since=1m",
    "overview of 5 minutes": "overview",
    "search": "traces?service=gateway&limit=20",
    "TraceQL search": "query?limit=20&q=" + quote('{ resource.service.name = "gateway" }'),
}
HEAVY = [
    *["query?since=15m&q=" + quote(STRUCTURAL + " | quantile_over_time(duration, .99) by (name) with(sample=false)")]
    * 4,
    *["query?since=15m&q=" + quote(STRUCTURAL + " | count() > 10000")] * 2,
    "export?limit=200000",
    "overview?since=15m&label=host=c1-h1",
]


def keep_asking(cluster: Cluster, node: int, path: str, until: float, pause_s: float) -> list[tuple[float, str]]:
    """Each answer's time, and whether it was whole."""
    answers = []
    while (began := time.time()) < until:
        connection = http.client.HTTPSConnection(HOSTS[node % len(HOSTS)], 7700, context=cluster.tls, timeout=60)
        connection.connect()
        began, encoding = time.time(), "gzip" if path.startswith("export") else "identity"
        connection.request(
            "GET", f"/api/v1/{path}", headers={"Authorization": f"Bearer {cluster.token}", "Accept-Encoding": encoding}
        )
        answer = connection.getresponse()
        is_short = b"out of reach" in answer.read()
        answers.append((time.time() - began, "partial" if is_short else str(answer.status)))
        connection.close()
        time.sleep(pause_s)
    return answers


def quantiles(seconds: list[float]) -> str:
    ordered = sorted(seconds)
    return (
        ", ".join(
            f"{name} {1e3 * ordered[int(share * (len(ordered) - 1))]:.0f}"
            for name, share in (("p50", 0.5), ("p90", 0.9), ("most", 1))
        )
        + " ms"
    )


def times_to_final(cluster: Cluster, since: float, until: float) -> list[float]:
    seconds = []
    for at in range(int(since), int(until)):
        cluster.connection.close()
        path = f"/api/v1/export?entry_service=gateway&limit=100000&since={at}000&until={at}030"
        cluster.connection.request("GET", path, headers={"Authorization": f"Bearer {cluster.token}"})
        for trace in map(json.loads, cluster.connection.getresponse().read().splitlines()):
            seconds.append(
                (trace["sealed_ns"] - (trace["spans"][0].get("end_ns") or trace["spans"][0]["start_ns"])) / 1e9
            )
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--reqpath", default="target/release/reqpath")
    parser.add_argument("--scale", type=float, default=0.02)
    parser.add_argument("--seconds", type=int, default=30)
    args = parser.parse_args()
    *cores, last = sorted(os.sched_getaffinity(0))
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        subprocess.run([args.reqpath, "init", "--dir", folder, *HOSTS], check=True, stdout=subprocess.DEVNULL)
        cluster = Cluster(folder)
        for node in range(1, len(HOSTS) + 1):
            words = args.reqpath, "node", "--config", folder / f"node-{node}.toml"
            cluster.nodes.append(stack.enter_context(running(cores, folder / f"node-{node}.log", *words)))
        cluster.insist("status")
        os.sched_setaffinity(0, [last])
        workload = subprocess.check_output([args.reqpath, "sim", "marrowgate", "--print"], text=True)
        (folder / "load.toml").write_text(re.sub(r"(?m)^loss =.*\n", "", workload))
        for seed, (name, heavy) in enumerate({"fill": [], "quiet": [], "asked": HEAVY}.items()):
            options = f"""--scale {args.scale} --seconds {args.seconds} --seed {seed} --prompt-agents
                --credentials {folder}/agent.credentials --to {",".join(f"https://{it}:7700" for it in HOSTS)}"""
            began, cpu_s = time.time(), cluster.usage()[0]
            until = began + args.seconds
            with (
                running(
                    [last], folder / "load.log", args.reqpath, "sim", folder / "load.toml", *options.split()
                ) as load,
                ThreadPoolExecutor(32) as pool,
            ):
                asked = [pool.submit(keep_asking, cluster, node, path, until, 0) for node, path in enumerate(heavy)]
                light = {
                    it: pool.submit(keep_asking, cluster, 0, path, until, 0.5)
                    for it, path in LIGHT.items()
                    if name != "fill"
                }
                load.wait()
            if name == "fill":
                continue
            print(
                f"{name}: {(cluster.usage()[0] - cpu_s) / (time.time() - began):.1f} cores;",
                "heavy answers:",
                dict(Counter(it[1] for client in asked for it in client.result())),
            )
            print(" ", *re.findall(r"(?m)^acknowledged.*", (folder / "load.log").read_text()))
            time.sleep(8)
            print("  final:", quantiles(times_to_final(cluster, began + 8, until)))
            for question, answers in light.items():
                print(
                    f"  {question}: {quantiles([it[0] for it in answers.result()])}",
                    dict(Counter(it[1] for it in answers.result())),
                    flush=True,
                )


if __name__ == "__main__":
    main()
