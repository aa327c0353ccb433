"""A seeded storm of queries, exports and OTLP bodies, against a node in a control group that limits its memory.

The node may make any of them wait, or refuse it. It must live, meet no fault, and afterwards serve as before.
"""

import argparse
import gzip
import http.client
import json
import os
import re
import socket
import struct
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from random import Random
from urllib.parse import urlencode

from harness.sandbox import Process, enter, make_folder, run, wait_for

REQPATH = Path(os.environ["REQPATH"])
HOST, PORT = "127.0.0.1", 7700
CONFIG = f"""data = "data"
url = "http://{HOST}:{PORT}"
listen = "{HOST}:{PORT}"
peer_address = "{HOST}:7750"
peer_listen = "{HOST}:7750"
founders = ["{HOST}:7750"]
"""
PROTOBUF = {"Content-Type": "application/x-protobuf", "Content-Encoding": "gzip"}
JSON = PROTOBUF | {"Content-Type": "application/json"}
# Zero stands for a caller that left.
STATUSES = {0, 200, 400, 404, 413, 503}
GROUPINGS = ["name", "resource.service.name", "duration", "span:id", "trace:id", "span.network.peer.port"]
FUNCTIONS = ["rate()", "histogram_over_time(duration)", "quantile_over_time(duration, 0.5, 0.9, 0.99)"]
FILTERS = ["{}", "{ kind = server }", "{ duration > 1ms }", "{} >> { kind = client }"]
PAGES = ["overview", "map", "labels", "releases", "status", "instances", "services/gateway", "query/fields"]

Request = tuple[str, bytes | None, dict[str, str]]


def ask(
    path: str, body: bytes | None = None, headers: dict[str, str] | None = None, patience_s: float = 60
) -> tuple[int, bytes]:
    with closing(http.client.HTTPConnection(HOST, PORT, timeout=patience_s)) as connection:
        try:
            connection.request("POST" if body else "GET", path, body, headers or {})
            answer = connection.getresponse()
            return answer.status, answer.read()
        except (OSError, http.client.HTTPException):
            return 0, b""


def varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + varint(value >> 7)


def field(number: int, data: bytes) -> bytes:
    return varint(number << 3 | 2) + varint(len(data)) + data


def attribute(key: str, value: str) -> bytes:
    return field(1, key.encode()) + field(2, field(1, value.encode()))


def batch(random: Random, trace_ids: list[bytes], span_fields: bytes, resource_bytes: int = 500) -> bytes:
    """One span for each id."""
    times = struct.pack("<BQBQ", 0x39, time.time_ns(), 0x41, time.time_ns())
    spans = (field(1, it) + field(2, random.randbytes(8)) + field(5, b"work") + times + span_fields for it in trace_ids)
    resource = field(1, attribute("service.name", "jobs")) + field(1, attribute("command", "x" * resource_bytes))
    return field(1, field(1, resource) + field(2, b"".join(field(2, span) for span in spans)))


