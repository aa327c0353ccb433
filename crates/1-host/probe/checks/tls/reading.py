"""Checks that every call inside TLS has one span at each end, with its name and outcome, and that no secret leaves."""

import json
import os
import re
import signal
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from common import REQPATH, Span, expect, run_all
from harmless import has_uprobes
from harness import sandbox
from harness.sandbox import Process, Word, run, wait_for
from stack import GRPCIO, JAVA, NODE, OLD_NODE, PEERS, PORTS, PYTHON, RUSTLS, SECRET, SERVERS, Client, Stack

Call = tuple[str, int, bool | None]


@dataclass
class Script:
    """Lines for a client, and the calls that each makes."""

    opening: str
    warm_up: str
    lines: list[tuple[str, list[Call]]]


ORDER, BROKEN = ("GET /orders/{id}", 200, False), ("GET /broken", 503, True)
WEB_LINES = [
    ("/orders/17", [ORDER]),
    ("/broken", [BROKEN]),
    ("/export", [("GET /export", 200, False)]),
    ("/upload", [("POST /upload", 200, False)]),
    (" ".join(f"/orders/{number} /broken" for number in range(10, 15)), [ORDER, BROKEN] * 5),
]
WEB = Script("connect /health", "/health", [*WEB_LINES * 2, ("connect /orders/18", [ORDER]), *WEB_LINES * 2])
PRICE, NO_PRICE = ("/shop.Prices/Get", 0, False), ("/shop.Prices/GetBroken", 14, True)
PRICES = " ".join([PRICE[0], NO_PRICE[0]] * 5)
# The old connection spelled out the code of success only once, before the agent began.
RPC_LINES: list[tuple[str, list[Call]]] = [(PRICES, [(PRICE[0], 0, None), NO_PRICE] * 5)] * 3
RPC_LINES += [(f"connect {PRICE[0]}", [PRICE]), *[(PRICES, [PRICE, NO_PRICE] * 5)] * 3]
RPC = Script("connect /shop.Health/Check", "/shop.Health/Check", RPC_LINES)
SELECT = ("SELECT orders", 0, False)
POSTGRES_LINES = [
    (f"SELECT repeat('{SECRET}', 10000) FROM orders; \\echo done", [SELECT]),
    (f"DELETE FROM prices WHERE key = '{SECRET}'; \\echo done", [("DELETE prices", 0, True)]),
]
POSTGRES = Script("CREATE TABLE orders AS SELECT 1; \\echo done", "SELECT 1; \\echo done", POSTGRES_LINES * 3)
MARIADB_LINES = [
    (f"SELECT repeat('{SECRET}', 10000), 'done' FROM orders;", [SELECT]),
    (f"DELETE FROM prices WHERE id = '{SECRET}';\nSELECT 'done' FROM orders;", [("DELETE prices", 0, True), SELECT]),
]
MARIADB = Script("CREATE TABLE orders AS SELECT 1; SELECT 'done';", "SELECT 'done';", MARIADB_LINES * 3)
ECHO = ("ECHO", 0, False)
REDIS_LINE = (f"SET {SECRET} {SECRET * 2000}\nINCR {SECRET}\nECHO done", [("SET", 0, False), ("INCR", 0, True), ECHO])
REDIS = Script("ECHO done", "ECHO done", [REDIS_LINE] * 3)


def framed(lines: str) -> str:
    """As Redis's clients send them, but for the last line feed."""
    commands = [line.split() for line in lines.splitlines()]
    return "".join(f"*{len(it)}\r\n" + "".join(f"${len(word)}\r\n{word}\r\n" for word in it) for it in commands)[:-1]


RAW_REDIS = Script(framed(REDIS.opening), framed(REDIS.warm_up), [(framed(REDIS_LINE[0]), REDIS_LINE[1])] * 3)


@dataclass
class Case:
    server: str
    command: list[Word]
    script: Script

    def words(self) -> list[Word]:
        return [*self.command, f"server:{PORTS[self.server]}"] if self.script in (WEB, RPC) else self.command


