"""Nodes on loopback, call records of a made-up mesh whose truth is known, and a mock receiver of notices."""

import http.client
import http.server
import json
import os
import random
import subprocess
import threading
import time
import urllib.parse

from lib.sandbox import REQPATH, Unjudged, say, until

EPOCH_NS = 1_790_000_000 * 10**9
REFUSED, GAVE_UP = 65001, 599
ENVIRONMENT = {}


def spawn(log, *words):
    with open(log, "ab") as out:
        return subprocess.Popen([REQPATH, *map(str, words)], stdout=out, stderr=out, env=os.environ | ENVIRONMENT)


def reqpath(*words, needed=True):
    done = subprocess.run([REQPATH, *map(str, words)], capture_output=True, text=True, timeout=150, check=False)
    if needed and done.returncode:
        raise Unjudged(f"reqpath {words[0]} failed: {done.stderr[-400:]}")
    return done


def ask(port, path, timeout=15, **query):
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        connection.request("GET", path + ("?" + urllib.parse.urlencode(query, doseq=True) if query else ""))
        reply = connection.getresponse()
        return reply.status, reply.read()
    except (OSError, http.client.HTTPException):
        return 0, b""
    finally:
        connection.close()


def describe(overview):
    if not overview:
        return "no overview"
    finding, requests = overview["finding"], overview["totals"]["requests"]
    return (
        f"[{finding['mood']}, sure={finding['sure']}; {requests['failed']} of {requests['calls']} failed] "
        f"{(finding['place'] or {}).get('service', '')} {finding['headline']}. "
        f"{overview['coverage']['partial_because'] or ''}"
    )


class Server:
    def get(self, path, **query):
        for port in self.ports:
            code, body = ask(port, f"/api/v1/{path}", **query)
            if code == 200:
                return json.loads(body)
        return {}


class Cluster(Server):
    def __init__(self, folder, count=1, settings="", base=24000):
        self.folder, self.all, self.nodes = folder, list(range(1, count + 1)), {}
        folder.mkdir(exist_ok=True)
        self.ports = [base + n for n in self.all]
        self.to = ",".join(f"127.0.0.1:{port}" for port in self.ports)
        peers = [f"127.0.0.1:{base + 50 + n}" for n in self.all]
        for n, peer in zip(self.all, peers):
            (folder / f"node-{n}.toml").write_text(
                f'data = "node-{n}"\nurl = "http://127.0.0.1:{base + n}"\nlisten = "127.0.0.1:{base + n}"\n'
                f'peer_address = "{peer}"\npeer_listen = "{peer}"\nfounders = {peers}\n{settings}'
            )
        self.start(*self.all)
        self.await_all()

    def await_all(self):
        until(
            "all nodes work",
            60,
            lambda: [n["state"] for n in self.status().get("nodes", [])].count("working") == len(self.all),
        )

    def start(self, *nodes):
        for n in nodes:
            self.nodes[n] = spawn(self.folder / f"node-{n}.log", "node", "--config", self.folder / f"node-{n}.toml")

    def kill(self, *nodes):
        for n in nodes:
            self.nodes[n].kill()
            self.nodes.pop(n).wait()

    def status(self):
        return self.get("status")

    def order(self, *words):
        return reqpath("cluster", *words, "--from", self.to)

    def incidents(self):
        return self.get("incidents").get("incidents", [])[::-1]

    def show_incidents(self):
        at = lambda ms: "-" if ms is None else f"{ms / 1e3 - self.began:.0f}"
        for it in self.incidents():
            say(
                f"incident of {it['service']}: declared at {at(it['id'])}, from {at(it['since_ms'])} until "
                f"{at(it['until_ms'])},",
                it.get("severity"),
                it.get("labels"),
                "all_clear:",
                it.get("all_clear"),
                "-",
                it["headline"],
            )

    def replay(self, mesh, apart=(), via=None):
        """Ships in real time. The hosts `apart` have an agent of their own, which is returned, and ships to `via` if
        that is given.
        """
        paths = [mesh.write(self.folder / "spans.jsonl", lambda it: it["host"] not in apart)]
        paths += [mesh.write(self.folder / "apart.jsonl", lambda it: it["host"] in apart)] if apart else []
        agents = [
            spawn(self.folder / "replay.log", "replay", path, "--to", to)
            for path, to in zip(paths, [self.to, via or self.to])
        ]
        first_ns = min(it["start_ns"] for it in mesh.records)
        stored = until("a first trace", 40, lambda: self.get("overview").get("stored"))
        self.began = stored["since_ms"] / 1e3 - (first_ns - EPOCH_NS) / 1e9
        return agents[-1]

    def clock(self):
        """The traffic's own seconds."""
        return time.time() - self.began

    def at(self, second):
        time.sleep(max(0, second - self.clock()))


