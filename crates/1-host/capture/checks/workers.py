"""Checks that servers with several workers get one instance, a telling name, and the right worker on each span.

Each app calls a backend with a body as long as the pid of its worker, and answers with one as long. The agent reads
no sizes to find a worker, so they are the truth.
"""

import json
import re
import sys
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

from common import HAS_PROBES, REQPATH, Span, become_the_machine, expect, read_spans, run_all, start_nginx
from harness import sandbox
from harness.sandbox import Host, Word

BIN = Path(sys.executable).parent
REQUESTS = 120
WORKER, SENDER = {"server": "thread", "client": "end_thread"}, {"server": "end_thread", "client": "thread"}
BACKEND = 'server { listen 9000; location / { return 200 "ok"; } }'
PYTHON_APP = """
import asyncio, os, socket, threading, time
def work():
    body = b"x" * (threading.get_native_id() if "BY_THREAD" in os.environ else os.getpid())
    with socket.create_connection(("backend", 9000)) as backend:
        backend.sendall(b"POST /rows HTTP/1.1\\r\\nHost: db\\r\\nContent-Length: %09d\\r\\n\\r\\n%s" % (len(body), body))
        backend.recv(4096)
        time.sleep(0.04)
    return body
def wsgi(environ, start):
    body = work()
    start("200 OK", [("Content-Length", f"{len(body):09}")])
    return [body]
async def asgi(scope, receive, send):
    body = await asyncio.to_thread(work)
    await send({"type": "http.response.start", "status": 200, "headers": [(b"content-length", b"%09d" % len(body))]})
    await send({"type": "http.response.body", "body": body})
if __name__ == "__main__":
    import wsgiref.simple_server as simple
    simple.WSGIServer.allow_reuse_port, simple.WSGIServer.request_queue_size = True, 64
    simple.make_server("", 8000, wsgi).serve_forever()
"""
NODE_APP = """
const cluster = require("cluster"), http = require("http");
const body = "x".repeat(process.pid), headers = { "Content-Length": String(body.length).padStart(9, "0") };
if (cluster.isPrimary) [1, 2, 3].forEach(() => cluster.fork());
else http.createServer((_, answer) => http.request("http://backend:9000/rows", { method: "POST", headers }, (rows) =>
  rows.resume().on("end", () => setTimeout(() => answer.writeHead(200, headers).end(body), 40))).end(body)).listen(8000);
"""
# As PM2 does: a primary with a title and no script, whose workers run two apps.
NODE_MANAGER = """
const cluster = require("cluster");
process.title = "manager";
for (const exec of ["idle.js", "web.js", "web.js"]) cluster.setupPrimary({ exec, execArgv: [] }), cluster.fork();
"""
USERS = """
import concurrent.futures as futures, sys, urllib.request as request
with futures.ThreadPoolExecutor(8) as pool:
    list(pool.map(lambda _: request.urlopen("http://app:8000/").read(), range(int(sys.argv[1]))))
"""


def capture(hosts: dict[str, Host], watched: str, *commands: Sequence[Word]) -> list[Span]:
    host, spans = hosts["app"], hosts["app"].folder / "spans.jsonl"
    servers = [host.serve("app", 8000, *command, cwd=host.folder) for command in commands]
    try:
        hosts["users"].run(sys.executable, "-c", USERS, 40)
        agent = hosts[watched].start_agent(REQPATH, "--out", spans)
        hosts["users"].run(sys.executable, "-c", USERS, REQUESTS)
        agent.stop()
    finally:
        for server in servers:
            server.stop()
        sandbox.wait_for("the workers to end", lambda: not host.run("ss", "-Hltn"))
    return [span for span in read_spans(spans) if span["local"].startswith("198.18.0.2:")]


def body_bytes(span: Span) -> int:
    """The body's length, and that of a head which is the same in all spans of one kind."""
    return int(span["req_bytes" if span["kind"] == "client" else "resp_bytes"])