CASES = {
    "python-nginx": Case("nginx", [*PYTHON, "threads"], WEB),
    "httpx-nginx": Case("nginx-gcm", [*PYTHON, "tasks"], WEB),
    "httpx-asyncio": Case("tasks", [*PYTHON, "tasks"], WEB),
    "go-python": Case("threads", [PEERS / "peer", "http1"], WEB),
    "go-nginx-h2": Case("nginx", [PEERS / "peer", "http2"], WEB),
    "go-nginx-cbc": Case("nginx-cbc", [PEERS / "peer-old", "http1"], WEB),
    "go-node-h2": Case("node-old", [PEERS / "peer-old", "http2"], WEB),
    "node-go": Case("go", [*NODE, "http1"], WEB),
    "node-node": Case("node", [*OLD_NODE, "http1"], WEB),
    "node-go-h2": Case("go-old", [*NODE, "http2"], WEB),
    "go-grpc": Case("grpc", [PEERS / "peer-old", "grpc"], RPC),
    "node-grpc": Case("grpc", [*NODE, "grpc"], RPC),
    "grpcio-go": Case("grpc", [*GRPCIO, "ask"], RPC),
    "go-grpcio": Case("grpcio", [PEERS / "peer", "grpc"], RPC),
    "rustls-rustls": Case("rustls", [RUSTLS, "ask"], WEB),
    "rustls-nginx": Case("nginx-gcm", [RUSTLS, "ask"], WEB),
    "java-nginx": Case("nginx", [*JAVA, "ask"], WEB),
    "python-java": Case("java", [*PYTHON, "threads"], WEB),
    "psql": Case("postgres", ["psql", "--no-psqlrc", "postgres://shop@server/postgres?sslmode=require"], POSTGRES),
    "mariadb": Case("mariadb", ["mariadb", "--no-defaults", "--ssl", "-hserver", "-uroot", "-Nnf", "test"], MARIADB),
    "redis-cli": Case("redis", ["stdbuf", "-oL", "redis-cli", "--tls", "--insecure", "-h", "server"], REDIS),
    "boringssl": Case("redis", ["bssl-tool", "s_client", "-connect", "server:6379"], RAW_REDIS),
}
RELAYS = {"go": "goroutine", "node": "last_read", "threads": "thread", "tasks": "context"}
# More than the events of so many fill the probes' ring.
RING_REQUESTS = 20_000
SIDES = ["client", "server"]


def connection(span: Span) -> frozenset[str]:
    return frozenset([span["local"], span["peer"]])


def is_slow_opening(span: Span) -> bool:
    """A server that is short of CPU takes so long to answer a hello, and that wait rightly has a span."""
    waited_ns = (span.get("end_ns") or 0) - span["start_ns"]
    return (span["kind"], span["method"], span["error"]) == ("client", "connect", False) and waited_ns > 0.6e9


def is_read(case: str, side: str) -> bool:
    return case.split("-")[0 if side == "client" else -1] != "java"


