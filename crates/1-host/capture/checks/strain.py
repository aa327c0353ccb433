"""Harms each of some services in one way, and asks the verdict why. It needs a quiet machine, and makes control groups."""

import json
import os
import re
import sys
import tempfile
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
import http.server as h, mmap, os, random, sys, time
kept, buffer = [], mmap.mmap(-1, 1 << 20)
class Handler(h.BaseHTTPRequestHandler):
    def do_GET(self):
        began = time.thread_time()
        while time.thread_time() - began < 0.008: pass
        order = open(sys.argv[1]).read()
        if order == "sleep": time.sleep(0.1)
        if order == "leak": kept.append(b"x" * (4 << 20))
        if order.startswith("read "):
            file = os.open(order[5:], os.O_RDONLY)
            os.posix_fadvise(file, 0, 0, os.POSIX_FADV_RANDOM)
            for page in random.sample(range(os.fstat(file).st_size >> 12), 3000): os.pread(file, 1, page << 12)
            os.close(file)
        if order.startswith("seek "):
            file = os.open(order[5:], os.O_RDONLY | os.O_DIRECT)
            for at in range(4): os.preadv(file, [memoryview(buffer)[:4096]], at << 20)
            os.close(file)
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
    """Below this process's own, whose limits so go on holding. Only version 1 allows that beside processes.

    `unified` is version 2 beside it, which has no controller and still measures pressure.
    """
    name = "" if controller == "unified" else rf"(?:\w+,)*{controller}(?:,\w+)*"
    own = re.findall(rf"(?m)^\d+:{name}:/(.*)", Path("/proc/self/cgroup").read_text())
    if not own or not Path("/sys/fs/cgroup", controller).is_dir():
        sys.exit(f"NOT RUN: this machine has no /sys/fs/cgroup/{controller}")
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


def in_container(stack: ExitStack, folder: Path) -> Path:
    """A launcher that gives the agent control groups and a namespace of them, with the mount that the chart adds."""
    holder = Process(folder / "holder.log", "sleep", 600)
    joins = [
        f"echo $$ >{stack.enter_context(control_group(it, holder.child.pid))}/cgroup.procs" for it in ("cpu", "unified")
    ]
    mounts = f"mount --rbind /sys/fs/cgroup {folder}/host && mount -t tmpfs hidden /sys/fs/cgroup"
    (folder / "host").mkdir()
    launcher = folder / "contained"
    launcher.write_text(f"""#!/bin/sh -e
{"; ".join(joins)}
exec unshare --cgroup --mount sh -c '{mounts} && exec "$0" "$@"' {REQPATH} "$@"
""")
    launcher.chmod(0o755)
    return launcher


def make_file(stack: ExitStack, mib: int) -> Path:
    """On a disk, and not in the page cache."""
    file = stack.enter_context(tempfile.NamedTemporaryFile(dir="/var/tmp"))  # noqa: SIM115
    file.write(os.urandom(mib << 20))
    file.flush()
    os.fsync(file.fileno())
    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    return Path(file.name)


def disk_of(file: Path) -> str:
    device = Path(f"/sys/dev/block/{os.major(file.stat().st_dev)}:{os.minor(file.stat().st_dev)}").resolve()
    return ((device.parent if (device / "partition").exists() else device) / "dev").read_text().strip()


