"""Measures the CPU time of a relay's request beside no agent, an agent without probes, and one with them."""

import os
import re
import statistics
import sys
import time
from pathlib import Path

from common import REQPATH
from harness import sandbox
from harness.sandbox import Process
from relays import Lab, served

ROUNDS, SECONDS, USERS = 15, 1, 50
AGENTS = {"no agent": None, "packets": ["--no-probes"], "probes": []}


def cpu_us(process: Process) -> float:
    threads = Path(f"/proc/{process.child.pid}/task").glob("*/schedstat")
    return sum(int(thread.read_text().split()[0]) for thread in threads) / 1000


def measure(lab: Lab, relay: Process, options: list[str] | None) -> float:
    """The relay logs each request that it serves."""
    agent = None if options is None else lab.relay.start_agent(REQPATH, "--out", lab.folder / "spans.jsonl", *options)
    time.sleep(1 if options == [] else 0.2)
    with relay.log.open() as log:
        log.seek(0, os.SEEK_END)
        before_us = cpu_us(relay)
        time.sleep(SECONDS)
        used_us, lines = cpu_us(relay) - before_us, log.read()
    if agent:
        agent.stop()
    return used_us / len(set(re.findall(r"call (\w+) ", lines)))


def describe(times: list[float]) -> str:
    low, median, high = statistics.quantiles(times)
    return f"{median:.1f} µs (quartiles {low:.1f} and {high:.1f}, range {min(times):.1f} to {max(times):.1f})"


def main() -> None:
    sandbox.enter()
    lab, (own, *others) = Lab(sandbox.make_folder()), sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others)
    relay, users = lab.start(sys.argv[1], [], 0, "taskset", "-c", own), lab.start_users(USERS, 3600, ["one"])
    time.sleep(3)
    rounds = [{name: measure(lab, relay, options) for name, options in AGENTS.items()} for _ in range(ROUNDS)]
    users.child.terminate()
    served(users)
    for name in AGENTS:
        print(f"{sys.argv[1]}, {name}: {describe([each[name] for each in rounds])}")
    print(f"{sys.argv[1]}, added by probes: {describe([each['probes'] - each['packets'] for each in rounds])}")


if __name__ == "__main__":
    main()
