"""Runs the agent as `deploy/` does: as an ordinary user, with the capabilities of its systemd unit and no others.

The kernel holds an eBPF program to stricter rules then than it does for root.
"""

import re
import shutil
import signal
import sys
import time
from pathlib import Path

from common import REQPATH, expect, read_spans, run_all, start_nginx
from harness import sandbox
from harness.sandbox import Host, Process, wait_for

UNIT = Path(__file__).resolve().parents[4] / "deploy/reqpath-agent.service"
CALL_IN_A_THREAD = """
import threading, urllib.request as request
threading.Thread(target=lambda: request.urlopen("http://server:8000/orders").read()).start()
"""
SINK = """
import socket
listener = socket.create_server(("", 8001))
listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
while True:
    with listener.accept()[0] as client, client.makefile("rb") as request:
        request.readline(), request.readline(), request.readline(), request.read(300000)
        client.sendall(b"HTTP/1.1 204 No Content\\r\\n\\r\\n")
"""
POST = """
import socket, sys
with socket.create_connection(("server", 8001)) as server:
    server.setsockopt(socket.SOL_SOCKET, 32, 1 << 20)  # SO_SNDBUFFORCE
    server.sendall(b"POST %s HTTP/1.1\\r\\nContent-Length: 300000\\r\\n\\r\\n" % sys.argv[1].encode() + b"a" * 300000)
    server.settimeout(float(sys.argv[2]))
    server.recv(4096)
"""


def start_agent(host: Host, *options: str) -> tuple[Process, Path]:
    names = " ".join(re.findall(r"(?m)^AmbientCapabilities=(.*)", UNIT.read_text())).split()
    granted = ",".join(["-all", *(name.lower().replace("cap_", "+") for name in names)])
    user = ["--reuid=65534", "--regid=65534", "--clear-groups"]
    user += [f"--{kind}={granted}" for kind in ("bounding-set", "inh-caps", "ambient-caps")]
    host.folder.chmod(0o777)
    program, spans = shutil.copy(REQPATH, host.folder), host.folder / "spans.jsonl"
    spans.unlink(missing_ok=True)
    agent = host.start("agent", "setpriv", *user, program, "agent", "--out", spans, *options)
    return agent.wait_to_say("capturing"), spans


def the_probes_load(client: Host, server: Host) -> None:
    start_nginx(server, 8000, "server { listen 8000; return 200; }")
    agent, spans = start_agent(client)
    client.run(sys.executable, "-c", CALL_IN_A_THREAD)
    expect(re.findall(".*WARN.*", agent.stop()), [], "warnings")
    expect([bool(span.get("thread")) for span in read_spans(spans)], [True], "whether each call has a thread")


def large_requests_to_a_frozen_callee(client: Host, server: Host, *options: str) -> None:
    """Each FIN waits behind a shut window. One client waits for the thaw, one wants no answer, and one gives up.

    Only probes tell the second from one that gives up before the first look at its socket.
    """
    sink = server.serve("sink", 8001, sys.executable, "-c", SINK)
    sink.child.send_signal(signal.SIGSTOP)
    agent, spans = start_agent(client, *options)
    patient = client.start("patient", sys.executable, "-c", POST, "/orders", 60)
    client.run(sys.executable, "-c", POST.replace("server.recv(4096)", ""), "/events", 0)
    client.run(sys.executable, "-c", POST, "/search", 2, check=False)
    time.sleep(1.5)
    sink.child.send_signal(signal.SIGCONT)
    expect(patient.child.wait(), 0, "the patient client's exit status")
    wait_for("three spans", lambda: spans.read_text().count("\n") >= 3)
    agent.stop()
    found = sorted((span["method"], span.get("status", 0), span.get("error")) for span in read_spans(spans))
    sink.stop()
    unasked = ("POST /events", 0, None) if options else ("POST /events", 204, False)
    expect(found, [unasked, ("POST /orders", 204, False), ("POST /search", 0, True)], "calls")


def main() -> None:
    sandbox.enter()
    hosts = sandbox.make_network(["client", "server"], sandbox.make_folder())
    client, server = hosts["client"], hosts["server"]
    run_all({
        "the probes": lambda: the_probes_load(client, server),
        "large requests to a frozen callee": lambda: large_requests_to_a_frozen_callee(client, server),
        "the same without probes": lambda: large_requests_to_a_frozen_callee(client, server, "--no-probes"),
    })  # fmt: skip


if __name__ == "__main__":
    main()
