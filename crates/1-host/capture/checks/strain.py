"""Harms five services in five ways, and asks the verdict why. It needs a quiet machine, and makes two control groups."""

import json
import os
import re
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

from common import REQPATH, expect, run_all, start_nginx
from harness import sandbox
from harness.sandbox import Host, Process

CALM_S, HARM_S = 50, 30
SERVICE = """
import http.server as h, os, sys, time
kept = []
class Handler(h.BaseHTTPRequestHandler):
    def do_GET(self):
        began = time.thread_time()
        while time.thread_time() - began < 0.008: pass
        order = open(sys.argv[1]).read()
        if order == "sleep": time.sleep(0.1)
        if order == "leak": kept.append(b"x" * (4 << 20))
        self.send_response(200); self.send_header("Content-Length", "0"); self.end_headers()
    def log_message(self, *_): pass
h.HTTPServer(("", 8001), Handler).serve_forever()
"""
USER = """
import time, urllib.request as u
while True:
    try: u.urlopen("http://127.0.0.1:8000/orders").read()
    except OSError: pass
    time.sleep(0.05)
"""


@contextmanager
def control_group(controller: str, pid: int) -> Iterator[Path]:
    """Below this process's own, whose limits so go on holding. Only version 1 allows that beside processes."""
    own = re.findall(rf":(?:\w+,)*{controller}(?:,\w+)*:/(.*)", Path("/proc/self/cgroup").read_text())
    if not own:
        sys.exit("NOT RUN: this machine has no control groups of version 1")
    parent = Path("/sys/fs/cgroup", controller, own[0])
    group = parent / f"reqpath-check-{time.time_ns()}"
    group.mkdir()
    try:
        (group / "cgroup.procs").write_text(str(pid))
        yield group
    finally:
        for left in (group / "cgroup.procs").read_text().split():
            (parent / "cgroup.procs").write_text(left)
        group.rmdir()


class Scene:
    """A host on which a user calls nginx, and that calls the service. The service has a core to itself."""

    def __init__(self, name: str, core: int, folder: Path) -> None:
        self.name, self.core, self.host, self.order = name, core, Host(name, folder), folder / f"{name}.order"
        self.order.write_text("")
        command = ("taskset", "-c", core, "env", f"OTEL_SERVICE_NAME={name}", sys.executable, "-c", SERVICE, self.order)
        self.service: Process = self.host.serve(name, 8001, *command)
        start_nginx(self.host, 8000, "server { listen 8000; location / { proxy_pass http://127.0.0.1:8001; } }")
        options = ("--to", "127.0.0.1:7700", "--spool", folder / f"spool-{name}")
        self.host.start_agent(REQPATH, *options, "--label", f"scene={name}")
        self.host.start(f"user-{name}", "env", f"OTEL_SERVICE_NAME=user-{name}", sys.executable, "-c", USER)

    def expect_why(self, since_ms: int, wanted: str | None) -> str:
        answer = sandbox.run(REQPATH, "failures", "--json", f"--since={since_ms}", f"--label=scene={self.name}")
        finding = json.loads(answer)["finding"]
        expect((finding["place"] or {}).get("service"), self.name, f"the culprit in {finding}")
        why = finding["strain"]
        expect(why is None if wanted is None else wanted in (why or ""), True, f"the cause in {finding}")
        return str(why)


def main(stack: ExitStack) -> None:
    sandbox.enter(own_loopback=True)
    folder, cores = sandbox.make_folder(), sorted(os.sched_getaffinity(0))
    Process(folder / "node.log", REQPATH, "cluster", "up", "--nodes", 1, "--dir", folder / "data").wait_to_say("ready")
    wanted = {
        "quota": "CPU quota",
        "neighbour": "waited for a processor",
        "loss": "packets sent again",
        "leak": "killed for lack of memory",
        "sleep": None,
    }
    scenes = {name: Scene(name, cores[-1 - at % len(cores)], folder) for at, name in enumerate(wanted)}
    quota = stack.enter_context(control_group("cpu", scenes["quota"].service.child.pid))
    memory = stack.enter_context(control_group("memory", scenes["leak"].service.child.pid))
    (memory / "memory.limit_in_bytes").write_text(str(64 << 20))
    time.sleep(CALM_S)

    since_ms = time.time_ns() // 10**6
    (quota / "cpu.cfs_quota_us").write_text("3000")
    for number in range(6):
        spin = ("taskset", "-c", scenes["neighbour"].core, "sh", "-c", "while :; do :; done")
        stack.callback(Process(folder / f"spin-{number}.log", *spin).stop)
    drop = "tcp dport 8001 tcp flags & psh == psh numgen random mod 4 == 0 drop"
    scenes["loss"].host.run("nft", f"table ip loss {{ chain input {{ type filter hook input priority 0; {drop}; }}; }}")
    scenes["leak"].order.write_text("leak")
    scenes["sleep"].order.write_text("sleep")
    time.sleep(HARM_S)
    checks: dict[str, Callable[[], object]]
    checks = {name: partial(scenes[name].expect_why, since_ms, cause) for name, cause in wanted.items()}
    run_all(checks)


if __name__ == "__main__":
    with ExitStack() as running:
        main(running)