class Storm:
    def __init__(self, seed: int) -> None:
        random = Random(seed)
        self.sdk_ids = large, dense, wide = [random.randbytes(16) for _ in range(3)]
        usual = b"".join(field(9, attribute(f"attribute.{number}", "a value of usual length")) for number in range(7))
        self.usual = gzip.compress(batch(random, [random.randbytes(16) for _ in range(512)], usual))
        # They are stored once, to be read. Each empty event or attribute is 2 bytes here, and 50 or more when decoded.
        self.stored = [
            gzip.compress(batch(random, [large] * 20_000, usual)),
            gzip.compress(batch(random, [dense] * 50, field(11, b"") * 100_000)),
            gzip.compress(batch(random, [wide] * 10_000, b"", resource_bytes=100_000)),
        ]
        protobuf = [
            batch(random, [random.randbytes(16) for _ in range(4_096)] * 2, usual),
            batch(random, [random.randbytes(16) for _ in range(40_000)], usual, resource_bytes=100),
            batch(random, [random.randbytes(16) for _ in range(1_000)], b"", resource_bytes=60_000),
            batch(random, [random.randbytes(16) for _ in range(20)], field(13, b"") * 120_000),
            field(1, b"") * (8 << 20),
            field(1, field(2, field(2, b"") * (7 << 20))),
            bytes(17 << 20),
        ]
        empty_spans = b'{"resourceSpans":[{"scopeSpans":[{"spans":[' + b"{}," * 1_390_000 + b"{}]}]}]}"
        self.posts: list[Request] = [("/v1/traces", gzip.compress(it, 1), PROTOBUF) for it in protobuf]
        self.posts += [("/v1/traces", gzip.compress(empty_spans), JSON), ("/v1/traces", self.usual, PROTOBUF)]
        self.posts += [("/v1/traces", protobuf[1], {"Content-Type": PROTOBUF["Content-Type"]})]
        self.trace_ids = [it["id"] for it in json.loads(ask("/api/v1/traces?limit=200")[1])["traces"]]

    def question(self, random: Random) -> str:
        spans, limit = random.choice(FILTERS), random.choice([20, 500, 2_000])
        by = ", ".join(random.sample(GROUPINGS, random.randint(1, 2)))
        rank = random.choice(["", "", " | topk(5)", " | topk(1000000)", " | bottomk(1000)"])
        metric = {"q": f"{spans} | {random.choice(FUNCTIONS)} by ({by}){rank}", "step": random.choice(["1s", "1m"])}
        some_id = random.choice([random.choice(self.trace_ids), random.choice(self.sdk_ids).hex()])
        questions: list[tuple[str, Mapping[str, object]]] = [
            ("/api/v1/query", metric | {"limit": 5 * limit, "since": "15m"}),
            ("/tempo/api/metrics/query_range", metric | {"since": "15m"}),
            ("/api/v1/query", {"q": f"{spans} | compare({{ status = error }})"}),
            ("/api/v1/query", {"q": f"{spans} | by(name)", "limit": limit, "spans": 100}),
            ("/tempo/api/search", {"q": f"{spans} | select({by})", "limit": limit, "spss": 0}),
            ("/api/v1/export", {"limit": 100 * limit}),
            ("/api/v1/export", {"limit": 100 * limit, "service": "gateway"}),
            ("/api/traces", {"service": "gateway", "limit": limit}),
            ("/api/v3/traces", {"query.service_name": "gateway", "query.search_depth": limit}),
            (f"/tempo/api/v2/traces/{some_id}", {}),
            (f"/api/v1/traces/{some_id}/tree", {}),
            (f"/api/v1/{random.choice(PAGES)}", {}),
        ]
        path, parameters = random.choice(questions)
        return f"{path}?{urlencode(parameters)}"

    def call(self, seed: str, is_over: Callable[[], bool]) -> Counter[tuple[str, int]]:
        """One caller's requests. It waits for an answer, or gives it up at once, or takes none of it."""
        random, answers = Random(seed), Counter[tuple[str, int]]()
        while not is_over():
            path, body, headers = (
                random.choice(self.posts) if random.random() < 0.3 else (self.question(random), None, {})
            )
            if not body and random.random() < 0.1:
                with suppress(OSError), socket.create_connection((HOST, PORT)) as line:
                    line.sendall(f"GET {path} HTTP/1.1\r\nHost: {HOST}\r\n\r\n".encode())
                    time.sleep(3)
                continue
            status = ask(path, body, headers, random.choice([0.05, 0.5, 20, 20]))[0]
            answers[re.sub(r"\?.*|\w{32}", "", path), status] += 1
        return answers


@contextmanager
def control_group(mib: int) -> Iterator[Path]:
    """One below this process's own, in either version. Without it only the node's own setting limits it."""
    rows = [line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines()]
    older = next((path for _, names, path in rows if "memory" in names.split(",")), None)
    group = Path(f"/sys/fs/cgroup/memory{older}" if older else f"/sys/fs/cgroup{rows[-1][2]}") / os.urandom(8).hex()
    try:
        group.mkdir()
        (group / ("memory.limit_in_bytes" if older else "memory.max")).write_text(str(mib << 20))
        members = group / "cgroup.procs"
    except OSError as cause:
        print(f"no control group can limit memory here, so it is only watched: {cause}")
        members = Path(os.devnull)
    try:
        yield members
    finally:
        with suppress(OSError):
            group.rmdir()