class View(Server):
    """`reqpath reconstruct`, and `reqpath view` on its traces."""

    def __init__(self, folder, mesh):
        self.ports = [24090]
        reqpath("reconstruct", mesh.write(folder / "spans.jsonl"), "--live", "--out", folder / "traces.jsonl")
        spawn(folder / "view.log", "view", folder / "traces.jsonl", "--port", 24090)
        until("the viewer answers", 60, lambda: self.get("services"))

    def overview(self, since, until):
        return self.get("overview", since=EPOCH_NS // 10**9 + since, until=EPOCH_NS // 10**9 + until)


class Receiver:
    """Stands in for a webhook or an Alertmanager. `answer(body)` gives the status."""

    def __init__(self, port, answer=lambda body: 200):
        got = self.got = []
        self.url = f"http://127.0.0.1:{port}"

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                got.append(note := {"at": time.time(), "body": body, "key": self.headers["Idempotency-Key"]})
                self.send_response(note.setdefault("answer", answer(body)))
                self.send_header("Content-Length", "0")
                self.end_headers()

            def log_message(self, *_):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
        server.handle_error = lambda *_: None  # A caller may hang up.
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def alerts(self, **labels):
        """As an Alertmanager: when each alert with these labels came, and the alert."""
        return [
            (it["at"], alert) for it in self.got for alert in it["body"] if labels.items() <= alert["labels"].items()
        ]


class Request:
    """A request that is being served. `now` is in seconds from the start of the traffic."""

    def __init__(self, mesh, node, now):
        self.mesh, self.node, self.now, self.began, self.id = mesh, node, now, now, mesh.new_id()

    def work(self, ms, spread=0.2):
        self.now += ms / 1e3 * self.mesh.random.lognormvariate(0, spread)

    def chance(self, share):
        return self.mesh.random.random() < share

    def call(self, service, method, timeout_ms=None):
        self.work(0.15)
        status, self.now = self.mesh.call(self.node, service, method, self.now, timeout_ms, self.id)
        self.work(0.15)
        return status


class Mesh:
    """Each instance has a host of its own. A handler takes a Request and the method, and returns a status. Every call
    has its observed parent, so links are exact.
    """

    def __init__(self):
        self.random, self.records, self.services, self.down = random.Random(), [], {}, {}
        self.hosts, self.ids, self.outsiders = 0, 0, 0

    def new_id(self):
        self.ids += 1
        return f"{self.ids:016x}"

    def service(self, name, handler, instances=1, port=8080, agent=True, late_s=0, **labels):
        nodes = []
        for index in range(instances):
            self.hosts += 1
            nodes.append(
                {
                    "service": name,
                    "instance": f"{name}-{index}",
                    "host": f"{name}-host-{index}",
                    "port": port,
                    "agent": agent,
                    "late_s": late_s,
                    "ip": f"10.1.{self.hosts // 250}.{self.hosts % 250 + 1}",
                    "next_port": 20000,
                    "labels": labels,
                }
            )
        self.services[name] = (handler, nodes)

    def record(self, id, parent, node, kind, method, start, end, local, peer, seq, status, error, outcome=None):
        if node.get("agent"):
            at = lambda seconds: EPOCH_NS + int(seconds * 1e9)
            outcome = outcome or (
                "refused" if status == REFUSED else "error" if error else "rejected" if status >= 400 else "ok"
            )
            self.records.append(
                {
                    "id": id,
                    "host": node["host"],
                    "service": node["service"],
                    "instance": node["instance"],
                    "kind": kind,
                    "method": method,
                    "start_ns": at(start),
                    "end_ns": at(end),
                    "local": local,
                    "peer": peer,
                    "seq": seq,
                    "status": status,
                    "error": error,
                    "req_bytes": 120,
                    "resp_bytes": 0 if outcome in ("refused", "gave_up") else 300,
                    "outcome": outcome,
                    "exchange": "connect" if status == REFUSED else "call",
                }
                | ({"observed": parent, "observed_by": "thread"} if parent and kind == "client" else {})
                | ({"shipped_ns": at(end + node["late_s"])} if node["late_s"] else {})
                | ({"labels": node["labels"]} if node["labels"] else {})
            )

    def call(self, caller, service, method, start, timeout_ms=None, parent=None):
        handler, nodes = self.services[service]
        node = self.random.choice(nodes)
        id, seq, wire = self.new_id(), self.random.getrandbits(32), self.random.uniform(1e-4, 2e-4)
        caller["next_port"] = 20000 + (caller["next_port"] - 19999) % 40000
        local, peer = f"{caller['ip']}:{caller['next_port']}", f"{node['ip']}:{node['port']}"
        if (how := self.down.get(service, lambda now: None)(start)) == "refuses":
            self.record(
                id, parent, caller, "client", "connect", start, start + 2 * wire, local, peer, seq, REFUSED, True
            )
            return REFUSED, start + 2 * wire
        if how == "is dead":
            self.record(
                id,
                parent,
                caller,
                "client",
                method,
                start,
                start + timeout_ms / 1e3,
                local,
                peer,
                seq,
                0,
                True,
                "gave_up",
            )
            return GAVE_UP, start + timeout_ms / 1e3
        request = Request(self, node, start + wire)
        status = handler(request, method)
        error, shown = status >= 500, status if "/" in method else 0
        self.record(request.id, None, node, "server", method, start + wire, request.now, peer, local, seq, shown, error)
        if timeout_ms is not None and request.now + wire - start > timeout_ms / 1e3:
            self.record(
                id,
                parent,
                caller,
                "client",
                method,
                start,
                start + timeout_ms / 1e3,
                local,
                peer,
                seq,
                0,
                True,
                "gave_up",
            )
            return GAVE_UP, start + timeout_ms / 1e3
        self.record(id, parent, caller, "client", method, start, request.now + wire, local, peer, seq, shown, error)
        return status, request.now + wire

    def users(self, service, method, rate, until, since=0):
        """Poisson arrivals from outside, the first at once."""
        self.outsiders += 1
        outside, now = (
            {"ip": f"198.51.{100 + self.outsiders // 250}.{self.outsiders % 250 + 1}", "next_port": 20000},
            since,
        )
        while now < until:
            self.call(outside, service, method, now)
            now += self.random.expovariate(rate)

    def pair(self, front, back, handler, rate, until, timeout_ms=2000, **options):
        """An entry that has one callee, and shares nothing with the rest."""
        self.service(front, lambda it, _: it.work(2) or answer(it.call(back, f"POST /{back}", timeout_ms)))
        self.service(back, handler, **options)
        self.users(front, f"GET /{front}", rate, until)

    def write(self, path, wanted=lambda record: True):
        with open(path, "w") as file:
            file.writelines(
                json.dumps(it) + "\n" for it in sorted(filter(wanted, self.records), key=lambda it: it["start_ns"])
            )
        return path


def answer(status):
    """What a service answers when a call that it needs has ended so."""
    return 200 if status < 400 else 504 if status == GAVE_UP else 502 if status == REFUSED else 500


def behaves(ms=10, slow=(), fails=(), times=20, share=1.0):
    """A handler that is slower within the seconds `slow`, and fails a share of its requests within the seconds `fails`."""

    def handler(request, _):
        request.work(ms * (times if slow and slow[0] <= request.began < slow[1] else 1))
        return 500 if fails and fails[0] <= request.began < fails[1] and request.chance(share) else 200

    return handler


def service(name, endpoints, **keys):
    """A service of a workload for `reqpath sim`. Each endpoint is a method and the rest of its table."""
    keys = "".join(f"{key} = {json.dumps(value)}\n" for key, value in ({"name": name, "runtime": "go"} | keys).items())
    return f"[[service]]\n{keys}" + "".join(
        f'[[service.endpoint]]\nmethod = "{method}"\n{rest}\n' for method, rest in endpoints
    )
