"""Jaeger with its Badger store, fed Thrift batches over HTTP. It listens on loopback alone."""

import json
import os
import struct
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Self
from urllib.parse import urlencode
from urllib.request import Request, urlopen

import duckdb
from common import SEARCH_LIMIT, Spans

BATCH_SPANS = 1_000
QUEUE_SPANS = 100_000
TAGS = ["confidence", "local_address", "local_port", "peer_address", "peer_port", "seq", "status", "req_bytes"]
TAGS += ["resp_bytes", "thread", "end_thread", "raw_start_ns", "raw_end_ns"]
LISTENERS = ["admin.http.", "collector.http-server.", "query.http-server.", "collector.grpc-server."]
LISTENERS += ["query.grpc-server.", "http-server."]
LISTENERS += [f"processor.{name}.server-" for name in ["jaeger-binary", "jaeger-compact", "zipkin-compact"]]
I32, I64, STRING, STRUCT, LIST = 8, 10, 11, 12, 15


def field(number: int, value: int | str | list[bytes], kind: int = I64) -> bytes:
    if isinstance(value, str):
        return struct.pack(">bhi", STRING, number, len(value.encode())) + value.encode()
    if isinstance(value, list):
        return struct.pack(">bhbi", LIST, number, STRUCT, len(value)) + b"".join(value)
    return struct.pack(">bhQ" if kind == I64 else ">bhI", kind, number, value)


def tag(key: str, value: object) -> bytes:
    if isinstance(value, int):
        return field(1, key) + field(2, 3, I32) + field(6, value) + b"\0"
    return field(1, key) + field(2, 0, I32) + field(3, str(value)) + b"\0"


def span(row: dict[str, Any]) -> bytes:
    ids = [row["trace_id"][16:], row["trace_id"][:16], row["span_id"], row["parent_id"] or "0"]
    tags = [tag(key, row[key]) for key in TAGS if row[key] is not None] + [tag("span.kind", row["kind"])]
    tags += [tag("error", "true")] if row["error"] else []
    duration_ns = (row["end_ns"] or row["start_ns"]) - row["start_ns"]
    head = b"".join(field(number, int(text, 16)) for number, text in enumerate(ids, 1))
    times = field(8, row["start_ns"] // 1000) + field(9, duration_ns // 1000)
    return head + field(5, row["method"]) + field(7, 1, I32) + times + field(10, tags) + b"\0"


def batches() -> Iterator[tuple[int, bytes]]:
    rows = duckdb.execute(
        f"""select service, host, instance, list(spans) from spans join (select span_id,
            row_number() over (partition by instance order by start_ns) // {BATCH_SPANS} batch from spans)
            using (span_id) group by service, host, instance, batch order by batch""",
    )
    while batch := rows.fetchone():
        service, host, instance, members = batch
        process = field(1, service) + field(2, [tag("host", host), tag("instance", instance)]) + b"\0"
        yield len(members), struct.pack(">bh", STRUCT, 1) + process + field(2, list(map(span, members))) + b"\0"


class Server:
    def __init__(self, program: Path, port: int, folder: Path) -> None:
        flags = [f"--{name}host-port=127.0.0.1:{port + place}" for place, name in enumerate(LISTENERS)]
        flags += ["--badger.ephemeral=false", f"--badger.directory-key={folder}", f"--badger.directory-value={folder}"]
        flags += [f"--collector.queue-size={2 * QUEUE_SPANS}", "--log-level=error"]
        settings = {"SPAN_STORAGE_TYPE": "badger", "JAEGER_DISABLED": "true", "GOMAXPROCS": "4"}
        self.process = subprocess.Popen([program, *flags], env=os.environ | settings, stderr=subprocess.DEVNULL)
        self.admin, self.collector, self.query = (f"http://127.0.0.1:{port + place}" for place in range(3))

    def __enter__(self) -> Self:
        while self.process.poll() is None:
            try:
                urlopen(self.admin).close()
                return self
            except OSError:
                time.sleep(0.2)
        raise SystemExit("Jaeger did not start. Are its ports free?")

    def __exit__(self, *_: object) -> None:
        self.process.terminate()
        self.process.wait()

    def cpu_s(self) -> float:
        user, system = Path(f"/proc/{self.process.pid}/stat").read_text().rsplit(")")[-1].split()[11:13]
        return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")

    def wait_until_saved(self, spans: int) -> None:
        def saved() -> float:
            lines = urlopen(f"{self.admin}/metrics").read().decode().splitlines()
            return sum(float(line.split()[-1]) for line in lines if line.startswith("jaeger_save_latency_count"))

        while saved() < spans:
            time.sleep(0.5)

    def traces(self, path: str) -> Any:
        return json.load(urlopen(f"{self.query}/api/traces{path}"))["data"]


def measure(spans: Spans, program: Path, port: int, folder: Path) -> None:
    print("Jaeger with Badger")
    with Server(program, port, folder) as server:
        start_s, sent, waited_at = server.cpu_s(), 0, 0
        for count, body in batches():
            urlopen(Request(f"{server.collector}/api/traces", body, {"Content-Type": "application/x-thrift"})).close()
            sent += count
            # A full queue would drop spans.
            if sent - waited_at > QUEUE_SPANS:
                server.wait_until_saved(waited_at := sent)
        server.wait_until_saved(sent)
        cpu_s = server.cpu_s() - start_s
    spans.report_cost("ingest", cpu_s, sum(file.stat().st_blocks * 512 for file in folder.iterdir()))
    period = {"start": spans.first_ns // 1000 - 1, "end": spans.last_ns // 1000 + 1, "limit": SEARCH_LIMIT}
    with Server(program, port, folder) as server:
        spans.report_queries(
            server.cpu_s,
            lambda trace_id: len(server.traces(f"/{trace_id}")[0]["spans"]),
            lambda service: len(server.traces("?" + urlencode({"service": service} | period))),
        )
