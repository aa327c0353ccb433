"""Nodes on loopback, call records that a scene writes one by one, and OpenTelemetry's SDK."""

import http.client
import itertools
import json
import os
import random
import subprocess
import urllib.parse
from pathlib import Path

from lib.sandbox import REQPATH, US, S, Unjudged, until

EPOCH = 1_790_000_000 * S


def spawn(name, *command, **env):
    with open(name + ".log", "ab") as log:
        return subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, env=os.environ | env)


def reqpath(*words, needed=True):
    done = subprocess.run([REQPATH, *map(str, words)], capture_output=True, text=True, timeout=150, check=False)
    if needed and done.returncode:
        raise Unjudged(f"reqpath {words[0]} failed: {done.stderr[-400:]}")
    return done.stdout + done.stderr


def ask(port, path, body=None, headers=None, timeout=20, **query):
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        target = path + ("?" + urllib.parse.urlencode(query, doseq=True) if query else "")
        connection.request("GET" if body is None else "POST", target, body, headers or {})
        reply = connection.getresponse()
        return reply.status, reply.headers, reply.read()
    except (OSError, http.client.HTTPException):
        return 0, {}, b""
    finally:
        connection.close()


class Server:
    def get(self, path, **query):
        code, _, body = ask(random.choice(self.ports), path, **query)
        return json.loads(body) if code == 200 else {}

    def need(self, path, **query):
        code, _, body = ask(random.choice(self.ports), path, **query)
        if code != 200:
            raise Unjudged(f"{path} answers {code}: {body[:300]}")
        return json.loads(body)

    def export(self, **query):
        traces = []
        while True:
            code, headers, body = ask(self.ports[0], "/api/v1/export", timeout=60, **query)
            if code != 200:
                raise Unjudged(f"the export fails: {code} {body[:200]}")
            traces += map(json.loads, body.splitlines())
            query["after"] = headers["Reqpath-Next"]
            if headers["Reqpath-Caught-Up"] == "true":
                return traces

    def tempo_spans(self, trace_id):
        """The spans that Grafana is given, and the whole answer."""
        found = self.need(f"/tempo/api/v2/traces/{trace_id}")
        return [
            span
            for it in found["trace"].get("resourceSpans", [])
            for scope in it["scopeSpans"]
            for span in scope["spans"]
        ], found


class View(Server):
    """`reqpath reconstruct`, and `reqpath view` on its traces."""

    def __init__(self, traffic):
        self.ports = [23050]
        reqpath("reconstruct", traffic.write(), "--out", "traces.jsonl")
        spawn("view", REQPATH, "view", "traces.jsonl", "--port", 23050)
        until("the viewer answers", 60, lambda: self.get("/api/v1/services"))


class Cluster(Server):
    def __init__(self, count=1, settings=""):
        self.ports, self.nodes = [23000 + n for n in range(1, count + 1)], {}
        self.to = ",".join(f"127.0.0.1:{port}" for port in self.ports)
        self.url = f"http://127.0.0.1:{self.ports[0]}"
        peers = [f"127.0.0.1:{port + 20}" for port in self.ports]
        for n, peer in enumerate(peers, 1):
            Path(f"node-{n}.toml").write_text(
                f'data = "node-{n}"\nurl = "http://127.0.0.1:{23000 + n}"\nlisten = "127.0.0.1:{23000 + n}"\n'
                f'peer_address = "{peer}"\npeer_listen = "{peer}"\nfounders = {peers}\n{settings}'
            )
            self.start(n)
        states = lambda: [node["state"] for node in self.get("/api/v1/status").get("nodes", [])]
        until("all nodes work", 60, lambda: states().count("working") == count)

    def start(self, n):
        self.nodes[n] = spawn(f"node-{n}", REQPATH, "node", "--config", f"node-{n}.toml")

    def kill(self, n):
        self.nodes[n].kill()
        self.nodes.pop(n).wait()

    def replay(self, traffic):
        """Ships in real time. Returns the stored traces, and how far the records' times were moved."""
        reqpath("replay", traffic.write(), "--to", self.to)
        stored = lambda: sum(len(trace["spans"]) for trace in self.export()) >= len(traffic.records)
        until("every record is stored", 40, stored)
        traces, starts = self.export(), {record["id"]: record["start_ns"] for record in traffic.records}
        span = traces[0]["spans"][0]
        return traces, span["raw_start_ns"] - starts[span["id"]]


class Process:
    """One instance of a service, on a host of its own unless one is named."""

    addresses, ports = {}, itertools.count(8000)

    def __init__(self, service, host=None, **labels):
        self.service, self.host, self.labels = service, host or f"{service}-host", labels
        number = Process.addresses.setdefault(self.host, len(Process.addresses))
        self.ip, self.port = f"10.0.{number // 250}.{number % 250 + 1}", next(Process.ports)


class Traffic:
    """Call records. Times count from EPOCH."""

    def __init__(self, seed=None):
        self.records, self.random = [], random.Random(seed)

    def hex(self, digits):
        return f"{self.random.getrandbits(4 * digits) | 1:0{digits}x}"

    def record(self, process, kind, method, start, end, local, peer, seq, status=200, **more):
        record = {
            "id": self.hex(16),
            "host": process.host,
            "service": process.service,
            "instance": process.service + "-1",
            "kind": kind,
        }
        record |= {
            "method": method,
            "start_ns": EPOCH + int(start),
            "end_ns": EPOCH + int(end),
            "local": local,
            "peer": peer,
            "seq": seq,
        }
        record |= {"status": status, "error": status >= 500, "protocol": "http1"} | (
            {"labels": process.labels} if process.labels else {}
        )
        self.records.append(record | {key: value for key, value in more.items() if value is not None})
        return self.records[-1]

    def request(self, to, method, start, end, port=None, **more):
        """From a caller with no agent."""
        peer = f"198.51.100.7:{port or self.random.randrange(20000, 60000)}"
        return self.record(
            to, "server", method, start, end, f"{to.ip}:{to.port}", peer, self.random.getrandbits(32), **more
        )

    def call(self, caller, to, method, start, end, parent=None, served=True, **more):
        """Both sides, or only the caller's. With `parent` the link is an observed one."""
        near, far, seq = (
            f"{caller.ip}:{self.random.randrange(20000, 60000)}",
            f"{to.ip}:{to.port}",
            self.random.getrandbits(32),
        )
        seen = {"observed": parent["id"], "observed_by": "thread"} if parent else {}
        made = self.record(caller, "client", method, start, end, near, far, seq, **more, **seen)
        return made, served and self.record(
            to, "server", method, start + 200 * US, end - 200 * US, far, near, seq, **more
        )

    def write(self, name="spans.jsonl"):
        Path(name).write_text(
            "".join(json.dumps(it) + "\n" for it in sorted(self.records, key=lambda it: it["start_ns"]))
        )
        return name
