"""Measures the CPU time of a relay's request beside no agent, an agent without probes, and one with them."""

import os
import statistics
import sys
from pathlib import Path

from common import REQPATH
from harness import sandbox
from harness.sandbox import Process
from relays import Lab, served

ROUNDS, SECONDS, USERS = 5, 3, 50
AGENTS = {"no agent": None, "packets": ["--no-probes"], "probes": []}


def cpu_us(process: Process) -> float:
    threads = Path(f"/proc/{process.child.pid}/task").glob("*/schedstat")
    return sum(int(thread.read_text().split()[0]) for thread in threads) / 1000


def measure(lab: Lab, relay: Process, options: list[str] | None) -> float:
    agent = None if options is None else lab.relay.start_agent(REQPATH, "--out", lab.folder / "spans.jsonl", *options)
    served(lab.start_users(USERS, 1, ["one"]))
    before_us = cpu_us(relay)
    requests = served(lab.start_users(USERS, SECONDS, ["one"]))
    used_us = cpu_us(relay) - before_us
    if agent:
        agent.stop()
    return used_us / requests


def main() -> None:
    sandbox.enter()
    lab, (own, *others) = Lab(sandbox.make_folder()), sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others)
    relay = lab.start(sys.argv[1], [], 0, "taskset", "-c", own)
    rounds = [{name: measure(lab, relay, options) for name, options in AGENTS.items()} for _ in range(ROUNDS)]
    for name in AGENTS:
        times = [each[name] for each in rounds]
        print(f"{sys.argv[1]}, {name}: {statistics.median(times):.1f} µs ({min(times):.1f} to {max(times):.1f})")


if __name__ == "__main__":
    main()