class Run:
    """Clients connect before the agents start. Each host has one agent that writes records, and one that ships."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.stack = folder, Stack(folder)
        stack, pool = self.stack, ThreadPoolExecutor(len(CASES))
        cluster = (REQPATH, "cluster", "up", "--nodes", 1, "--dir", folder / "cluster")
        starts = {name: partial(stack.serve, name) for name in SERVERS}
        others = {"nginx": stack.serve_nginx, "postgres": stack.serve_postgres, "mariadb": stack.serve_mariadb}
        others |= {
            "redis": stack.serve_redis,
            "cluster": lambda: Process(folder / "cluster.log", *cluster).wait_to_say("ready"),
        }
        started = {name: pool.submit(start) for name, start in {**starts, **others}.items()}
        self.servers = {name: start.result() for name, start in started.items()}
        self.clients = {name: Client(stack, name, *case.words()) for name, case in CASES.items()}
        self.ask_all({name: case.script.opening for name, case in CASES.items()})
        # As an upgrade of the library would.
        (folder / "lib/libssl.so.3").unlink()
        self.agents = []
        for host in (stack.client, stack.server):
            self.agents.append(host.start_agent(REQPATH, "--out", folder / f"{host.name}.jsonl"))
            shipping = ("--to", "127.0.0.1:7700", "--spool", folder / f"spool-{host.name}")
            self.agents.append(host.start_agent(REQPATH, *shipping, log="shipper"))
        wait_for(f"the ends in {folder}/unread.log to be read", self.warm_up, 60)
        time.sleep(0.5)
        self.since_ns = time.time_ns()
        list(pool.map(self.play, CASES))
        self.until_ns = time.time_ns()
        self.settle()

    def ask_all(self, lines: dict[str, str]) -> None:
        for name, line in lines.items():
            self.clients[name].ask(line)
        for name in lines:
            self.clients[name].finish()

    def warm_up(self) -> bool:
        self.ask_all({name: case.script.warm_up for name, case in CASES.items()})
        spans = self.spans()
        named = {(span["kind"], connection(span)) for span in spans if not span.get("opaque")}
        ends = {(span["service"], connection(span)) for span in spans if span["service"] in CASES}
        read = {(name, kind) for name, end in ends for kind in SIDES if (kind, end) in named}
        unread = [(name, kind) for name in CASES for kind in SIDES if (name, kind) not in read and is_read(name, kind)]
        (self.folder / "unread.log").write_text(str(unread))
        return not unread

    def play(self, name: str) -> None:
        for line, _ in CASES[name].script.lines:
            self.ask_all({name: line})

    def settle(self) -> None:
        """Waits until both agents have reported a later call."""
        since_ns = time.time_ns() + 2 * 10**9

        def has_passed() -> bool:
            self.ask_all({"node-go": WEB.warm_up})
            return len({span["host"] for span in self.spans() if span["start_ns"] > since_ns}) == 2

        wait_for("the agents to catch up", has_passed)

    def spans(self) -> list[Span]:
        texts = [(self.folder / f"{host}.jsonl").read_text() for host in ("client", "server")]
        return [json.loads(line) for text in texts for line in text.split("\n")[:-1]]

    def calls(self, name: str, spans: list[Span], since_ns: int, until_ns: int) -> list[list[Span]]:
        """A client's spans, and its server's."""
        ends = {connection(span) for span in spans if span["service"] == name}
        timely = [span for span in spans if since_ns <= span["start_ns"] < until_ns and not is_slow_opening(span)]
        if name.startswith("rustls-"):
            # Its pool may close a connection unused. That has one span, and its server's agent has seen no request.
            counts = Counter(map(connection, spans))
            spare = ("client", "handshake", None, 1)
            timely = [it for it in timely if (it["kind"], it["method"], it["error"], counts[connection(it)]) != spare]
        return [[span for span in timely if span["kind"] == kind and connection(span) in ends] for kind in SIDES]

    def traces(self) -> list[list[Span]]:
        def is_settled() -> bool:
            ledger = json.loads(run(REQPATH, "status", "--json"))["ledger"]
            return bool(ledger["in_traces"] >= ledger["captured"])

        wait_for("the last traces", is_settled)
        run(REQPATH, "export", "--out", self.folder / "traces.jsonl")
        return [json.loads(line)["spans"] for line in (self.folder / "traces.jsonl").read_text().splitlines()]


def summary(spans: list[Span]) -> Counter[Call]:
    """A database's codes are its parser's business."""
    has_code = ("GET", "POST", "/")
    return Counter(
        (it["method"], it["status"] if it["method"].startswith(has_code) else 0, it["error"]) for it in spans
    )


def wanted(name: str) -> Counter[Call]:
    return Counter(call for _, calls in CASES[name].script.lines for call in calls)


def each_call_has_two_spans_that_join(done: Run, name: str) -> None:
    sides = done.calls(name, done.spans(), done.since_ns, done.until_ns)
    for side, spans in zip(SIDES, sides):
        unnamed = Counter({("TLS", 0, None): wanted(name).total()})
        expect(summary(spans), wanted(name) if is_read(name, side) else unnamed, f"the {side}'s spans")
    expect(*[sorted(span["seq"] for span in spans) for spans in sides], "sequence numbers")


def an_unread_end_takes_the_others_name(done: Run) -> None:
    traces = done.traces()
    for name in ["java-nginx", "python-java"]:
        own = [spans for spans in traces if spans[0]["service"] == name and done.since_ns < spans[0]["start_ns"]]
        for depth in [0, 1]:
            expect(
                summary([spans[depth] for spans in own if len(spans) > 1]), wanted(name), f"{name}, at depth {depth}"
            )


def the_status_says_who_is_read() -> None:
    instances = json.loads(run(REQPATH, "status", "--instances", "--json"))
    states = {it["service"]: it["evidence"].get("tls", "") for it in instances}
    found = [states[name].split(", as")[0] for name in ["node", "go", "boringssl", "rustls", "java"]]
    expect(found, ["read, in OpenSSL", "read, in Go", "read, in BoringSSL", "read, in rustls", "not read"], "states")


def parents_are_observed(done: Run, relay: str) -> str:
    """A call is as much longer than the shortest as its request is."""

    def load(count: int) -> None:
        done.stack.client.run(*PYTHON, f"load-{count}", f"server:{PORTS[relay]}", cwd=done.folder)

    def is_followed() -> bool:
        load(5)
        return any(span["service"] == relay and span.get("observed_by") == RELAYS[relay] for span in done.spans())

    wait_for(f"{relay} to be followed", is_followed)
    since_ns = time.time_ns()
    load(20)
    done.settle()
    spans = {it["id"]: it for it in done.spans() if it["service"] == relay and it["start_ns"] > since_ns}
    calls = [span for span in spans.values() if span["method"] == "GET /stock"]
    firsts = {span["observed"]: span for span in spans.values() if span["kind"] == "server" and "observed" in span}
    pairs = [(call, firsts.get(call.get("observed", call["id"]), spans.get(call.get("observed")))) for call in calls]
    gaps = Counter(call["req_bytes"] - parent["req_bytes"] for call, parent in pairs if parent)
    right = max(gaps.values(), default=0)
    expect((len(calls), right >= 0.9 * len(calls), right >= 0.99 * gaps.total()), (600, True, True), f"{gaps}")
    return f"{right} of {len(calls)} right, and {gaps.total() - right} wrong"


def a_frozen_server_shows_its_request_once(done: Run) -> None:
    since_ns, pid = time.time_ns(), done.servers["threads"].child.pid
    os.kill(pid, signal.SIGSTOP)
    # Its other threads run on until one has taken the signal.
    wait_for("the server to stop", lambda: "(stopped)" in Path(f"/proc/{pid}/status").read_text())
    done.clients["go-python"].ask("/broken")
    done.settle()
    os.kill(pid, signal.SIGCONT)
    done.clients["go-python"].finish()
    done.settle()
    for spans in done.calls("go-python", done.spans(), since_ns, time.time_ns()):
        expect((summary(spans), spans[0]["end_ns"] - spans[0]["start_ns"] > 10**9), (Counter([BROKEN]), True), "spans")


def lost_events_give_no_false_span(done: Run) -> str:
    """The agent stands still until its ring has overflowed. A status follows from a name, so another call's shows."""
    agent, records, since_ns = done.agents[2], done.folder / "server.jsonl", time.time_ns()
    script = done.folder / "turns.lua"
    script.write_text("""delay = function() return 1 end
        request = function() return wrk.format(nil, math.random(2) == 1 and '/broken' or '/orders/7') end""")
    command = ("wrk", "-t1", "-c8", "-d600", "-s", script, f"https://server:{PORTS['nginx']}")
    load = done.stack.client.start("wrk", *command)

    def requests() -> int:
        """As wrk's connections count them."""
        return sum(map(int, re.findall(r"data_segs_out:(\d+)", done.stack.client.run("ss", "-Htin"))))

    def wait_for_requests(count: int) -> None:
        first = requests()
        wait_for("requests", lambda: requests() - first > count)

    wait_for_requests(1000)
    agent.child.send_signal(signal.SIGSTOP)
    wait_for_requests(RING_REQUESTS)
    agent.child.send_signal(signal.SIGCONT)
    resumed_ns = time.time_ns()
    wait_for("the agent to catch up", lambda: last_start_ns(records) > resumed_ns + 10**9)
    until_ns = time.time_ns()
    wait_for_requests(1000)
    load.stop()
    done.settle()
    spans = [it for it in done.spans() if it["host"] == "server" and it["start_ns"] > since_ns and "exchange" not in it]
    # Each connection's last call may be cut off by wrk's end.
    spans = [it for it in spans if it["local"].endswith(f":{PORTS['nginx']}") and it["start_ns"] < until_ns]
    found = summary([span for span in spans if span["error"] is not None])
    expect(set(found), {ORDER, BROKEN}, "calls with an outcome")
    expect(len({(span["peer"], span["seq"]) for span in spans}), len(spans), "different calls")
    expect(any(span["status"] for span in spans if span["start_ns"] > resumed_ns), True, "whether reading went on")
    return f"{found.total()} of {len(spans)} spans have an outcome"


