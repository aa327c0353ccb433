"""Measures the CPU time of a server's request in TLS: beside no agent, one that does not read TLS, and one that does."""

import os
import re
import statistics
import sys
import time
from pathlib import Path

from common import REQPATH, expect, read_spans
from harness import sandbox
from harness.sandbox import Process
from stack import PORTS, Stack

ROUNDS, SECONDS = 5, 2
AGENTS = {"no agent": None, "not read": ["--no-tls-probes"], "read": []}


def cpu_us(process: Process) -> float:
    threads = [thread for pid in process.family() for thread in Path(f"/proc/{pid}/task").glob("*/schedstat")]
    return sum(int(thread.read_text().split()[0]) for thread in threads) / 1000


def measure(stack: Stack, server: Process, url: str, options: list[str] | None) -> list[float]:
    """The server's time for a request, and the agent's."""

    def load(seconds: int) -> int:
        summary = stack.client.run("wrk", "-t1", "-c50", f"-d{seconds}", "-H", f"X-Padding: {'x' * 400}", url)
        return int(re.findall(r"(\d+) requests in", summary)[0])

    records = stack.folder / "spans.jsonl"
    agents = [] if options is None else [stack.server.start_agent(REQPATH, "--out", records, *options)]
    load(1)
    time.sleep(0.5)
    since_ns, before_us = time.time_ns(), [cpu_us(process) for process in [server, *agents]]
    requests = load(SECONDS)
    used_us = [(cpu_us(process) - us) / requests for process, us in zip([server, *agents], before_us)]
    for agent in agents:
        agent.stop()
        named = sum(span["status"] == 200 for span in read_spans(records) if span["start_ns"] > since_ns)
        expect(named >= 0.99 * requests, options == [], f"{named} of {requests} have their status")
    return [*used_us, 0][:2]


def main() -> None:
    sandbox.enter()
    stack, name, (own, *others) = Stack(sandbox.make_folder()), sys.argv[1], sorted(os.sched_getaffinity(0))
    server = stack.serve_nginx() if name == "nginx" else stack.serve(name)
    for thread in [thread for pid in server.family() for thread in Path(f"/proc/{pid}/task").iterdir()]:
        os.sched_setaffinity(int(thread.name), [own])
    os.sched_setaffinity(0, others)
    url = f"https://server:{PORTS[name]}/{sys.argv[2] if sys.argv[2:] else 'orders/17'}"
    rounds = [{label: measure(stack, server, url, options) for label, options in AGENTS.items()} for _ in range(ROUNDS)]
    for label in AGENTS:
        times, of_agent = zip(*[each[label] for each in rounds])
        spread = f"{statistics.median(times):.1f} µs ({min(times):.1f} to {max(times):.1f})"
        print(f"{name}, {label}: {spread}, and {statistics.median(of_agent):.1f} µs in the agent")


if __name__ == "__main__":
    main()
