"""Runs the agent as `deploy/` does: as an ordinary user, with the capabilities of its systemd unit and no others.

The kernel holds an eBPF program to stricter rules then than it does for root.
"""

import os
import re
import shutil
import sys
from pathlib import Path

from common import REQPATH, expect, read_spans, run_all, start_nginx
from harness import sandbox
from harness.sandbox import Host, Process

UNIT = Path(__file__).resolve().parents[4] / "deploy/reqpath-agent.service"
CALL_IN_A_THREAD = """
import threading, urllib.request as request
threading.Thread(target=lambda: request.urlopen("http://server:8000/orders").read()).start()
"""


def start_agent(host: Host) -> tuple[Process, Path]:
    names = re.findall(r"(?m)^AmbientCapabilities=(.*)", UNIT.read_text())[0].split()
    granted = ",".join(["-all", *(name.lower().replace("cap_", "+") for name in names)])
    user = ["--reuid=65534", "--regid=65534", "--clear-groups"]
    user += [f"--{kind}={granted}" for kind in ("bounding-set", "inh-caps", "ambient-caps")]
    host.folder.chmod(0o777)
    program, spans = shutil.copy(REQPATH, host.folder), host.folder / "spans.jsonl"
    spans.unlink(missing_ok=True)
    return host.start("agent", "setpriv", *user, program, "agent", "--out", spans).wait_to_say("capturing"), spans


def the_filter_loads(client: Host, server: Host) -> str:
    if tuple(map(int, os.uname().release.split(".")[:2])) < (6, 10):
        return "SKIPPED: this kernel does not show the sending thread"
    start_nginx(server, 8000, "server { listen 8000; return 200; }")
    agent, spans = start_agent(client)
    client.run(sys.executable, "-c", CALL_IN_A_THREAD)
    expect(re.findall(".*not told apart.*", agent.stop()), [], "warnings")
    expect([bool(span.get("thread")) for span in read_spans(spans)], [True], "whether each call has a thread")
    return "ok"


def main() -> None:
    sandbox.enter()
    hosts = sandbox.make_network(["client", "server"], sandbox.make_folder())
    client, server = hosts["client"], hosts["server"]
    run_all({
        "the eBPF filter": lambda: the_filter_loads(client, server),
    })  # fmt: skip


if __name__ == "__main__":
    main()
