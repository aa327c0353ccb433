"""The spans under test, and the questions that every store is asked."""

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import duckdb

SAMPLES = 100
SEARCH_LIMIT = 100


@dataclass(frozen=True)
class Sample:
    trace_id: str
    spans: int
    service: str
    traces_with_service: int


@dataclass(frozen=True)
class Spans:
    path: Path
    count: int
    first_ns: int
    last_ns: int
    samples: list[Sample]

    @staticmethod
    def read(path: Path) -> "Spans":
        """Also makes the file DuckDB's view `spans`."""
        duckdb.read_parquet(str(path)).create_view("spans")
        [(count, first_ns, last_ns)] = duckdb.execute(
            "select count(*), min(start_ns), max(start_ns) from spans"
        ).fetchall()
        samples = duckdb.execute(
            f"""select trace_id, spans, service, traces from
                (select trace_id, count(*) spans, arg_min(service, hash(span_id)) service from spans group by 1)
                join (select service, count(distinct trace_id) traces from spans group by 1) using (service)
                order by hash(trace_id) limit {SAMPLES}""",
        )
        return Spans(path, count, first_ns, last_ns, [Sample(*row) for row in samples.fetchall()])

    def report_cost(self, step: str, cpu_s: float, size_bytes: int) -> None:
        print(f"  {step:<8} {cpu_s * 1e9 / self.count:6.0f} ns of CPU and {size_bytes / self.count:.2f} bytes per span")

    def report_queries(
        self, cpu_s: Callable[[], float], look_up: Callable[[str], int], search: Callable[[str], int]
    ) -> None:
        """`look_up` gives the number of a trace's spans, and `search` the number of traces that it found."""
        checks: dict[str, Callable[[Sample], bool]] = {
            "look-up": lambda sample: look_up(sample.trace_id) == sample.spans,
            "search: service": lambda sample: search(sample.service) == min(sample.traces_with_service, SEARCH_LIMIT),
        }
        for name, is_right in checks.items():
            start_s = cpu_s()
            right = sum(map(is_right, self.samples))
            mean_ms = (cpu_s() - start_s) * 1e3 / len(self.samples)
            print(
                f"  {name:<16} mean {mean_ms:7.2f} ms of CPU, {right} of {len(self.samples)} answers of the right size"
            )
