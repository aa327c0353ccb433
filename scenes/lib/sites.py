"""A cluster with TLS whose nodes are machines of their own, in sites that can be far apart or cut off.

Node n is at 10.9.0.n, with its own network, shared memory and boot id. Agents reach it through a tap at
127.0.0.1:(21000 + n), which can hold their shipments back or repeat them.
"""

import asyncio
import http.client
import json
import multiprocessing
import os
import random
import re
import ssl
import subprocess
import threading
import time
import tomllib
import uuid
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

import orjson

from lib import store
from lib.sandbox import REQPATH, Unjudged, read, run, say, until, write


class Rig:
    """`layout` has a letter for each node: its site, `-` for none, or `w` for a witness.

    With `round_trip_ms`, packets between sites take that long. With `store_ms`, blobs go to an S3 store that far away.
    `retention` is in seconds, for all traces and for failed ones. `clocks` allows `set_clock`.
    """

    def __init__(self, folder, layout="---", retention=None, clocks=False, round_trip_ms=None, store_ms=None):
        self.folder, self.round_trip_ms, self.site = folder, round_trip_ms, dict(enumerate(layout, 1))
        self.all, self.data_nodes = list(self.site), [n for n in self.site if self.site[n] != "w"]
        self.nodes, self.spaces, self.tap_rules, self.env = {}, {}, {}, {n: {} for n in self.all}
        self.ports, self.local = [21000 + n for n in self.data_nodes], threading.local()
        names = [f"10.9.0.{n}" + f"/site-{self.site[n]}" * (self.site[n] != "-") for n in self.data_nodes]
        witnesses = [f"--witness=10.9.0.{n}" for n in self.all if self.site[n] == "w"]
        run([REQPATH, "init", ",".join(names), *witnesses, "--dir", folder])
        if round_trip_ms is None:
            run("ip link add br0 type bridge && ip addr add 10.9.0.254/24 dev br0 && ip link set br0 up")
        else:
            self.start_router()
        self.store = None if store_ms is None else store.Store(self, store_ms)
        for n in self.all:
            self.connect(n)
            self.configure(n, retention)
            if clocks:
                self.fake_clock(n)
        self.token = tomllib.loads((folder / "operator.credentials").read_text())["token"]
        self.tls = ssl.create_default_context(cafile=folder / "authority.pem")
        self.tls.check_hostname = False
        self.set_tap()
        self.fork(lambda: asyncio.run(self.tap()))

    def connect(self, n):
        holder = self.spaces[n] = self.spawn("spaces.log", "unshare", "-n", "sleep", "infinity")
        until("a namespace", 10, lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"))
        inside = " ".join(self.enter(n))
        if self.round_trip_ms is None:
            run(f"ip link add v{n} type veth peer name eth0 netns {holder.pid} && ip link set v{n} master br0 up")
        else:
            run(f"ip link set t{n} netns {holder.pid} && {inside} ip link set t{n} name eth0 mtu 9000 txqueuelen 20000")
        run(f"{inside} ip -b -", f"link set lo up\naddr add 10.9.0.{n}/24 dev eth0\nlink set eth0 up\n")

    def configure(self, n, retention):
        config = self.folder / f"node-{n}.toml"
        text = re.sub(r"(?m)^url = .*", f'url = "http://127.0.0.1:{21000 + n}"', config.read_text())
        text = text.replace(f'"node-{n}"', f'"disks/{n}/data"')
        if retention:
            text += f'\n[retention]\nall = "{retention[0]}s"\nfailed = "{retention[1]}s"\n'
        if self.store and n in self.data_nodes:
            text += store.TABLE
        config.write_text(text)
        self.disk(n).mkdir(parents=True)
        self.boot(n)

    def boot(self, n):
        """What its machine's memory held is gone."""
        run(f"rm -rf memory-{n} && mkdir memory-{n}")
        write(f"boot-{n}", f"{uuid.uuid4()}\n")

    def fake_clock(self, n):
        self.env[n] = {
            "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
            "FAKETIME_TIMESTAMP_FILE": str(self.folder / f"clock-{n}"),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        }
        self.set_clock(n, 0)

    def fork(self, job):
        multiprocessing.get_context("fork").Process(target=job).start()

    def spawn(self, log, *words, **env):
        with open(self.folder / log, "ab") as out:
            return subprocess.Popen(list(map(str, words)), stdout=out, stderr=out, env=os.environ | env)

    def enter(self, n):
        return ["nsenter", "-t", str(self.spaces[n].pid), "-n"]

    def start_router(self):
        """Nodes of one site, and the scene itself at .254, reach each other at once."""
        run(["cc", "-O2", "-o", "router", Path(__file__).with_name("router.c")])
        places = [f"{n}:{self.site[n]}" for n in self.all]
        self.spawn("router.log", "nice", "-n", "-15", "./router", self.round_trip_ms // 2, *places, "254:*")
        until("the router is up", 10, lambda: "t254" in run("ip link"))
        run("ip addr add 10.9.0.254/24 dev t254 && ip link set t254 mtu 9000 txqueuelen 20000 up")

    def disk(self, n):
        return self.folder / f"disks/{n}"

    def start(self, *nodes):
        say("start", nodes)
        for n in nodes:
            mounts = f"mount --bind memory-{n} /dev/shm && mount --bind boot-{n} /proc/sys/kernel/random/boot_id"
            env = " ".join(f"{name}={value}" for name, value in self.env[n].items())
            line = f"{mounts} && exec env {env} {REQPATH} node --config node-{n}.toml"
            self.nodes[n] = self.spawn(f"node-{n}.log", *self.enter(n), "unshare", "-m", "sh", "-c", line)

    def kill(self, *nodes):
        say(f"kill {nodes}")
        victims = [self.nodes.pop(n) for n in nodes]
        for it in victims:
            it.kill()
        for it in victims:
            it.wait()

    def set_clock(self, n, seconds):
        """Only that node's process sees it."""
        (self.folder / f"clock-{n}.new").write_text(f"{seconds:+}\n")
        (self.folder / f"clock-{n}.new").rename(self.folder / f"clock-{n}")

    def part(self, side, others, resets=False):
        """With no others, heals. With `resets`, connections are refused, as by a firewall, and do not hang."""
        them = ", ".join(f"10.9.0.{m}" for m in others)
        action = "tcp flags & rst == 0 reject with tcp reset" if resets else "drop"
        chains = "".join(
            f"chain {hook} {{\ntype filter hook {hook} priority 0;\nip {end} {{ {them} }} {action}\n}}\n"
            for hook, end in (("input", "saddr"), ("output", "daddr"))
        )
        for n in side:
            run([*self.enter(n), "nft", "-f", "-"], f"flush ruleset\ntable inet f {{\n{chains * bool(others)}}}\n")

    def get(self, n, path, timeout_s=12, body=None, headers=None):
        """(status, headers, body); the status is 0 if no answer came."""
        if headers is None:
            headers = {}
        pool = self.local.__dict__.setdefault("pool", {})
        for _ in range(1 if body else 2):
            reused = n in pool
            connection = pool.pop(n, None) or http.client.HTTPSConnection(
                f"10.9.0.{n}", 7700, timeout=1, context=self.tls
            )
            try:
                if not reused:
                    connection.connect()
                connection.sock.settimeout(timeout_s)
                connection.request(
                    "POST" if body else "GET", path, body, {"Authorization": f"Bearer {self.token}"} | headers
                )
                reply = connection.getresponse()
                answer = (
                    reply.status,
                    {k.lower(): v for k, v in reply.headers.items() if k.lower().startswith("reqpath")},
                    reply.read(),
                )
                pool[n] = connection
                return answer
            except (OSError, http.client.HTTPException) as why:
                connection.close()
                if not reused or isinstance(why, TimeoutError):
                    break
        return 0, {}, b""

    def json(self, path, nodes=None, timeout_s=3):
        nodes = nodes or [n for n in list(self.nodes) if n in self.data_nodes]
        for n in random.sample(nodes, len(nodes)):
            code, _, body = self.get(n, path if path[0] == "/" else "/api/v1/" + path, timeout_s)
            if code == 200:
                return orjson.loads(body)
        return {}

    def rows(self, status=None):
        return {
            int(row["url"].rpartition(":")[2]) - 21000: row
            for row in (status or self.json("status?partial=true")).get("nodes", [])
            if row["url"]
        }

    def is_whole(self):
        status = self.json("status")
        working = (
            sum(row["state"] == "working" for n, row in self.rows(status).items() if n in self.data_nodes)
            if status
            else 0
        )
        return (
            working == len(self.data_nodes)
            and len(status["nodes"]) == len(self.all)
            and all(self.get(n, "/ready", 2)[0] == 200 for n in self.all)
            and status
        )

    def up(self):
        self.start(*self.all)
        until("all nodes work", 60, self.is_whole)
        return self

    def settle(self, limit_s=90):
        until("nothing is pending", limit_s, lambda: self.json("status").get("ledger", {}).get("pending") == 0)

    def export(self, query=""):
        traces, after = [], ""
        for _ in range(500):
            code, headers, body = self.get(
                random.choice([n for n in self.nodes if n in self.data_nodes]),
                f"/api/v1/export?limit=50000{query}{after}",
            )
            if code != 200:
                time.sleep(0.2)
                continue
            traces += map(orjson.loads, body.splitlines())
            after = "&after=" + headers["reqpath-next"]
            if headers["reqpath-caught-up"] == "true":
                return traces
        raise Unjudged("the export did not end")

    def replay(self, path, nodes=None):
        return self.spawn(
            "load.log",
            REQPATH,
            "replay",
            path,
            "--to",
            ",".join(f"http://127.0.0.1:{21000 + n}" for n in nodes or self.data_nodes),
        )

    def set_tap(self, **rules):
        """`hold` lists the hosts whose shipments get no further, or is True for all.

        `repeat` is the share of shipments that reach a node again, up to `repeat_s` later.
        """
        self.tap_rules |= rules
        os.rename(write("tap.new", json.dumps(self.tap_rules)), "tap.json")

    async def tap(self):
        rules, tasks = {}, set()

        async def message(stream):
            head = await stream.readuntil(b"\r\n\r\n")
            length = int(head.lower().partition(b"content-length:")[2].partition(b"\r")[0] or 0)
            return head, await stream.readexactly(length)

        async def connect(n):
            return await asyncio.wait_for(asyncio.open_connection(f"10.9.0.{n}", 7700, ssl=self.tls, limit=1 << 20), 5)

        async def exchange(n, node, body):
            head = (
                f"POST /api/ingest HTTP/1.1\r\nHost: 10.9.0.{n}:7700\r\nAuthorization: Bearer {self.token}\r\n"
                f"Content-Type: application/x-reqpath-shipment\r\nContent-Length: {len(body)}\r\n\r\n"
            )
            node[1].write(head.encode() + body)
            return b"".join(await asyncio.wait_for(message(node[0]), 40))

        async def again(body):
            await asyncio.sleep(random.uniform(0, rules["repeat_s"]))
            with suppress(OSError, asyncio.IncompleteReadError):
                node = await connect(n := random.choice(self.data_nodes))
                with closing(node[1]):
                    await exchange(n, node, body)

        def is_held(shipment):
            host = shipment[2 : 2 + (shipment[1] >> 1)].decode()
            return rules.get("hold") is True or host in (rules.get("hold") or ())

        async def relay(n, inward, outward):
            node = None
            tasks.add(asyncio.current_task())
            with suppress(OSError, asyncio.IncompleteReadError):
                while True:
                    head, body = await message(inward)
                    if not head.startswith(b"POST /api/ingest ") or is_held(body):
                        break
                    node = node or await connect(n)
                    outward.write(await exchange(n, node, body))
                    if random.random() < rules.get("repeat", 0):
                        tasks.add(task := asyncio.create_task(again(body)))
                        task.add_done_callback(tasks.discard)
            tasks.discard(asyncio.current_task())
            outward.close()
            if node:
                node[1].transport.abort()

        for n in self.data_nodes:
            await asyncio.start_server(partial(relay, n), "127.0.0.1", 21000 + n, backlog=4096, limit=1 << 20)
        while True:
            rules = json.loads(read("tap.json"))
            await asyncio.sleep(0.1)