class Scene:
    """A host on which a user calls nginx, and that calls the service. The service has a core to itself."""

    def __init__(self, name: str, core: int, folder: Path, agent: Path) -> None:
        self.name, self.core, self.host, self.order = name, core, Host(name, folder), folder / f"{name}.order"
        self.order.write_text("")
        command = ("taskset", "-c", core, "env", f"OTEL_SERVICE_NAME={name}", sys.executable, "-c", SERVICE, self.order)
        self.service: Process = self.host.serve(name, 8001, *command)
        start_nginx(self.host, 8000, "server { listen 8000; location / { proxy_pass http://127.0.0.1:8001; } }")
        options = ("--to", "127.0.0.1:7700", "--spool", folder / f"spool-{name}")
        self.host.start_agent(agent, *options, "--label", f"scene={name}")
        self.host.start(f"user-{name}", "env", f"OTEL_SERVICE_NAME=user-{name}", sys.executable, "-c", USER)

    def confine(self, stack: ExitStack, controller: str) -> Path:
        return stack.enter_context(control_group(controller, self.service.child.pid))

    def expect_why(self, since_ms: int, wanted: str | None) -> str:
        answer = sandbox.run(REQPATH, "failures", "--json", f"--since={since_ms}", f"--label=scene={self.name}")
        finding = json.loads(answer)["finding"]
        expect((finding["place"] or {}).get("service"), self.name, f"the culprit in {finding}")
        why = finding["strain"]
        expect(why is None if wanted is None else wanted in (why or ""), True, f"the cause in {finding}")
        return str(why)


def start_scenes(folder: Path, agents: dict[str, Path]) -> dict[str, Scene]:
    cores = sorted(os.sched_getaffinity(0))
    return {name: Scene(name, cores[-1 - at % len(cores)], folder, agents[name]) for at, name in enumerate(agents)}


def judge(scenes: dict[str, Scene], since_ms: int, wanted: dict[str, str | None]) -> None:
    time.sleep(HARM_S)
    checks: dict[str, Callable[[], object]]
    checks = {name: partial(scenes[name].expect_why, since_ms, cause) for name, cause in wanted.items()}
    run_all(checks)


def harm_on_a_host(stack: ExitStack, folder: Path) -> None:
    wanted = {
        "quota": "CPU quota",
        "neighbour": "waited for a processor",
        "loss": "packets sent again",
        "leak": "killed for lack of memory",
        "sleep": None,
    }
    scenes = start_scenes(folder, dict.fromkeys(wanted, REQPATH))
    quota = scenes["quota"].confine(stack, "cpu")
    (scenes["leak"].confine(stack, "memory") / "memory.limit_in_bytes").write_text(str(64 << 20))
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
    judge(scenes, since_ms, wanted)


def harm_in_containers(stack: ExitStack, folder: Path) -> None:
    """The agents are in a cgroup namespace, and each service has a group of its own."""
    wanted: dict[str, str | None] = {
        "quota": "CPU quota",
        "memory": "waited for memory",
        "disk": "waited for its disks",
    }
    # If most services slow down together, the verdict names none of them.
    bystanders = ("calm-a", "calm-b", "calm-c")
    scenes = start_scenes(folder, dict.fromkeys([*wanted, *bystanders], in_container(stack, folder)))
    for scene in scenes.values():
        scene.confine(stack, "unified")
    quota, too_large, sought = scenes["quota"].confine(stack, "cpu"), make_file(stack, 24), make_file(stack, 4)
    memory = scenes["memory"].confine(stack, "memory")
    # The kernel counts a wait for a page as memory pressure only if that page was in steady use before it was evicted.
    scenes["memory"].order.write_text(f"read {too_large}")
    (scenes["disk"].confine(stack, "blkio") / "blkio.throttle.read_iops_device").write_text(f"{disk_of(sought)} 20")
    time.sleep(CALM_S)

    since_ms = time.time_ns() // 10**6
    (quota / "cpu.cfs_quota_us").write_text("3000")
    (memory / "memory.limit_in_bytes").write_text(str(16 << 20))
    scenes["disk"].order.write_text(f"seek {sought}")
    judge(scenes, since_ms, wanted)


def main(stack: ExitStack) -> None:
    sandbox.enter(own_loopback=True)
    folder = sandbox.make_folder()
    Process(folder / "node.log", REQPATH, "cluster", "up", "--nodes", 1, "--dir", folder / "data").wait_to_say("ready")
    (harm_in_containers if "--containers" in sys.argv else harm_on_a_host)(stack, folder)


if __name__ == "__main__":
    with ExitStack() as running:
        main(running)