def load(workload: Path) -> None:
    """About 300,000 spans, at a rate that fits in half of a small node."""
    whole = run(REQPATH, "sim", "marrowgate", "--print")
    workload.write_text(re.sub(r"users_per_s = ([\d.]+)", lambda it: f"users_per_s = {float(it[1]) / 4}", whole))
    run(REQPATH, "sim", workload, "--scale", 0.02, "--seconds", 20, "--labels", "--to", f"http://{HOST}:{PORT}")


def reserved_bytes() -> float:
    values = re.findall(r"(?m)^reqpath_\w+_reserved_bytes (\S+)$", ask("/metrics")[1].decode())
    return sum(map(float, values))


def is_settled() -> bool:
    status, body = ask("/api/v1/status")
    return status == 200 and json.loads(body)["ledger"]["pending"] == 0


def weather(node: Process, options: argparse.Namespace) -> None:
    peak_mib = 0

    def watch() -> None:
        nonlocal peak_mib
        while node.child.poll() is None:
            with suppress(OSError):
                _, resident, shared, *_ = map(int, Path(f"/proc/{node.child.pid}/statm").read_text().split())
                peak_mib = max(peak_mib, (resident - shared) * os.sysconf("SC_PAGE_SIZE") >> 20)
            time.sleep(0.02)

    threading.Thread(target=watch, daemon=True).start()
    load(node.log.with_name("workload.toml"))
    wait_for("the traces", is_settled)
    storm = Storm(options.seed)
    print("SDKs' traces:", [ask("/v1/traces", body, PROTOBUF)[0] for body in storm.stored], f"at {peak_mib} MiB")
    end = time.monotonic() + options.seconds

    def call(number: int) -> Counter[tuple[str, int]]:
        return storm.call(f"{options.seed} {number}", lambda: time.monotonic() > end or node.child.poll() is not None)

    with ThreadPoolExecutor(options.callers) as callers:
        answers = sum(callers.map(call, range(options.callers)), Counter())
    for path in sorted({path for path, _ in answers}):
        print(path, {status: count for (own, status), count in sorted(answers.items()) if own == path})
    print(f"the node took up to {peak_mib} MiB of {options.mib}")
    if node.child.poll() is not None or peak_mib > options.mib:
        sys.exit(f"the node passed its limit or ended; its status is {node.child.poll()}")
    if odd := [it for it in answers if it[1] not in STATUSES]:
        sys.exit(f"there were other answers than waits and refusals: {odd}")
    wait_for("all reservations to end", lambda: reserved_bytes() == 0)
    usual = [
        "/api/v1/overview",
        "/api/v1/export",
        "/api/traces?service=gateway&limit=500",
        f"/api/v1/traces/{storm.trace_ids[0]}/tree",
        "/api/v1/query?" + urlencode({"q": "{} | quantile_over_time(duration, 0.99) by (name)"}),
    ]
    statuses = {path: ask(path)[0] for path in usual} | {"OTLP": ask("/v1/traces", storm.usual, PROTOBUF)[0]}
    if set(statuses.values()) != {200}:
        sys.exit(f"usual requests are not served after the storm: {statuses}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, usual in {"seed": 1, "mib": 512, "callers": 48, "seconds": 20}.items():
        parser.add_argument(f"--{name}", type=int, default=usual)
    options = parser.parse_args()
    enter(own_loopback=True)
    config = make_folder() / "node.toml"
    config.write_text(CONFIG + f'memory = "{options.mib} MiB"\n')
    with control_group(options.mib) as members:
        command = ("sh", "-c", f'echo $$ >{members} && exec "$@"', "sh", REQPATH, "node", "--config", config)
        node = Process(config.with_suffix(".log"), *command).wait_until(lambda: ask("/ready")[0] == 200)
        try:
            weather(node, options)
        finally:
            node.child.kill()
            node.child.wait()


main()