def one_instance(hosts: dict[str, Host], name: str, *command: Word, watched: str = "app") -> str:
    spans = capture(hosts, watched, command)
    expected = Counter({f"{name}-1 {kind}": REQUESTS for kind in ("server", "client")})
    expect(Counter(f"{span['instance']} {span['kind']}" for span in spans), expected, "spans")
    marked = [(span, worker) for span in spans if (worker := span.get(WORKER[span["kind"]]))]
    heads = {(span["kind"], body_bytes(span) - worker) for span, worker in marked}
    expect(len(heads), 2, f"one size of head for each kind, if each worker is right, in {heads}")
    expect(len({worker for _, worker in marked}) > 1, True, "several workers")
    # A look can come too late on a busy machine.
    expect(len(marked) > 0.8 * len(spans), True, f"{len(marked)} of {len(spans)} spans name their worker")
    return f"{len(marked)} of {len(spans)} spans name their worker"


def threads(hosts: dict[str, Host], *command: Word, watched: str = "app") -> str:
    if not HAS_PROBES:
        return "SKIPPED: only probes show threads"
    spans = capture(hosts, watched, ("env", "BY_THREAD=1", *command))
    senders = {
        kind: Counter((s.get(SENDER[kind]), body_bytes(s)) for s in spans if s["kind"] == kind) for kind in SENDER
    }
    served, called = ({thread: count for (thread, _), count in sent.items()} for sent in senders.values())
    expect((called, sum(served.values()), len(served) > 4), (served, REQUESTS, True), f"one size each in {senders}")
    return f"{len(served)} threads"


def processes_that_share_a_port(hosts: dict[str, Host]) -> None:
    spans = capture(hosts, "app", *[[sys.executable, "orders.py"] for _ in range(3)])
    sizes = Counter((span["kind"], span["instance"], body_bytes(span)) for span in spans)
    expected = [(kind, f"orders-{number}") for kind in ("client", "server") for number in (1, 2, 3)]
    expect(sorted(key[:2] for key in sizes), expected, f"one process's requests and calls in each of {sizes}")


def a_managers_app_is_frozen(hosts: dict[str, Host]) -> None:
    """Its last request is read by nobody, and its manager holds the port."""
    host, spans = hosts["app"], hosts["app"].folder / "spans.jsonl"
    manager = host.serve("app", 8000, "node", "--eval", NODE_MANAGER, cwd=host.folder)
    agent = host.start_agent(REQPATH, "--out", spans)
    hosts["users"].run(sys.executable, "-c", USERS, 40)
    with manager.frozen():
        hosts["users"].run("curl", "--silent", "--max-time", 1, "app:8000/orders", check=False)
        agent.stop()
    manager.stop()
    sandbox.wait_for("the workers to end", lambda: not host.run("ss", "-Hltn"))
    expect([span["instance"] for span in read_spans(spans) if span["method"] == "GET /orders"], ["web-1"], "servers")


def nginx_workers(hosts: dict[str, Host]) -> None:
    host, spans = hosts["app"], hosts["app"].folder / "spans.jsonl"
    site = "upstream rows { server backend:9000; keepalive 8; } server { listen 8000 reuseport; location / {"
    site += " proxy_pass http://rows; proxy_http_version 1.1; proxy_set_header Connection ''; } }"
    nginx, agent = start_nginx(host, 8000, site, workers=4), host.start_agent(REQPATH, "--out", spans)
    hosts["users"].run("h2load", "--h1", "--clients", 16, "--rps", 10, "--requests", 160, "http://app:8000/")
    guesses = sum(map(int, re.findall(r"(\d+) connections_with_guessed_owner", agent.stop())))
    nginx.stop()
    served, called = (
        Counter(s.get("thread") for s in read_spans(spans) if s["kind"] == k) for k in ("server", "client")
    )
    expect((served.total(), None in served, len(served) > 1), (160, False, True), f"the workers' requests in {served}")
    # A worker with more clients than it keeps connections makes brief ones, whose worker only probes always tell.
    calls = [span for span in read_spans(spans) if span["kind"] == "client"]
    uses = Counter(call["local"] for call in calls)
    brief = 0 if HAS_PROBES else min(guesses, sum("thread" not in it and uses[it["local"]] == 1 for it in calls))
    expect((called - served, called.total()), (+Counter({None: brief}), 160), f"calls beyond each worker's in {served}")


