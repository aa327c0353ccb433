"""A live agent beside small real services, with a cluster of one node."""

import collections
import http.client
import http.server
import json
import os
import random
import subprocess
import sys
import time

from lib.sandbox import REQPATH, lines, listening, read, run, until, write


def reqpath(*words):
    done = subprocess.run([REQPATH, *map(str, words)], capture_output=True, text=True, check=False)
    return done.stdout + done.stderr


def ask(*words):
    for _ in range(5):
        done = subprocess.run([REQPATH, *map(str, words), "--json"], capture_output=True, text=True, check=False)
        if done.returncode == 0:
            return json.loads(done.stdout)
        time.sleep(2)
    raise AssertionError("the cluster does not answer: " + done.stderr)


def start(name, *command, **env):
    with open(name + ".log", "a") as log:
        env = {**os.environ, "OTEL_SERVICE_NAME": name, **env}
        return subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, env=env)


def go(name, source):
    run(f"HOME=$PWD GOCACHE=${{GOCACHE:-$PWD/go-cache}} CGO_ENABLED=0 go build -o {name} {write(name + '.go', source)}")
    return "./" + name


def cluster():
    start("cluster", REQPATH, "cluster", "up", "--nodes", 1, "--dir", "cluster")
    until("the cluster", 40, lambda: "ready" in read("cluster.log"))


def agent(*options, prefix=()):
    write("agent.log")
    child = start("agent", *prefix, REQPATH, "agent", "--host", "h1", "--to", "http://127.0.0.1:7700", *options)
    until("the agent", 40, lambda: "capturing" in read("agent.log"))
    assert "probing needs" not in read("agent.log"), "the agent has no probes"
    time.sleep(1)
    return child


def host():
    status = ask("status")["agents"][0]
    return f"unseen: {status['ledger'].get('unseen')}, gaps: {len(status['gaps'])}, losses: {len(status['losses'])}"


def traces():
    """Once the cluster has sealed all spans."""
    time.sleep(2)
    end = time.time() + 40
    while time.time() < end and not (ledger := ask("status")["ledger"])["in_traces"] >= ledger["captured"] > 0:
        time.sleep(0.5)
    reqpath("export", "--out", "traces.jsonl")
    return [json.loads(line) for line in lines("traces.jsonl")]


def spans_of(trace, service, kind):
    return [span for span in trace["spans"] if (span["service"], span["kind"]) == (service, kind)]


def is_sure(trace):
    return trace["state"] == "complete" and trace["confidence"] >= 0.9


USERS = """
const http = require("http"), [port, seconds, rate, patience, routes, how] = process.argv.slice(2);
const agent = new http.Agent({keepAlive: how != "brief"}), paths = routes.split(","), counts = {}, end = Date.now() + 1000 * seconds;
let due = Date.now(), open = 0, number = 0;
const timer = setInterval(() => {
  for (; due < Math.min(end, Date.now()); due -= 1000 * Math.log(Math.random()) / rate) {
    let isOver = false;
    const done = what => { if (!isOver) { isOver = true; open--; counts[what] = (counts[what] || 0) + 1; clearTimeout(limit); } };
    const headers = {"X-Pad": ".".repeat(1 + number++ * 337 % 997)}, path = "/" + paths[Math.floor(Math.random() * paths.length)];
    const request = http.get({host: "127.0.0.1", port, path, agent, headers}, r => r.resume().on("end", () => done(r.statusCode)));
    const limit = setTimeout(() => { done("gave up"); how == "reset" && request.socket ? request.socket.resetAndDestroy() : request.destroy(); }, patience);
    request.on("error", () => done("broken"));
    open++;
  }
  if (due >= end && !open) { console.log(JSON.stringify(counts)); process.exit(); }
}, 1);
"""


def users(seconds, rate, routes="orders", patience_ms=10000, how="kept", port=8080):
    """Requests at random times. Each has a header X-Pad of a length that no neighbour has."""
    return start("users", "node", write("users.js", USERS), port, seconds, rate, patience_ms, routes, how)


def backend(delay_ms="20 + 40 * Math.random()", status="200", name="backend", port=9000):
    """Both are JavaScript, which may read the request `q`."""
    code = f"""const server = require("http").createServer((q, r) => setTimeout(() => {{ r.statusCode = {status}; r.end("ok"); }}, {delay_ms}));
server.keepAliveTimeout = 0;
server.listen({{port: {port}, host: "127.0.0.1", backlog: 4096}});"""
    child = start(name, "node", write(name + ".js", code))
    listening(port)
    return child


