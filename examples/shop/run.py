#!/usr/bin/env python3
"""Starts the shop in network namespaces, with an agent for each and a cluster, then loads it, breaks it and
checks the traces. Needs root."""

import argparse
import json
import random
import resource
import signal
import sys
import time
from pathlib import Path

from harness import judge, sandbox, services
from harness.sandbox import Host, Process, run, wait_for
from harness.servers import psql
from harness.truth import TLS_PORT, Truth

REQUESTS_AT_ONCE = 500
SHARE_MIN = 0.9
# A request waits for about this many of the back ends' median delays.
DELAYS_PER_REQUEST = 1.95
WARM_UP_SECONDS = 8
BROKEN_SECONDS = 5


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--rate", type=float, default=800, help="requests a second; delays grow to keep 500 at once")
    parser.add_argument("--seconds", type=float, default=30, help="of healthy load, after a warm-up")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="of the customers' requests")
    parser.add_argument("--port", type=int, default=7700, help="the cluster's, on this machine's loopback")
    parser.add_argument("--reqpath", type=Path, default=services.SHOP / "../../target/release/reqpath")
    parser.add_argument("--dir", type=Path, help="a new folder in which to keep logs, traces and the recording")
    parser.add_argument("--stay", action="store_true", help="leave the cluster up afterwards, to browse the traces")
    return parser.parse_args()


def load(customers: Host, name: str, rate: float, seconds: float, seed: int) -> judge.Phase:
    from_ns = time.time_ns()
    answers = customers.run(sys.executable, services.SHOP / "harness/customers.py", rate, seconds, f"{seed} {name}")
    print(f"{name}: {answers.strip()}")
    return judge.Phase(name, from_ns, from_ns + int(seconds * 1e9))


def drive(hosts: dict[str, Host], running: dict[str, Process], options: argparse.Namespace) -> list[judge.Phase]:
    customers, rate, seed = hosts["customers"], options.rate, options.seed
    load(customers, "warm-up", rate / 2, WARM_UP_SECONDS, seed)
    healthy = load(customers, "healthy", rate, options.seconds, seed)
    psql(hosts["database"], "--command", "ALTER TABLE products RENAME TO lost")
    table_lost = load(customers, "a table is lost", rate, BROKEN_SECONDS, seed)
    psql(hosts["database"], "--command", "ALTER TABLE lost RENAME TO products")
    running["payments"].stop()
    return [healthy, table_lost, load(customers, "payments is down", rate, BROKEN_SECONDS, seed)]


def report(folder: Path, phases: list[judge.Phase]) -> bool:
    healthy, table_lost, payments_down = phases
    traces = [json.loads(line) for line in (folder / "traces.jsonl").read_text().splitlines()]
    spans = [span for trace in traces for span in trace["spans"]]
    truth = Truth(folder / "bridge.pcap", folder / "payments.log")
    at_edge = [span for span in spans if (span["host"], span["kind"]) == ("edge", "server") and healthy.holds(span)]
    shares = judge.link_shares(spans, truth, set(truth.marks(at_edge).values()))
    shares["lost table named"] = judge.blame_share(traces, table_lost, 5432)
    shares["dead payments named"] = judge.blame_share(traces, payments_down, TLS_PORT)
    at_once = judge.requests_at_once(spans, healthy)
    complete = sum(trace["state"] == "complete" for trace in traces)
    print(f"\n{len(spans)} spans in {len(traces)} traces, {complete} complete")
    print(f"{at_once:.0f} requests at once in the storefront")
    for name, share in shares.items():
        print(f"  {name:32} {share}")
    needed = ["calls from storefront", "lost table named", "dead payments named"]
    return at_once >= REQUESTS_AT_ONCE and all(float(shares.get(name, 0)) >= SHARE_MIN for name in needed)


def run_shop(options: argparse.Namespace, folder: Path) -> bool:
    reqpath, url = options.reqpath.resolve(), f"http://127.0.0.1:{options.port}"

    def ledger() -> dict[str, int]:
        status = run(reqpath, "status", "--from", url, "--json", check=False)
        return dict(json.loads(status)["ledger"]) if status else {}

    cluster_options = ("--nodes", 3, "--dir", folder / "cluster", "--port", options.port)
    cluster = Process(folder / "cluster.log", reqpath, "cluster", "up", *cluster_options)
    hosts = sandbox.make_network(services.WATCHED + services.UNWATCHED, folder)
    recorder = hosts[sandbox.SWITCH].start_tcpdump(folder / "bridge.pcap", "-i", "bridge0")
    running = services.start(hosts, folder, 1.1 * REQUESTS_AT_ONCE / options.rate / DELAYS_PER_REQUEST)
    cluster.wait_until(ledger)
    agents = [hosts[name].start_agent(reqpath, "--to", url) for name in services.WATCHED]
    print(f"The shop is up, with seed {options.seed}. Its traces are at {url}")

    phases = drive(hosts, running, options)
    time.sleep(1)
    for agent in agents:
        print(f"{agent.log.stem}: {agent.stop().splitlines()[-1]}")
    if "\n0 packets dropped by kernel" not in recorder.stop():
        sys.exit("the recording of the truth lost packets")
    wait_for("the last traces", lambda: (counts := ledger()) and counts["in_traces"] == counts["captured"])
    run(reqpath, "export", "--from", url, "--out", folder / "traces.jsonl")
    passed = report(folder, phases)
    if options.stay:
        print(f"Browse {url}, and press Ctrl-C to end.")
        while True:
            signal.pause()
    return passed


def main() -> None:
    options = parse_arguments()
    if not options.reqpath.is_file():
        sys.exit(f"{options.reqpath} is missing: run cargo build --release")
    sandbox.enter(before=services.install)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    passed = run_shop(options, sandbox.make_folder(options.dir))
    print("1 passed, 0 failed" if passed else "0 passed, 1 failed")
    sys.exit(not passed)


if __name__ == "__main__":
    main()
