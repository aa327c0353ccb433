"""Measures the time that a relay spends inside the probes for each call, with 500 users on one core. Needs `perf`.

It samples the relay's own stacks, since whole rounds of a JVM differ by more than the probes cost.
"""

import os
import re
import sys
import time

from common import REQPATH
from harness import sandbox
from harness.sandbox import run
from relays import Lab, served

WARM_UP_S, SECONDS, USERS, PERIOD_US = 12, 8, 500, 1000
SHAPES = ["chain", "loop", "fan", "wait"]
# The kernel's functions that call the programs of tracepoints, and those that handle a uprobe's trap. The programs that
# walk heaps are among the first, and their loader names them `f`.
PARTS = {
    "at tracepoints": r"bpf_trace_run|__bpf_trace_",
    "of those in walks": r"bpf_prog_[0-9a-f]+_f\b",
    "at uprobes": r"uprobe|exc_int3|exc_debug",
}


def main() -> None:
    sandbox.enter()
    lab, (own, *others) = Lab(sandbox.make_folder()), sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others)
    relay, samples = lab.start(sys.argv[1], SHAPES, 5, "taskset", "-c", own), lab.folder / "perf.data"
    agent = lab.relay.start_agent(REQPATH, "--out", lab.folder / "spans.jsonl")
    served(lab.start_users(50, 3, SHAPES))
    users = lab.start_users(USERS, 3600, SHAPES)
    time.sleep(WARM_UP_S)
    recording = ("-e", "cpu-clock", "-c", 1000 * PERIOD_US, "-g", "--kernel-callchains", "-p", relay.child.pid)
    # A descriptor and a buffer for each thread on each core would be too many.
    options = ("--quiet", "--per-thread", "--mmap-pages=32", "--no-buildid")
    # The window opens once `perf` has found every thread.
    counting = f"wc -l <{relay.log}; sleep {SECONDS}; wc -l <{relay.log}"
    counts = run("perf", "record", *options, *recording, "-o", samples, "--", "sh", "-c", counting).split()
    calls = int(counts[1]) - int(counts[0])
    users.child.terminate()
    served(users)
    stacks = run("perf", "script", "-i", samples, "-F", "tid,ip,sym").split("\n\n")
    agent.stop()
    parts = {name: sum(bool(re.search(frames, stack)) for stack in stacks) for name, frames in PARTS.items()}
    figures = (f"{PERIOD_US * count / calls:.1f} µs {name}" for name, count in {"in all": len(stacks), **parts}.items())
    print(f"{sys.argv[1]}: {calls} calls, each", ", ".join(figures))


if __name__ == "__main__":
    main()