def judge_links(found, since_ns=0, service="relay", only=lambda call: True):
    """The relay pads each call as long as its request was padded, with another character. So the difference of their
    sizes is the same for all right links, and the two share no value. Prints a table, and says whether sure links are
    wrong clearly more often than their ratings admit.
    """
    links, n = [], collections.Counter()
    for trace in found:
        spans = {span["id"]: span for span in trace["spans"]}
        for call in spans_of(trace, service, "client"):
            if call["start_ns"] > since_ns and call.get("req_bytes"):
                parent = spans.get(call["parent"])
                n.update(calls=1, orphans=not parent)
                if parent and parent.get("req_bytes"):
                    links.append(
                        (
                            (len(parent["method"]), len(call["method"])),
                            call["req_bytes"] - parent["req_bytes"],
                            call,
                            trace,
                        )
                    )
    differences = collections.defaultdict(collections.Counter)
    for methods, difference, *_ in links:
        differences[methods][difference] += 1
    usual = {methods: counts.most_common(1)[0] for methods, counts in differences.items()}
    rows, admitted = collections.defaultdict(collections.Counter), 0
    for methods, difference, call, trace in links:
        is_wrong, rating = difference != usual[methods][0] or usual[methods][1] < 3, call.get("confidence", 0)
        band = "sure" if rating >= 0.9 else "unsure"
        rows[call["method"], call.get("observed_by", "timing"), band].update(
            links=1, wrong=is_wrong, admitted=1 - rating
        )
        n.update(wrong=is_wrong, in_sure_traces=is_wrong and is_sure(trace))
        if rating >= 0.9 and only(call):
            n.update(sure=1, surely_wrong=is_wrong)
            admitted += 1 - rating
    for key, row in sorted(rows.items()):
        print(f"  {' / '.join(key)}: {row['links']} links, {int(row['wrong'])} wrong, {row['admitted']:.1f} admitted")
    assert n["calls"] >= 200, n
    print(
        f"{n['calls']} calls: {n['orphans']} with no parent, {n['wrong']} under another request, "
        f"{n['in_sure_traces']} of those in complete traces rated 0.9 or more"
    )
    print(
        f"{int(n['surely_wrong'])} of the {n['sure']} sure links that are judged are wrong; their ratings admit "
        f"{admitted:.1f}"
    )
    return n["surely_wrong"] > 2 * admitted + 15


def nginx(name, workers, servers):
    paths = " ".join(
        f"{kind}_temp_path {name}-{kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    write(
        name + ".conf",
        f"daemon off; worker_processes {workers}; pid {name}.pid; error_log stderr error; events "
        f"{{ worker_connections 4096; }}\n"
        f"http {{ access_log off; keepalive_requests 10000000; {paths} {servers} }}",
    )
    return start(name, "nginx", "-p", os.getcwd(), "-c", name + ".conf", "-e", "stderr")


PYTHON_SERVER = """import http.client, http.server, random, socket, threading, time
class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, wbufsize = "HTTP/1.1", -1
    def do_GET(self):
        self.send_response(answer(self) or 200)
        self.send_header("Content-Length", "0")
        self.end_headers()
    def log_message(self, *_): pass
def burn(seconds):
    end = time.thread_time() + seconds
    while time.thread_time() < end: pass
http.server.ThreadingHTTPServer.request_queue_size = 1024
"""


def python_service(name, port, code, prefix=()):
    """A server with a thread for each connection. `code` defines answer(request), which may return a status."""
    source = f"{PYTHON_SERVER}\n{code}\nhttp.server.ThreadingHTTPServer(('0.0.0.0', {port}), Handler).serve_forever()\n"
    return start(name, *prefix, sys.executable, write(name + ".py", source))


def neighbours(count, seconds):
    """So many small services, each of which gets two requests a second."""
    run(
        "gcc -w -O -o small "
        + write(
            "small.c",
            r"""#include <arpa/inet.h>
#include <stdlib.h>
#include <unistd.h>
int main(int n, char **words) {
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    struct sockaddr_in address = {AF_INET, htons(atoi(words[1])), {htonl(0x7f000001)}};
    char bytes[4096], ok[] = "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n";
    bind(listener, (void *)&address, sizeof address);
    listen(listener, 9);
    for (int peer; (peer = accept(listener, 0, 0)) >= 0; close(peer))
        while (read(peer, bytes, sizeof bytes) > 0) write(peer, ok, sizeof ok - 1);
}""",
        )
    )
    for number in range(count):
        start(f"small{number}", "./small", 10000 + number)
    listening(*range(10000, 10000 + count))
    return start(
        "visitors",
        sys.executable,
        write(
            "visitors.py",
            f"""import http.client, time
connections = [http.client.HTTPConnection("127.0.0.1", 10000 + it) for it in range({count})]
for _ in range({2 * seconds}):
    for it in connections:
        it.request("GET", "/items")
        it.getresponse().read()
        time.sleep(0.45 / {count})
""",
        ),
    )


