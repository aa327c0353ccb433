"""Sends a simulated shop's traces over both transports, and compares what arrives with the trace file."""

import json
import os
import re
import subprocess
import tempfile
import unittest
import urllib.request
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from google.protobuf import json_format
from opentelemetry.proto.common.v1.common_pb2 import KeyValue
from opentelemetry.proto.trace.v1.trace_pb2 import Span, Status, TracesData

from collectors import Inbox, grpc_collector, http_collector

PROGRAM = os.environ.get("REQPATH", str(Path(__file__).resolve().parents[4] / "target/release/reqpath"))
COLLECTORS = (http_collector, grpc_collector)
Row = tuple[object, ...]


def run(*args: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([PROGRAM, *map(str, args)], capture_output=True, text=True, check=False)


def expected(traces: Iterable[dict[str, Any]]) -> list[Row]:
    return sorted(
        (
            (trace["trace_id"], span["id"], span["parent"] or ""),
            (span["service"], "{host}/{instance}".format(**span), span["host"], span["method"], span["kind"]),
            (span["start_ns"], span["end_ns"] or span["start_ns"], span["error"] is True),
            ("confidence" in span, span["id"] == trace["first_failure"]),
        )
        for trace in traces
        for span in trace["spans"]
    )


def as_row(resource: list[KeyValue], span: Span) -> Row:
    names = {pair.key: pair.value.string_value for pair in resource}
    keys = {pair.key for pair in span.attributes}
    kind = {Span.SPAN_KIND_SERVER: "server", Span.SPAN_KIND_CLIENT: "client"}[span.kind]
    return (
        (span.trace_id.hex(), span.span_id.hex(), span.parent_span_id.hex()),
        (names["service.name"], names["service.instance.id"], names["host.name"], span.name, kind),
        (span.start_time_unix_nano, span.end_time_unix_nano, span.status.code == Status.STATUS_CODE_ERROR),
        ("reqpath.confidence_percent" in keys, "reqpath.first_failure" in keys),
    )


def arrived(inbox: Inbox) -> list[Row]:
    return sorted(as_row(resource, span) for resource, span in inbox.spans)


class ExportTest(unittest.TestCase):
    folder: Path
    url: str
    traces: list[dict[str, Any]]

    @classmethod
    def setUpClass(cls) -> None:
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        traces = cls.folder / "traces.jsonl"
        run("sim", "shop", "--seed", 5, "--seconds", 50, "--out", cls.folder).check_returncode()
        run("reconstruct", cls.folder / "spans.jsonl", "--out", traces).check_returncode()
        cls.traces = [json.loads(line) for line in traces.read_text().splitlines()]
        command = [PROGRAM, "view", str(traces), "--port", "0"]
        viewer = cls.enterClassContext(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        cls.addClassCleanup(viewer.terminate)
        assert viewer.stdout
        cls.url = re.findall(r"http://[\d.:]+", viewer.stdout.readline())[0]

    def export(self, *options: object) -> subprocess.CompletedProcess[str]:
        return run("export", "--from", self.url, *options)

    def test_every_span_arrives_once_though_the_collector_is_busy_at_times(self) -> None:
        for collector in COLLECTORS:
            inbox = Inbox({0: "busy", 1: "busy", 9: "busy"})
            with self.subTest(collector.__name__), collector(inbox) as target:
                self.export(*target, "--otlp-headers", "authorization=Bearer%20word").check_returncode()
                self.assertEqual(arrived(inbox), expected(self.traces))
                self.assertEqual(inbox.credentials, {"Bearer word"})

    def test_rejected_spans_are_counted_and_never_sent_again(self) -> None:
        for collector in COLLECTORS:
            inbox, state = Inbox({2: "reject", 5: "reject_three"}), self.folder / f"rejected-{collector.__name__}"
            with self.subTest(collector.__name__), collector(inbox) as target:
                result = self.export(*target, "--state", state)
                self.assertEqual((result.returncode, inbox.rejected_spans), (1, 2003))
                self.assertIn("rejected 2003", result.stderr)
                counts = json.loads(state.read_text())
                self.assertEqual((counts["accepted_spans"], counts["rejected_spans"]), (len(inbox.spans), 2003))
                self.assertEqual(len(inbox.spans) + 2003, len(expected(self.traces)))

    def test_a_refused_credential_loses_nothing_and_the_next_run_resumes(self) -> None:
        for collector in COLLECTORS:
            # The first page takes 26 requests.
            first, second = Inbox(dict.fromkeys(range(27), "accept"), usual="unauthorised"), Inbox()
            state = self.folder / f"resumed-{collector.__name__}"
            with self.subTest(collector.__name__):
                with collector(first) as target:
                    self.assertIn("cannot be used", self.export(*target, "--state", state).stderr)
                with collector(second) as target:
                    for _ in range(2):
                        self.export(*target, "--state", state).check_returncode()
                everything = expected(self.traces)
                self.assertEqual(set(arrived(first) + arrived(second)), set(everything))
                self.assertEqual(json.loads(state.read_text())["accepted_spans"], len(everything))
                self.assertLess(len(second.spans), len(everything) - 50_000)

    def test_a_base_address_with_a_path_gets_advice(self) -> None:
        with http_collector(Inbox()) as (option, address):
            result = self.export(option, f"{address}/otlp")
        self.assertEqual(result.returncode, 1)
        self.assertIn("add /v1/traces", result.stderr)

    def test_a_sample_keeps_whole_traces_and_all_that_failed(self) -> None:
        inbox = Inbox()
        with http_collector(inbox) as target:
            self.export(*target, "--entry-service", "gateway", "--sample", 0.1).check_returncode()
        ids = {span.trace_id.hex() for _, span in inbox.spans}
        entered = [trace for trace in self.traces if trace["spans"][0]["service"] == "gateway"]
        self.assertEqual(arrived(inbox), expected(t for t in entered if t["trace_id"] in ids or t["first_failure"]))
        kept = [trace["trace_id"] in ids for trace in entered if not trace["first_failure"]]
        self.assertAlmostEqual(sum(kept) / len(kept), 0.1, delta=0.03)

    def test_jaegers_v3_answer_has_only_official_fields(self) -> None:
        trace = next(trace for trace in self.traces if trace["first_failure"])
        with urllib.request.urlopen(f"{self.url}/api/v3/traces/{trace['trace_id']}") as answer:
            data = json_format.ParseDict(json.load(answer)["result"], TracesData())
        self.assertEqual(
            sum(len(resource.scope_spans[0].spans) for resource in data.resource_spans), len(trace["spans"])
        )
