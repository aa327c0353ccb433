"""Measures what it costs a node to be one of many: its CPU time, bytes and packets, by default while the cluster carries a thin load.

Run it in a network namespace of its own, whose packets it counts. The nodes use TLS, and keep their data under TMPDIR.
"""

import argparse
import http.client
import os
import ssl
import subprocess
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from statistics import median

from measure_overload import running

LOAD = "marrowgate --seconds 60 --scale 0.1 --load 0.015"
START_S_MAX, WARM_S, MEASURED_S = 60, 12, 10
RATES = {
    "reqpath_spans_in_traces": "spans, of all",
    "cpu_ms": "CPU ms",
    "compute_ms": "to assemble, encode",
    "assembling_ms": "assembler busy ms",
    "reqpath_catalog_entries_applied": "log entries",
    "reqpath_peer_catalog_bytes_total": "catalog bytes",
    "reqpath_peer_blob_bytes_total": "blob bytes",
    "reqpath_peer_fragment_bytes_total": "assembly bytes",
}


def cpu_ms(task: Path) -> int:
    return 10 * sum(map(int, (task / "stat").read_text().rpartition(")")[2].split()[11:13]))


class Cluster:
    def __init__(self, folder: Path) -> None:
        self.tls = ssl.create_default_context(cafile=folder / "authority.pem")
        self.token = tomllib.loads((folder / "operator.credentials").read_text())["token"]
        self.pids: dict[str, int] = {}

    def get(self, host: str, path: str) -> str:
        with closing(http.client.HTTPSConnection(host, 7700, context=self.tls, timeout=8)) as connection:
            connection.request("GET", path, headers={"Authorization": f"Bearer {self.token}"})
            return connection.getresponse().read().decode()

    def working(self) -> int:
        with suppress(OSError):
            return self.get(next(iter(self.pids)), "/api/v1/status").count('"working"')
        return 0

    def figures(self, host: str) -> dict[str, float]:
        lines = (line.rsplit(" ", 1) for line in self.get(host, "/metrics").splitlines() if line.startswith("reqpath_"))
        figures, process = {name: float(value) for name, value in lines}, Path(f"/proc/{self.pids[host]}")
        figures |= {"time": time.time(), "cpu_ms": cpu_ms(process), "mib": int((process / "statm").read_text().split()[1]) >> 8}
        figures |= {"compute_ms": 0, "assembling_ms": 1000 * figures["reqpath_assembling_seconds_total"]}
        for thread in (process / "task").iterdir():
            with suppress(OSError):
                figures["compute_ms"] += cpu_ms(thread) * ((thread / "comm").read_text().strip() in ("compute", "parallel"))
        return figures

    def read(self) -> tuple[list[dict[str, float]], int, float]:
        with ThreadPoolExecutor(16) as pool:
            nodes = list(pool.map(self.figures, self.pids))
        names, values = (line.split() for line in Path("/proc/net/netstat").read_text().splitlines()[:2])
        return nodes, int(values[names.index("TCPOrigDataSent")]), time.time()


def measure(reqpath: str, count: int, load: str) -> None:
    hosts, cores = [f"127.0.0.{node + 1}" for node in range(count)], sorted(os.sched_getaffinity(0))
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        subprocess.run([reqpath, "init", "--dir", folder, *hosts], check=True, stdout=subprocess.DEVNULL)
        cluster = Cluster(folder)
        for node, host in enumerate(hosts, 1):
            words = reqpath, "node", "--config", folder / f"node-{node}.toml"
            cluster.pids[host] = stack.enter_context(running(cores, folder / f"node-{node}.log", *words)).pid
        deadline = time.time() + START_S_MAX
        while cluster.working() < count and time.time() < deadline:
            time.sleep(1)
        target = "--credentials", folder / "agent.credentials", "--to", ",".join(f"https://{host}:7700" for host in hosts)
        stack.enter_context(running(cores, folder / "load.log", reqpath, "sim", *load.split(), *target))
        time.sleep(WARM_S)
        before, packets_before, began = cluster.read()
        time.sleep(MEASURED_S)
        after, packets, ended = cluster.read()
        print(f"{count} nodes, {cluster.working()} working. A node has {median(it['mib'] for it in after):.0f} MiB, and each second:")
        for name, title in RATES.items():
            rates = [(new[name] - old[name]) / (new["time"] - old["time"]) for old, new in zip(before, after)]
            print(f"  {title:19} {median(rates):9.0f} in the median, {max(rates):9.0f} at most")
        print(f"  {'packets':19} {(packets - packets_before) / (ended - began) / count:9.0f} in the mean", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--reqpath", default="target/release/reqpath")
    parser.add_argument("--load", default=LOAD, help="the arguments of `reqpath sim`")
    parser.add_argument("--threads", default="1", help="in each pool of a node")
    parser.add_argument("nodes", type=int, nargs="+")
    args = parser.parse_args()
    os.environ.update(RAYON_NUM_THREADS=args.threads, TOKIO_WORKER_THREADS=args.threads)
    for count in args.nodes:
        measure(args.reqpath, count, args.load)


if __name__ == "__main__":
    main()