def a_dead_callee(hosts: dict[str, Host]) -> None:
    """The caller's only connection is idle from before the agent starts, and a command calls the same server later."""
    host, spans = hosts["app"], hosts["app"].folder / "spans.jsonl"
    script = host.folder / "cart.py"
    script.write_text(
        "import signal, socket\n"
        "signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])\n"
        "pooled = socket.create_connection(('127.0.0.1', 8000))\n"
        "print('ready', flush=True), signal.sigwait([signal.SIGUSR1])\n"
        "[socket.socket().connect_ex(('127.0.0.1', 8000)) for _ in range(5)]\n"
        "print('done', flush=True), signal.pause()\n"
    )
    nginx = start_nginx(host, 8000, "server { listen 8000; location / { return 200 ok; } }")
    cart = host.start("cart", sys.executable, script).wait_to_say("ready")
    agent = host.start_agent(REQPATH, "--out", spans)
    host.run("curl", "--silent", "--rate", "5/s", "127.0.0.1:8000/?[1-3]")
    nginx.stop()
    time.sleep(0.3)
    host.run("kill", "-USR1", cart.child.pid)
    cart.wait_to_say("done")
    agent.stop()
    cart.stop()
    found = Counter(f"{s['instance']} {s['kind']} {s['status']}" for s in read_spans(spans) if s["method"] == "connect")
    expect(found, Counter({"cart-1 client 65001": 5, "nginx-1 server 65001": 1}), json.dumps(found))


def in_a_container(hosts: dict[str, Host], *command: Word) -> str:
    become_the_machine(hosts[sandbox.SWITCH])
    return one_instance(hosts, "orders", *command, watched=sandbox.SWITCH)


def main() -> None:
    sandbox.enter()
    folder = sandbox.make_folder()
    hosts = sandbox.make_network(["users", "app", "backend"], folder)
    start_nginx(hosts["backend"], 9000, BACKEND)
    for name, text in [("orders.py", PYTHON_APP), ("checkout.py", PYTHON_APP), ("web.js", NODE_APP)]:
        (folder / name).write_text(text)
    (folder / "idle.js").write_text("require('net').createServer().listen(8001)")
    gunicorn = (BIN / "gunicorn", "--workers", 4, "--bind", ":8000", "orders:wsgi")
    uvicorn = (
        sys.executable,
        "-m",
        "uvicorn",
        "--workers",
        2,
        "--host",
        "0.0.0.0",
        "--lifespan",
        "off",
        "checkout:asgi",
    )
    run_all({
        "gunicorn with a backlog": lambda: one_instance(hosts, "orders", *gunicorn),
        "gunicorn's threads": lambda: threads(hosts, *gunicorn, "--threads", 4),
        "uvicorn": lambda: one_instance(hosts, "checkout", *uvicorn),
        "Node's cluster": lambda: one_instance(hosts, "web", "node", "web.js"),
        "a manager of Node apps": lambda: one_instance(hosts, "web", "node", "--eval", NODE_MANAGER),
        "a manager's frozen app": lambda: a_managers_app_is_frozen(hosts),
        "nginx": lambda: nginx_workers(hosts),
        "processes that share a port": lambda: processes_that_share_a_port(hosts),
        "a dead callee": lambda: a_dead_callee(hosts),
        "gunicorn in a container": lambda: in_a_container(hosts, *gunicorn),
        "threads in a container": lambda: threads(hosts, *gunicorn, "--threads", 4, watched=sandbox.SWITCH),
    })  # fmt: skip


if __name__ == "__main__":
    main()
