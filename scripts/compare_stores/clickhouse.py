"""ClickHouse with a schema tuned for these spans: binary ids, relative times, and a codec for each column."""

import time
from pathlib import Path

from chdb import session
from common import SEARCH_LIMIT, Spans

INSERT_SPANS = 232_000
LAYOUTS = {
    "by trace": ("trace_id, row_in_trace", ""),
    "by service": ("service, method, start_ns", ", INDEX by_id trace_id TYPE bloom_filter(0.001) GRANULARITY 1"),
}
ZSTD = "CODEC(ZSTD(1))"
BIT_PLANES = "CODEC(T64, ZSTD(1))"
DELTA = "CODEC(Delta, ZSTD(1))"
NAME = f"LowCardinality(String) {ZSTD}"


def number(hex_text: str) -> str:
    return f"reinterpretAsUInt64(reverse(unhex({hex_text})))"


# The parent is its place in the trace, which is far smaller than its id.
COLUMNS = {
    "trace_id": (f"FixedString(16) {ZSTD}", "unhex(trace_id)"),
    "row_in_trace": (f"UInt32 {ZSTD}", "row_number() OVER in_trace"),
    "parent": (f"UInt32 {ZSTD}", "indexOf(groupArray(span_id) OVER in_trace, parent_id)"),
    "span_id": (f"UInt64 {ZSTD}", number("span_id")),
    "caused_by": (f"UInt64 {ZSTD}", number("caused_by")),
    "doubt": (f"UInt16 {ZSTD}", "round(1000 * (1 - confidence))"),
    "runner_up_ids": (f"Array(UInt64) {ZSTD}", f"arrayMap(id -> {number('id')}, runner_up_ids)"),
    "runner_up_confidences": (f"Array(UInt16) {ZSTD}", "arrayMap(p -> round(1000 * p), runner_up_confidences)"),
    "start_ns": (f"Int64 {DELTA}", "start_ns"),
    "duration_ns": (f"Int64 {BIT_PLANES}", "end_ns - start_ns"),
    "shift_ns": (f"Int64 {ZSTD}", "start_ns - raw_start_ns"),
    "stretch_ns": (f"Int64 {ZSTD}", "(end_ns - raw_end_ns) - (start_ns - raw_start_ns)"),
    "sealed_ns": (f"Int64 {ZSTD}", "sealed_ns"),
    "reasons": (f"Array(LowCardinality(String)) {ZSTD}", "reasons"),
    **{name: (NAME, name) for name in ["host", "service", "instance", "kind", "method", "first_failure_reason"]},
    **{name: (f"IPv6 {ZSTD}", f"toIPv6({name})") for name in ["local_address", "peer_address"]},
    **{name: (f"UInt16 {ZSTD}", name) for name in ["local_port", "peer_port", "status"]},
    **{name: (f"UInt32 {ZSTD}", name) for name in ["seq", "req_bytes", "resp_bytes", "thread", "end_thread"]},
    **{name: (f"Bool {ZSTD}", name) for name in ["error", "opaque", "unobserved_beyond", "failed"]},
}

STEP = "intDiv(start_ns, 15000000000)"
P99 = "quantile(0.99)(duration_ns)"
# As measure_store asks them in TraceQL. Each row begins with the number of traces or spans that it stands for.
QUESTIONS = {
    "slow errors of a service": """SELECT 1, hex(trace_id) FROM spans WHERE service = '{service}' AND error
        AND duration_ns > 1e6 GROUP BY trace_id ORDER BY min(start_ns) DESC LIMIT 100""",
    "a rare status": "SELECT 1 FROM spans WHERE status = 418 GROUP BY trace_id ORDER BY min(start_ns) DESC LIMIT 100",
    "p99 by entry point": f"SELECT count(), {P99} FROM spans WHERE parent = 0 GROUP BY service, method, {STEP}",
    "p99 by route": f"SELECT count(), {P99} FROM spans WHERE kind = 'server' GROUP BY service, method, {STEP}",
    "p99 of a service's routes": f"""SELECT count(), {P99} FROM spans WHERE service = '{{service}}' AND kind = 'server'
        GROUP BY method, {STEP}""",
    "slow calls of a service": f"""SELECT count() FROM spans WHERE duration_ns > 1e7 AND (trace_id, parent) IN
        (SELECT trace_id, row_in_trace FROM spans WHERE service = '{{service}}' AND duration_ns > 2e7)
        GROUP BY method, {STEP}""",
}


def measure(spans: Spans, layout: str, folder: Path) -> None:
    database = session.Session(str(folder))

    def run(sql: str) -> list[str]:
        return str(database.query(sql, "TSV") or "").splitlines()

    def report(step: str, statements: list[str]) -> None:
        start_s = time.process_time()
        for statement in statements:
            run(statement)
        cpu_s = time.process_time() - start_s
        [size] = run("SELECT sum(bytes_on_disk) FROM system.parts WHERE active AND table = 'spans'")
        spans.report_cost(step, cpu_s, int(size))

    print(f"ClickHouse {run('SELECT version()')[0]}, ordered {layout}")
    order, index = LAYOUTS[layout]
    columns = ", ".join(f"{name} {kind}" for name, (kind, _) in COLUMNS.items())
    run("SET max_threads = 1, use_query_condition_cache = 0")
    run(f"CREATE TABLE spans ({columns}{index}) ENGINE = MergeTree ORDER BY ({order})")
    run("SYSTEM STOP MERGES spans")
    # Parsing is left out of the cost: the blocks wait in memory, already in the table's types.
    run(f"CREATE TABLE staged ({columns}) ENGINE = Memory")
    run(f"""INSERT INTO staged SELECT {", ".join(value for _, value in COLUMNS.values())}
        FROM (SELECT *, rowNumberInAllBlocks() AS line FROM file('{spans.path.resolve()}'))
        WINDOW in_trace AS (PARTITION BY trace_id ORDER BY line)""")
    blocks = f"min_insert_block_size_rows = {INSERT_SPANS}, min_insert_block_size_bytes = 0"
    report("insert", [f"INSERT INTO spans SELECT * FROM staged SETTINGS {blocks}"])
    report("merge", ["SYSTEM START MERGES spans", "OPTIMIZE TABLE spans FINAL"])
    run("DROP TABLE staged")
    search = """SELECT hex(trace_id), service, method, start_ns, duration_ns, failed FROM spans WHERE parent = 0
        AND trace_id IN (SELECT trace_id FROM spans WHERE service = '{}') ORDER BY start_ns DESC LIMIT {}"""
    spans.report_queries(
        time.process_time,
        lambda trace_id: len(run(f"SELECT * EXCEPT trace_id FROM spans WHERE trace_id = unhex('{trace_id}')")),
        lambda service: len(run(search.format(service, SEARCH_LIMIT))),
    )
    [service] = run("SELECT service FROM spans GROUP BY service ORDER BY count() DESC, service LIMIT 1 OFFSET 9")
    for name, sql in QUESTIONS.items():
        times_ms = []
        for _ in range(5):
            start_s = time.process_time()
            rows = run(sql.format(service=service))
            times_ms.append((time.process_time() - start_s) * 1e3)
        found = sum(int(row.split("\t")[0]) for row in rows)
        print(f"  {name:<26} median {sorted(times_ms)[2]:7.2f} ms of CPU, {found} found")
    database.close()