def last_start_ns(records: Path) -> int:
    return int(json.loads(run("tail", "-n", 2, records).splitlines()[0])["start_ns"])


def count_curls_unread_calls(done: Run) -> int:
    """A new one asks 20 times a second, until it is read."""
    since_ns = time.time_ns()
    curl = done.stack.client.start("curl", "curl", "--insecure", "--rate", "20/s", "https://outside/orders/[1-600]")

    def methods() -> list[str]:
        return [span["method"] for span in done.spans() if span["service"] == "curl" and span["start_ns"] > since_ns]

    wait_for("curl to be read", lambda: len(found := methods()) >= 20 and ORDER[0] in found, 30)
    curl.stop()
    return methods().index(ORDER[0])


def a_server_outside_the_namespaces_is_left_alone(done: Run) -> None:
    command = ("env", "OTEL_SERVICE_NAME=outside", *SERVERS["threads"], 443)
    outside = done.stack.outside.serve("outside", 443, *command, cwd=done.folder)
    unread = sorted(count_curls_unread_calls(done) for _ in range(3))
    done.settle()
    expect([has_uprobes(outside), has_uprobes(done.servers["threads"])], [False, True], "uprobes outside and inside")
    expect([span for span in done.spans() if span["service"] == "outside"], [], "its spans")
    expect(unread[-1] < 20, True, f"whether all curls were read within their first 20 calls: {unread}")