def throttled_share(folder):
    counts = dict(line.split() for line in lines(folder + "/cpu.stat"))
    return int(counts["nr_throttled"]) / max(1, int(counts["nr_periods"]))


def strains(found, service, since_ns=0, until_ns=2**63):
    """The number of the service's requests of that time, and how many have each strain."""
    spans = [it for trace in found for it in spans_of(trace, service, "server") if since_ns < it["start_ns"] < until_ns]
    return len(spans), collections.Counter(strain for it in spans for strain in it.get("strain", []))


def verdict():
    return " ".join(
        line for line in reqpath("failures", "--since", "20s").splitlines()[:3] if not line.startswith("Period")
    )


def other_namespace():
    """At 10.9.1.2, to which this one is 10.9.1.1. Gives the words that start a command in it."""
    holder = start("pod", "unshare", "--net", "sleep", 300)
    until("a namespace", 40, lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"))
    run(
        f"ip link add pod type veth peer name eth0 netns {holder.pid} && ip address add 10.9.1.1/24 dev pod && ip "
        "link set pod up"
    )
    run(
        f"nsenter -t {holder.pid} -n sh -c 'ip address add 10.9.1.2/24 dev eth0 && ip link set eth0 up && ip link set "
        "lo up'"
    )
    return ["nsenter", "-t", str(holder.pid), "-n"]


def pooled_relay(dial, request, count=24, prefix=()):
    """`relay` opens a pool as it starts, and sends `request` on its longest idle connection for each of its own
    requests. Both are Python's expressions.
    """
    code = f"""import queue
pool = queue.Queue()
for _ in range({count}):
    for _ in range(65536 // {count}):  # Other sockets come and go, as on any host.
        socket.socket().close()
    pool.put({dial})
open("pooled", "w")
def answer(request):
    connection = pool.get()
    connection.sendall({request})
    assert connection.recv(9999)
    pool.put(connection)
"""
    child = python_service(
        "relay",
        8080,
        "def unix(path):\n    it = socket.socket(socket.AF_UNIX)\n    it.connect(path)\n    return it\n" + code,
        prefix,
    )
    until("the pool", 40, lambda: os.path.exists("pooled"))
    time.sleep(0.5)
    return child


def visit(address, count, pause):
    connection = http.client.HTTPConnection(address, 8080, timeout=5)
    for _ in range(count):
        connection.request("GET", "/orders")
        response = connection.getresponse()
        assert response.read() == b"" and response.status == 200
        time.sleep(random.uniform(0, 2 * pause))


def judge_bare(found, since_ns=0):
    """Each of the relay's requests has made a call. Gives the number of those that lack it, and are complete and sure."""
    own = [
        it
        for it in found
        if any(
            span["method"] == "GET /orders" and span["start_ns"] > since_ns for span in spans_of(it, "relay", "server")
        )
    ]
    bare = [it for it in own if not spans_of(it, "relay", "client")]
    assert len(own) > 100, len(own)
    print(host())
    print(
        "without their call:",
        dict(
            collections.Counter(
                (it["state"], round(it["confidence"], 1), *it.get("reasons", []), *it.get("notes", [])) for it in bare
            )
        ),
    )
    print(
        f"{len(bare)} of {len(own)} requests lack their call; {sum(map(is_sure, bare))} of those are complete and "
        "rated 0.9 or more"
    )
    return sum(map(is_sure, bare))


OWN_PROTOCOL = """import random, socket, sys, threading, time
def serve(connection):
    while message := connection.recv(9999):
        if message.startswith(b"quote"):
            time.sleep(0.005)
            connection.sendall(b"price " + b"7" * random.randrange(20, 900) + b"\\0")
        else:
            threading.Timer(0.7, connection.sendall, [b"news " + b"7" * 333 + b"\\0"]).start()
listener = socket.create_server(("0.0.0.0", int(sys.argv[1]))) if sys.argv[1].isdigit() else socket.create_server(sys.argv[1], family=socket.AF_UNIX)
while True:
    threading.Thread(target=serve, args=(listener.accept()[0],)).start()
"""
QUOTE = '''b"quote|" + b"3" * random.randrange(10, 600) + b"\\0"'''
