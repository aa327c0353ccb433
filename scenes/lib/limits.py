"""Nodes on loopback, each with a memory limit by a control group of its own, and loads that press on them.

A node that ends is started again 2 s later, as its systemd unit would do.
"""

import http.client
import os
import random
import re
import struct
import subprocess
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from urllib.parse import quote

import orjson

from lib import agents as w
from lib.sandbox import REQPATH, Unjudged, group, run, say, until, within

CORES = sorted(os.sched_getaffinity(0))[:8]


def thread(job, *arguments):
    it = threading.Thread(target=job, args=arguments, daemon=True)
    it.start()
    return it


def wait_for(moment):
    time.sleep(max(0, moment - time.time()))


def pinned(cores):
    return ["taskset", "-c", ",".join(str(CORES[it % len(CORES)]) for it in cores)]


class Cluster:
    """Node n is at 127.0.0.n. `cores` has each node's cores, as places among the script's own."""

    def __init__(self, folder, count=3, mib=None, cores=None, disk_mib=None, is_enforced=True):
        self.folder, self.all, self.mib, self.nodes, self.loads = folder, list(range(1, count + 1)), mib, {}, []
        self.cores = dict(zip(self.all, cores or [[2 * n, 2 * n + 1] for n in range(count)]))
        self.prefix, self.ends, self.peak, self.rows = {n: [] for n in self.all}, [], Counter(), []
        self.to = ",".join(f"http://127.0.0.{n}:7700" for n in self.all)
        for n in self.all:
            if mib and is_enforced:
                self.prefix[n] = within(group("memory", f"node-{n}", limit_in_bytes=mib << 20, swappiness=0))
            if disk_mib:
                run(f"mkdir node-{n} && mount -t tmpfs -o size={disk_mib}m,mode=700 none node-{n}")
            (folder / f"node-{n}.toml").write_text(
                f'data = "node-{n}"\nurl = "http://127.0.0.{n}:7700"\nlisten = "127.0.0.{n}:7700"\n'
                f'peer_address = "127.0.0.{n}:7750"\npeer_listen = "127.0.0.{n}:7750"\n'
                f"founders = {[f'127.0.0.{it}:7750' for it in self.all]}\n"
                + f'memory = "{mib}MiB"\n'
                * bool(mib and not is_enforced)
            )

    def spawn(self, log, *words):
        with open(self.folder / log, "ab") as out:
            return subprocess.Popen(list(map(str, words)), stdout=out, stderr=out)

    def start(self, *nodes):
        for n in nodes:
            command = [*self.prefix[n], *pinned(self.cores[n]), REQPATH, "node", "--config", f"node-{n}.toml"]
            self.nodes[n] = self.spawn(f"node-{n}.log", *command)

    def up(self):
        self.start(*self.all)
        until("all nodes work", 60, self.is_working)
        thread(self.supervise)
        return self

    def is_working(self):
        return [it["state"] for it in self.status().get("nodes", [])].count("working") == len(self.nodes) and all(
            self.ask(n, "/ready", 2)[0] == 200 for n in self.nodes
        )

    def supervise(self):
        due = {}
        while True:
            time.sleep(0.03)
            for n, node in list(self.nodes.items()):
                used = self.used(n)
                self.peak[n] = max(self.peak[n], used)
                if used > 6000:
                    node.kill()
                if node.poll() is not None and n not in due and self.nodes.get(n) is node:
                    due[n] = time.time() + 2
                    self.ends.append((time.time(), n, node.returncode))
                    say(
                        f"NODE {n} "
                        + ("WAS KILLED FOR MEMORY" if node.returncode == -9 else f"ENDED with status {node.returncode}")
                    )
                if due.get(n, 1e18) < time.time():
                    del due[n]
                    self.start(n)

    def used(self, n):
        """Anonymous MiB."""
        with suppress(OSError, KeyError, IndexError):
            pages = Path(f"/proc/{self.nodes[n].pid}/statm").read_text().split()
            return int(pages[1]) - int(pages[2]) >> 8
        return 0

    def ask(self, n, path, timeout_s=8, body=None, headers=None):
        """(status, headers, body). The status is 0 if no answer came."""
        if headers is None:
            headers = {}
        connection = http.client.HTTPConnection(f"127.0.0.{n}", 7700, timeout=timeout_s)
        try:
            connection.request("POST" if body else "GET", path, body, headers)
            reply = connection.getresponse()
            return reply.status, reply.headers, reply.read()
        except (OSError, http.client.HTTPException):
            return 0, {}, b""
        finally:
            connection.close()

    def json(self, path, timeout_s=8, n=None):
        for node in [n] if n else random.sample(list(self.nodes), len(self.nodes)):
            code, _, body = self.ask(node, "/api/v1/" + path, timeout_s)
            if code == 200:
                return orjson.loads(body)
        return {}

    def status(self):
        return self.json("status?partial=true", 2)

    def load(self, seconds, *options, workload="marrowgate", share=1, cores=(6, 7), edit=lambda text: text):
        """Simulated agents that lose no records, with this share of the workload's users. Returns when they begin."""
        path, at = self.folder / f"load-{len(self.loads)}.toml", int(time.time()) + 2
        text = re.sub(r"(?m)^loss =.*\n", "", run([REQPATH, "sim", workload, "--print"]))
        path.write_text(
            edit(re.sub(r"users_per_s = ([\d.]+)", lambda it: f"users_per_s = {float(it[1]) * share}", text))
        )
        self.loads.append(
            self.spawn(
                "load.log",
                *pinned(cores),
                REQPATH,
                "sim",
                path,
                "--seconds",
                seconds,
                "--start-at",
                at,
                *options,
                "--to",
                self.to,
            )
        )
        time.sleep(1)
        if self.loads[-1].poll():
            raise Unjudged((self.folder / "load.log").read_text())
        return at

    def settle(self, limit_s=60, needed=True):
        return until(
            "the load has ended", limit_s, lambda: all(it.poll() is not None for it in self.loads), needed
        ) and until("nothing is pending", limit_s, lambda: self.status().get("ledger", {}).get("pending") == 0, needed)

    def watch(self, every_s=5):
        """Keeps the status of each second in `rows`, and prints some."""

        def follow():
            told = time.time()
            while True:
                time.sleep(1)
                if not (status := self.status()):
                    continue
                self.rows.append((time.time(), status))
                if time.time() - told >= every_s:
                    told, used = time.time(), [self.used(n) for n in self.all]
                    say(f"MiB {used}, lag {status['lag_ms']} ms, {status['ledger']['pending']} spans pending")

        thread(follow)
        return self

    def count(self, query, since, until):
        """How many traces that began in this period match, exactly."""
        text = quote(f"{{ nestedSetParent < 0 {query} }} | count_over_time() with(sample=false)")
        for _ in range(8):
            found = self.json(f"query?q={text}&since={int(since)}&until={int(until)}", 20)
            if found and not any(
                "time" in it or "reach" in it
                for it in found["coverage"]["partial_because"]
                if "lag" not in it and "behind" not in it
            ):
                return round(sum(value or 0 for series in found["metric"]["series"] for value in series["values"]))
            time.sleep(1)
        raise Unjudged(f"no count: {found and found['coverage']}")


def varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + varint(value >> 7)


def field(number, data):
    return varint(number << 3 | 2) + varint(len(data)) + data


def attribute(key, value):
    return field(1, key.encode()) + field(2, field(1, value.encode()))


def otlp_body(spans, spans_a_trace=4, resource_attributes=20, statement_bytes=0):
    """What an SDK or a collector sends: spans of about 400 bytes, of a process in a pod. Returns it and its traces'
    ids.
    """
    word, now, rows, ids = lambda size: random.randbytes(size // 2).hex(), time.time_ns(), [], []
    resource = b"".join(
        field(1, attribute(key, value))
        for key, value in [
            ("service.name", "checkout"),
            *((f"k8s.pod.label.key{i}", word(30)) for i in range(resource_attributes)),
        ]
    )
    usual = b"".join(
        field(9, attribute(key, value))
        for key, value in [
            ("http.request.method", "GET"),
            ("http.route", "/orders/{id}"),
            ("url.scheme", "https"),
            ("server.address", "checkout.shop.svc.cluster.local"),
            ("user_agent.original", "shop-app/4.2 (phone)"),
            ("network.protocol.version", "1.1"),
            ("thread.name", "request-worker-17"),
        ]
    )
    for i in range(spans):
        if is_root := i % spans_a_trace == 0:
            ids.append(random.randbytes(16))
            root = random.randbytes(8)
        rows.append(
            field(
                2,
                field(1, ids[-1])
                + field(2, root if is_root else random.randbytes(8))
                + (b"" if is_root else field(4, root))
                + field(5, b"GET /orders/{id}")
                + bytes([0x30, 2 if is_root else 3])
                + struct.pack("<BQBQ", 0x39, now - 10**7, 0x41, now)
                + usual
                + field(9, attribute("url.path", "/orders/" + word(16)))
                + (field(9, attribute("db.query.text", word(statement_bytes))) if statement_bytes else b""),
            )
        )
    return field(1, field(1, resource) + field(2, field(1, field(1, b"http")) + b"".join(rows))), [
        it.hex() for it in ids
    ]


def post_otlp(cluster, n, body, timeout_s=10, is_gzip=False, kind="x-protobuf"):
    return cluster.ask(
        n,
        "/v1/traces",
        timeout_s,
        body,
        {"Content-Type": f"application/{kind}"} | ({"Content-Encoding": "gzip"} if is_gzip else {}),
    )


def run_agents(cluster, hosts, make):
    """Each host ships a batch every 250 ms, with what `make(host, address, start_ns)` gives for the 200 ms from then.
    Returns their streams.
    """

    def ship(host, address, stream):
        n, mark = random.choice(cluster.all), time.time_ns()
        stream.add([], mark, w.write_batch(host, -w.TIME_MAX, [], [], [address]))
        while True:
            while time.time_ns() > mark + 280 * w.MS:
                spans, mark = make(host, address, mark + 5 * w.MS), mark + 250 * w.MS
                stream.add(spans, time.time_ns(), w.write_batch(host, mark, spans, [], [address], (0, w.MS)))
            if stream.queue:
                code, _, body = cluster.ask(
                    n, "/api/ingest", 2.5, stream.shipment(host)[0], {"Content-Type": "application/x-reqpath-shipment"}
                )
                n = n if code == 200 else random.choice(cluster.all)
                while code == 200 and stream.queue and stream.queue[0][0] < w.read_numbers(body, 1)[0]:
                    stream.acknowledged += len(stream.queue.popleft()[1])
            time.sleep(0.2 if stream.queue else 0.04)

    streams = [w.Stream() for _ in range(hosts)]
    for i, stream in enumerate(streams):
        thread(ship, f"worker-{i}", f"10.200.0.{i + 1}", stream)
    return streams