def the_uprobes_go_with_the_agents(done: Run) -> None:
    """Half of them are killed, under load."""
    users = done.stack.client.start("users", *PYTHON, "load-50", f"server:{PORTS['threads']}", cwd=done.folder)
    since_ns = time.time_ns()
    wait_for("load", lambda: any(it["method"] == "GET /report" and it["start_ns"] > since_ns for it in done.spans()))
    for agent, ending in zip(done.agents, [signal.SIGTERM, signal.SIGKILL] * 2):
        agent.child.send_signal(ending)
    for agent in done.agents:
        agent.child.wait()
    expect("lost_probe_events" in done.agents[2].log.read_text(), True, "whether events were lost earlier")
    expect(users.child.wait(), 0, users.log.read_text())
    expect([name for name, server in done.servers.items() if has_uprobes(server)], [], "servers with uprobes")
    done.ask_all({name: case.script.warm_up for name, case in CASES.items()})


def no_secret_has_left(done: Run) -> str:
    (done.folder / "instances.log").write_text(run(REQPATH, "status", "--instances", "--json"))
    patterns = [
        "*.jsonl",
        "agent-*.log",
        "shipper-*.log",
        "cluster.log",
        "instances.log",
        "spool-*/**/*",
        "cluster/**/*",
    ]
    with done.servers["cluster"].frozen():
        files = {it: it.read_bytes() for pattern in patterns for it in done.folder.glob(pattern) if it.is_file()}
    parts = [SECRET[:8].encode(), SECRET[:8].lower().encode()]
    expect([file for file in files if any(part in files[file] for part in parts)], [], "files with the secret")
    return f"none in {len(files)} files"


def main() -> None:
    sandbox.enter(own_loopback=True)
    done = Run(sandbox.make_folder(*map(Path, sys.argv[1:])))
    checks = {name: partial(each_call_has_two_spans_that_join, done, name) for name in CASES}
    run_all({
        **checks,
        **{f"parents in {relay}": partial(parents_are_observed, done, relay) for relay in RELAYS},
        "a frozen server": lambda: a_frozen_server_shows_its_request_once(done),
        "one end": lambda: an_unread_end_takes_the_others_name(done),
        "status": the_status_says_who_is_read,
        "another namespace": lambda: a_server_outside_the_namespaces_is_left_alone(done),
        "lost events": lambda: lost_events_give_no_false_span(done),
        "the end": lambda: the_uprobes_go_with_the_agents(done),
        "secrets": lambda: no_secret_has_left(done),
    })  # fmt: skip


if __name__ == "__main__":
    main()
