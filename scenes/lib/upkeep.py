"""A cluster from `reqpath init` and its operator's commands, with small disks, sites, a store and loads."""

import concurrent.futures
import http.client
import json
import os
import random
import shutil
import ssl
import subprocess
import time
import tomllib
from pathlib import Path

from lib.sandbox import FOLDER, REQPATH, Unjudged, say

S3_KEY, S3_SECRET, S3_PORT = "reqpath", "testsecret123", 26900


def field(number, content):
    """One field of a protobuf message, of the kind that has a length."""
    length, head = len(content), bytes([number << 3 | 2])
    while length > 127:
        length, head = length >> 7, head + bytes([length & 127 | 128])
    return head + bytes([length]) + content


class Rig:
    """Node n serves on 127.0.0.n, port 26000 + n."""

    def __init__(self):
        self.dir = FOLDER
        self.nodes, self.others, self.known = {}, [], []
        self.loads = 0
        self.env = os.environ | {
            "REQPATH_CREDENTIALS": str(self.dir / "c/operator.credentials"),
            "TMPDIR": str(self.dir),
            "RAYON_NUM_THREADS": "2",
            "TOKIO_WORKER_THREADS": "2",
            "AWS_ACCESS_KEY_ID": S3_KEY,
            "AWS_SECRET_ACCESS_KEY": S3_SECRET,
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{S3_PORT}",
        }

    def spawn(self, log, *command, env=None, group=None):
        with (self.dir / f"{log}.log").open("ab") as out:
            return subprocess.Popen(
                list(map(str, command)),
                stdout=out,
                stderr=out,
                stdin=subprocess.DEVNULL,
                env=self.env | (env or {}),
                cwd=self.dir,
                group=group,
            )

    def cli(self, *words, limit=60, quiet=False, nodes=None):
        """Returns the exit status, or None if it had not ended in time, and what it printed."""
        env = self.env | {"REQPATH_FROM": self.urls(nodes) or "x"}
        try:
            done = subprocess.run(
                [REQPATH, *map(str, words)],
                capture_output=True,
                text=True,
                env=env,
                cwd=self.dir,
                timeout=limit,
                check=False,
            )
            code, text = done.returncode, (done.stdout + done.stderr).strip()
        except subprocess.TimeoutExpired:
            code, text = None, f"(still running after {limit} s)"
        if not quiet:
            say("reqpath", *words, "->", code, text[:600].replace("\n", " | "))
        return code, text

    def urls(self, nodes=None):
        return ",".join(f"https://127.0.0.{n}:{26000 + n}" for n in nodes or self.known)

    def init(self, *nodes, zones=None, witness=None, flags=()):
        hosts = ",".join(f"127.0.0.{n}:{26000 + n}" + (f"/{zones[n]}" if zones else "") for n in nodes)
        words = [hosts] * bool(nodes) + ["--witness", f"127.0.0.{witness}:{26000 + (witness or 0)}"] * bool(witness)
        code, text = self.cli("init", *words, "--dir", "c", *flags, quiet=True)
        if code != 0:
            raise Unjudged(text)
        self.known += [n for n in nodes if n not in self.known]
        say("init", *words, *flags)
        return text

    def config(self, n):
        return self.dir / f"c/node-{n}.toml"

    def data(self, n):
        return self.dir / f"c/node-{n}"

    def start(self, *nodes, env=None, group=None, flags=()):
        say("start", nodes)
        for n in nodes:
            self.nodes[n] = self.spawn(
                f"node-{n}", REQPATH, "node", "--config", self.config(n), *flags, env=env, group=group
            )

    def stop(self, *nodes):
        nodes = nodes or tuple(self.nodes)
        say("stop", nodes)
        for n in nodes:
            self.nodes[n].terminate()
        for n in nodes:
            self.nodes.pop(n).wait()

    def empty(self, *nodes):
        for n in nodes:
            shutil.rmtree(self.data(n), ignore_errors=True)

    def must(self, *words, **options):
        code, text = self.cli(*words, **options)
        if code != 0:
            raise Unjudged(text)
        return text

    def found(self, *nodes):
        self.init(*nodes)
        self.start(*nodes)
        return self.whole(60)

    def back_up(self, place="backups"):
        """Returns the backup's name."""
        return self.must("cluster", "backup", place, nodes=list(self.nodes)).split()[1]

    def lose_all(self, *then):
        """Stops every node, empties its folder, and starts these (or the same) to wait for a restore."""
        old = tuple(self.nodes)
        self.stop()
        self.empty(*old)
        self.start(*(then or old), flags=["--for-restore"])

    def restore(self, name=None, place="backups"):
        self.lose_all()
        return self.cli(
            "cluster", "restore", place, *(["--backup", name] if name else []), nodes=list(self.nodes), limit=90
        )

    def status(self, nodes=None):
        code, text = self.cli("status", "--json", quiet=True, limit=20, nodes=nodes or list(self.nodes))
        self.complaint = "" if code == 0 else text
        return json.loads(text.splitlines()[0]) if code == 0 else None

    def holds(self, limit, test):
        """The first status that passes the test, or None."""
        end = time.time() + limit
        while time.time() < end:
            if (status := self.status()) and test(status):
                return status
            time.sleep(0.3)

    def until(self, what, limit, test):
        status = self.holds(limit, test)
        if not status:
            raise Unjudged(f"not within {limit} s: {what}. {self.brief()}")
        say(what)
        return status

    def whole(self, limit=150):
        """What docs/guide/cluster.md tells the operator to wait for."""

        def test(status):
            states = [node["state"] for node in status["nodes"]]
            return states == ["working"] * len(self.nodes) and status["storage"]["blobs_short_of_copies"] == 0

        return self.until("every node is working, and 0 blobs are short of copies", limit, test)

    def brief(self, status=None):
        status = status or self.status()
        if not status:
            return f"no status: {self.complaint[:500]}"
        nodes = " ".join(
            f"{n['id']}@{n['url'][-2:]}:{n['state']}{'*' * n['leader']}{'' if n['voter'] else '(learner)'}"
            f"/{n['blob_bytes'] // 1000}kB"
            for n in status["nodes"]
        )
        storage = {k: v for k, v in status["storage"].items() if k.startswith("blobs")}
        return f"{nodes} lag={status['lag_ms']} {storage} { {k: v for k, v in status['ledger'].items() if v} }"

    def id_of(self, n):
        return max(row["id"] for row in self.status()["nodes"] if row["url"].endswith(str(26000 + n)))

    def load(self, seconds, per_second=100, fails_one_in=0, env=None):
        """Replays requests that go from a web host to an api host: three spans each, with ids that are never reused."""
        self.loads += 1
        path, rng, number = self.dir / f"load-{self.loads}.jsonl", random.Random(self.loads), self.loads << 32
        with path.open("w") as out:
            for request in range(int(seconds * per_second)):
                at, pair = 1_800_000_000 * 10**9 + request * 10**9 // per_second, request % 6
                web, api, port, seq = (
                    f"10.0.1.{pair + 1}",
                    f"10.0.2.{pair + 1}",
                    20000 + request % 9973,
                    rng.getrandbits(32),
                )
                fails = bool(fails_one_in) and request % fails_one_in == 0
                for service, kind, start, end, local, peer, own_seq in (
                    ("web", "server", 0, 5000, f"{web}:80", f"192.0.2.7:{port}", rng.getrandbits(32)),
                    ("web", "client", 500, 4000, f"{web}:{port}", f"{api}:8080", seq),
                    ("api", "server", 700, 3800, f"{api}:8080", f"{web}:{port}", seq),
                ):
                    number += 1
                    out.write(
                        json.dumps(
                            {
                                "id": f"{number:016x}",
                                "host": f"{service}-{pair}",
                                "service": service,
                                "instance": f"{service}-{pair}",
                                "kind": kind,
                                "method": "GET /orders",
                                "start_ns": at + start * 1000 + rng.randrange(50000),
                                "end_ns": at + end * 1000 + rng.randrange(50000),
                                "local": local,
                                "peer": peer,
                                "seq": own_seq,
                                "status": 500 if fails else 200,
                                "error": fails,
                            }
                        )
                        + "\n"
                    )
        say(f"load: {seconds} s at {3 * per_second} spans a second")
        self.others.append(self.spawn("load", REQPATH, "replay", path, "--to", self.urls(), env=env))
        return self.others[-1]

    def finish(self, load, limit=150):
        try:
            load.wait(limit)
        except subprocess.TimeoutExpired:
            raise Unjudged(f"the load was not acknowledged. {self.brief()}") from None
        return self.until("nothing is pending", 60, lambda status: status["ledger"]["pending"] == 0)

    def export(self, limit=90, nodes=None):
        """Every trace's line by its id, or None if the export fails."""
        path = self.dir / "export.jsonl"
        code, text = self.cli("export", "--out", path, quiet=True, limit=limit, nodes=nodes or list(self.nodes))
        if code != 0:
            say("the export failed:", code, text[:400])
            return None
        lines = path.read_text().splitlines()
        traces = {json.loads(line)["trace_id"]: line for line in lines}
        if len(traces) != len(lines):
            say(f"the export has {len(lines) - len(traces)} trace ids twice")
        return traces

    def small_disk(self, n, mebibytes):
        self.data(n).mkdir(exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mebibytes}m,mode=700", "tmpfs", self.data(n)], check=True)

    def token(self, name="c/operator"):
        return tomllib.loads((self.dir / f"{name}.credentials").read_text())["token"]

    def ask(self, n, path, body=None, token=None, limit=15):
        """The status and the text of node n's answer. The status is 0 if there was none."""
        context = ssl.create_default_context(cafile=self.dir / "c/authority.pem")
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        connection = http.client.HTTPSConnection(f"127.0.0.{n}", 26000 + n, context=context, timeout=limit)
        headers = {"Authorization": f"Bearer {token or self.token()}", "Content-Type": "application/x-protobuf"}
        try:
            connection.request("POST" if body else "GET", path, body, headers)
            answer = connection.getresponse()
            return answer.status, answer.read().decode(errors="replace")
        except (OSError, http.client.HTTPException) as why:
            return 0, str(why)
        finally:
            connection.close()

    def send_sdk(self, n, spans=1, span_bytes=0, now_ns=None):
        """Sends one trace of so many spans over OTLP. Returns its id if the node acknowledged all of them."""
        trace, now_ns = os.urandom(16), now_ns or time.time_ns()
        times = b"\x39" + now_ns.to_bytes(8, "little") + b"\x41" + (now_ns + 10**6).to_bytes(8, "little")
        span = lambda: field(
            2,
            field(1, trace)
            + field(2, os.urandom(8))
            + field(5, b"price")
            + times
            + field(9, field(1, b"detail") + field(2, field(7, os.urandom(span_bytes)))),
        )
        resource = field(1, field(1, field(1, b"service.name") + field(2, field(1, b"pricing"))))
        body = field(1, resource + field(2, b"".join(span() for _ in range(spans))))
        status, answer = self.ask(n, "/v1/traces", body, self.token("c/agent"))
        return trace.hex() if (status, answer) == (200, "") else None

    def fill_sdk(self, total_bytes, traces=40):
        """Sends about so much, as stored, in traces of ten spans. Returns their ids."""
        nodes = [n for n in self.nodes if n in self.known]
        send = lambda turn: self.send_sdk(nodes[turn % len(nodes)], 10, max(0, total_bytes // traces // 10 - 30))
        with concurrent.futures.ThreadPoolExecutor(len(nodes)) as lanes:
            ids = list(lanes.map(send, range(traces)))
        if None in ids:
            raise Unjudged("a node refused an SDK's spans")
        say(f"{len(ids)} traces from SDKs were acknowledged:", self.sdk_counts())
        return ids

    def sdk_counts(self, n=None):
        lines = self.ask(n or next(iter(self.nodes)), "/metrics")[1].splitlines()
        pairs = (line.split() for line in lines if line.startswith("reqpath_sdk_spans_"))
        return {
            name.removeprefix("reqpath_sdk_spans_").removesuffix("_total"): int(float(value)) for name, value in pairs
        }

    def limit_memory(self, mebibytes, *nodes):
        for n in nodes:
            self.config(n).write_text(f'memory = "{mebibytes}MiB"\n' + self.config(n).read_text())

    def memory_during(self, work):
        """What `work()` returns, and the most anonymous memory that any node had meanwhile, in MiB."""

        def used(node):
            rows = Path(f"/proc/{node.pid}/status").read_text().splitlines()
            return sum(int(row.split()[1]) for row in rows if row.startswith("RssAnon")) >> 10

        with concurrent.futures.ThreadPoolExecutor(1) as lane:
            outcome, peak = lane.submit(work), 0
            while not outcome.done():
                peak = max(peak, *map(used, self.nodes.values()))
                time.sleep(0.01)
        return outcome.result(), peak
