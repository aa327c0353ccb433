"""A cluster from `reqpath init`, with TLS and tokens, and live agents that take its rules."""

import collections
import http.client
import http.server
import json
import os
import socket
import ssl
import subprocess
import sys
import threading
import time
import tomllib

from lib.sandbox import REQPATH, lines, listening, read, run, say, write

NODES = {}


def start(log, *command, **env):
    with open(log + ".log", "a") as out:
        words = list(map(str, command))
        return subprocess.Popen(words, stdout=out, stderr=out, stdin=subprocess.DEVNULL, env=os.environ | env)


def soon(test, seconds=30):
    end = time.time() + seconds
    while time.time() < end:
        if found := test():
            return found
        time.sleep(0.2)


def urls(nodes=None):
    """Node n serves on 127.0.0.n, port 26000 + n, and meets its peers 50 ports higher."""
    return ",".join(f"https://127.0.0.{n}:{26000 + n}" for n in nodes or NODES)


def cli(*words, by="c/operator.credentials", nodes=None, limit=60):
    """Gives the exit status and what it printed."""
    env = os.environ | {"REQPATH_CREDENTIALS": by, "REQPATH_FROM": urls(nodes) or "x"}
    done = subprocess.run(
        [REQPATH, *map(str, words)], capture_output=True, text=True, env=env, timeout=limit, check=False
    )
    return done.returncode, done.stdout if done.returncode == 0 else done.stdout + done.stderr


def must(*words, **options):
    code, text = cli(*words, **options)
    assert code == 0, f"reqpath {words}: {text}"
    return text


def start_node(n, *options):
    NODES[n] = start(f"node-{n}", REQPATH, "node", "--config", f"c/node-{n}.toml", *options)


def kill_node(n):
    NODES[n].kill()
    NODES.pop(n).wait()


def status(nodes=None):
    code, text = cli("status", "--json", nodes=nodes)
    return json.loads(text) if code == 0 else None


def sure_status():
    """Asks again if a busy machine keeps the node from answering."""
    found = soon(status, 20)
    assert found, cli("status")[1]
    return found


def cluster(count=1, settings=""):
    must("init", ",".join(f"127.0.0.{n}:{26000 + n}" for n in range(1, count + 1)), "--dir", "c")
    for n in range(1, count + 1):
        write(f"c/node-{n}.toml", settings.format(n=n) + "\n" + read(f"c/node-{n}.toml"))
        start_node(n)
    assert soon(lambda: [it["state"] for it in (status() or {"nodes": []})["nodes"]] == ["working"] * count, 60), (
        "no cluster"
    )
    say(f"{count} node(s) at work")


def token(file):
    return tomllib.loads(read(file))["token"]


def dial(node=1, limit=15):
    trust = ssl.create_default_context(cafile="c/authority.pem")
    trust.verify_flags &= ~ssl.VERIFY_X509_STRICT
    return http.client.HTTPSConnection(f"127.0.0.{node}", 26000 + node, context=trust, timeout=limit)


def ask(path, secret, node=1, method="GET", body=None, headers=None):
    """Gives the status and the body."""
    if headers is None:
        headers = {}
    connection = dial(node)
    try:
        connection.request(method, path, body, ({"Authorization": f"Bearer {secret}"} if secret else {}) | headers)
        answer = connection.getresponse()
        return answer.status, answer.read().decode(errors="replace")
    finally:
        connection.close()


class Agent:
    def __init__(self, host="h1", *options, says="capturing", to=None, program=REQPATH, **env):
        self.log = f"agent-{host}.log"
        write(self.log, "")
        self.child = start(
            f"agent-{host}",
            program,
            "agent",
            "--host",
            host,
            "--to",
            to or urls(),
            "--credentials",
            "c/agent.credentials",
            "--spool",
            f"spool-{host}",
            *options,
            **env,
        )
        assert soon(lambda: says in self.said(), 30), self.said()

    def said(self):
        return read(self.log)

    def stop(self):
        self.child.terminate()
        self.child.wait(30)


def agents(*options, nodes=None):
    return json.loads(must("agents", "--json", *options, nodes=nodes))


def rolled_out(count=1):
    """Waits until `reqpath agents` says that all have the present rules, and then 5 s more."""

    def is_done():
        listed = agents()
        return listed["current"] == listed["count"] == count

    assert soon(is_done, 30), must("agents")
    say(must("agents").splitlines()[0])
    time.sleep(5)


def set_rules(text, *labels):
    must("cluster", "rules", "set", write("rules.toml", text), *[word for it in labels for word in ("--label", it)])
    say("cluster rules set", *labels, repr(text[:200]))


def spans(since_ns=0, until_ns=2**63):
    """All that the cluster has stored, once what is on its way has been sealed."""
    time.sleep(5)
    must("export", "--out", "traces.jsonl")
    stored = [span for line in lines("traces.jsonl") for span in json.loads(line)["spans"]]
    return [span for span in stored if since_ns <= span["start_ns"] < until_ns]


def keep(work, pause=0.05):
    """Repeats the work on a thread, for as long as the script runs."""

    def loop():
        for _ in range(20_000):
            work()
            time.sleep(pause)

    threading.Thread(target=loop, daemon=True).start()


SERVER = """
import http.server, ssl, sys
class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, wbufsize = "HTTP/1.1", 65536
    def do_GET(self):
        self.send_response(200); self.send_header("Content-Length", "2"); self.end_headers(); self.wfile.write(b"ok")
    def log_message(self, *_): pass
server = http.server.ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), Handler)
if "tls" in sys.argv:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER); context.load_cert_chain("cert.pem", "key.pem")
    server.socket = context.wrap_socket(server.socket, server_side=True)
server.serve_forever()
"""


def serve(script, port, *words, tls=False):
    """`python3 SCRIPT PORT`, which the agent names for its script."""
    if tls and not os.path.exists("cert.pem"):
        run(
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost -days 2 "
            "-keyout key.pem -out cert.pem"
        )
    child = start(script, sys.executable, write(script, SERVER), port, *["tls"] * tls, *words)
    listening(port)
    return child


def visit(port, path="/orders", tls=False, headers=None):
    """Keeps asking on one connection."""
    if headers is None:
        headers = {}
    connection = (
        http.client.HTTPSConnection("127.0.0.1", port, context=ssl._create_unverified_context())
        if tls
        else http.client.HTTPConnection("127.0.0.1", port)
    )

    def once():
        connection.request("GET", path, headers=headers)
        connection.getresponse().read()

    keep(once)


RELAY = "https://127.0.0.1:26100"


def relay(rate):
    """A link to node 1. `rate(is_upward)` is each connection's bytes a second, or 0 for no limit. Gives the bytes
    carried.
    """
    carried, listener = collections.Counter(), socket.create_server(("127.0.0.1", 26100))

    def pump(source, sink, is_upward):
        try:
            while data := source.recv(2000):
                sink.sendall(data)
                carried[is_upward] += len(data)
                time.sleep(len(data) / (rate(is_upward) or float("inf")))
        except OSError:
            pass
        source.close()
        sink.close()

    def accept():
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", 26001))
        for it in ((near, far, True), (far, near, False)):
            threading.Thread(target=pump, args=it, daemon=True).start()

    keep(accept, 0)
    return carried
