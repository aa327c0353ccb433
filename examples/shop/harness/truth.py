"""Who really called whom, found without reqpath.

Each call carries a new random mark, and its caller logs `call PARENT MARK`, so nothing on the wire ties the two. Marks
are found in a recording of the packets or, under TLS, in the server's line `seen PROTOCOL CLIENT TIME MARK`. A refused
connection has its caller's line `refused CLIENT TIME MARK`. Queries carry no mark: their caller logs
`held PARENT CLIENT FROM UNTIL`, and pgbouncer passes them on byte for byte.
"""

import re
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .packets import Ends, Stream, read_streams
from .records import Span, ends, port_of, service_at, service_of

MARK = re.compile(rb"mk[0-9a-f]{32}")
GRPC_PORT, TLS_PORTS, SQL_PORTS = 50051, {443, 8443}, {5432, 6432}
PLAIN_PORTS = {80, 8080, 3000, 6379, GRPC_PORT, *SQL_PORTS}
HTTP2_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
# The tags of calls that are not scored as links.
UNMARKED, BACKGROUND, HIDDEN_PARENT = "unmarked", "background", "hidden-parent"
Row = dict[str, Any]


def grpc_messages(data: bytearray) -> dict[int, bytes]:
    """By the offset of each call's HEADERS frame, as its message may come after other calls' frames."""
    offset, starts, messages = len(HTTP2_PREFACE), {}, {}
    while offset + 9 <= len(data):
        end, kind = offset + 9 + int.from_bytes(data[offset : offset + 3]), data[offset + 3]
        stream = int.from_bytes(data[offset + 5 : offset + 9])
        if kind == 1:
            starts[stream] = offset
        elif kind == 0 and stream in starts:
            messages[starts.pop(stream)] = bytes(data[offset + 9 : end])
        offset = end
    return messages


def logged(folder: Path) -> Iterator[list[str]]:
    for log in folder.glob("*.log"):
        yield from (line.split() for line in log.read_text(errors="replace").splitlines())


def last_begun(spans: list[Span], time_ns: int) -> Span | None:
    place = bisect_right(spans, time_ns, key=lambda span: span["start_ns"])
    return spans[place - 1] if place else None


class Evidence:
    """What a run left in its folder."""

    def __init__(self, folder: Path, hosts: dict[str, str]) -> None:
        self.hosts = hosts | {"127.0.0.1": "search"}
        self.streams = read_streams(sorted(folder.glob("*.pcap")))
        self.grpc = {
            (key, stream.first_seq): grpc_messages(stream.data)
            for key, streams in self.streams.items()
            if port_of(key[1]) == GRPC_PORT
            for stream in streams
        }
        self.parents: dict[str, str] = {}
        self.seen: list[tuple[str, int, str]] = []
        self.refused: list[tuple[str, int, str]] = []
        self.held: list[tuple[str, str, int, int]] = []
        for words in logged(folder):
            match words:
                case ["call", parent, mark]:
                    self.parents[mark] = parent
                case ["seen", "HTTP/1.1", client, time_ns, mark]:
                    self.seen.append((client, int(time_ns), mark))
                case ["refused", client, time_ns, mark]:
                    self.refused.append((client, int(time_ns), mark))
                case ["held", parent, client, from_ns, until_ns]:
                    self.held.append((parent, client, int(from_ns), int(until_ns)))

    def request(self, span: Span) -> bytes:
        """Empty under TLS."""
        key = ends(span)
        for stream in self.streams.get(key, []):
            offset = stream.offset(span["seq"])
            if offset < len(stream.data):
                if port_of(key[1]) == GRPC_PORT:
                    return self.grpc[key, stream.first_seq].get(offset, b"")
                return bytes(stream.data[offset : offset + span.get("req_bytes", 0)])
        return b""

    def replies(self, span: Span) -> bytes:
        """All that came back on its connection while it was open."""
        streams = self.streams.get(ends(span)[::-1], [])
        return b"".join(stream.between(span["start_ns"], (span["end_ns"] or 0) + 50_000) for stream in streams)

    def client_streams(self) -> Iterator[tuple[Ends, Stream]]:
        for key, streams in self.streams.items():
            if port_of(key[1]) in PLAIN_PORTS:
                yield from ((key, stream) for stream in streams)

    def host_at(self, endpoint: str) -> str:
        return self.hosts[endpoint.rpartition(":")[0]]


class Truth:
    """The true parents of one set of spans."""

    def __init__(self, evidence: Evidence, spans: list[Span]) -> None:
        self.evidence, self.spans = evidence, sorted(spans, key=lambda span: span["start_ns"])
        self.by_client: dict[tuple[str, str], list[Span]] = defaultdict(list)
        for span in self.spans:
            if span["method"] != "connect":
                self.by_client[span["kind"], ends(span)[0]].append(span)
            elif span["kind"] == "client":
                self.by_client["connect", ends(span)[0]].append(span)
        self.marks = self.find_marks()
        served = (span for span in self.spans if span["kind"] == "server" and span["id"] in self.marks)
        self.requests = {(span["host"], self.marks[span["id"]]): span["id"] for span in served}
        self.parent_marks = {id: evidence.parents.get(mark) for id, mark in self.marks.items()}
        self.queries_missed = list(self.find_queries())
        self.passed_on = self.find_passed_on()

    def find_marks(self) -> dict[str, str]:
        found = ((span["id"], MARK.search(self.evidence.request(span))) for span in self.spans)
        marks = {id: mark[0].decode() for id, mark in found if mark}
        for client, time_ns, mark in sorted(self.evidence.seen):
            for kind in ("client", "server"):
                span = last_begun(self.by_client[kind, client], time_ns)
                if span and port_of(ends(span)[1]) in TLS_PORTS:
                    # Where an agent has run two turns together, the second has no span.
                    marks.setdefault(span["id"], mark)
        for client, time_ns, mark in self.evidence.refused:
            if span := last_begun(self.by_client["connect", client], time_ns):
                marks[span["id"]] = mark
        return marks

    def find_queries(self) -> Iterator[tuple[str, int]]:
        """Notes the parents of queries, and gives the caller and time of those that have no span."""
        for parent, client, from_ns, until_ns in self.evidence.held:
            spans = self.by_client["client", client]
            first, last = (bisect_right(spans, ns, key=lambda span: span["start_ns"]) for ns in (from_ns, until_ns))
            self.parent_marks |= {span["id"]: parent for span in spans[first:last]}
            if first == last:
                yield client, from_ns

    def find_passed_on(self) -> dict[str, str]:
        """pgbouncer's calls, where just one open request has the same bytes."""
        alike: dict[bytes, list[Span]] = defaultdict(list)
        parents = {}
        for span in self.spans:
            if span["host"] == "pgbouncer" and (request := self.evidence.request(span)):
                alike[request] = [other for other in alike[request] if (other["end_ns"] or 2**63) > span["start_ns"]]
                if span["kind"] == "server":
                    alike[request].append(span)
                elif len(alike[request]) == 1:
                    parents[span["id"]] = alike[request][0]["id"]
        return parents

    def rows(self) -> list[Row]:
        """The lines of a truth file. A call's first tag is its service."""
        calls = {(ends(span), span["seq"]): span["id"] for span in self.spans if span["kind"] == "client"}
        return [
            self.call_row(span)
            if span["kind"] == "client"
            else {"id": span["id"], "parent": calls.get((ends(span), span["seq"]))}
            for span in self.spans
        ]

    def call_row(self, span: Span) -> Row:
        parent_mark = self.parent_marks.get(span["id"])
        parent = self.requests.get((span["host"], parent_mark)) if parent_mark else self.passed_on.get(span["id"])
        tags = [service_of(span)]
        if not parent:
            is_probe = self.evidence.request(span).startswith(b"GET /healthz")
            tags.append(HIDDEN_PARENT if parent_mark else BACKGROUND if is_probe else UNMARKED)
        return {"id": span["id"], "parent": parent, "tags": tags}

    def missed(self, from_ns: int, until_ns: int) -> Counter[str]:
        """How many calls each service made in this time that have no span."""
        evidence, missed = self.evidence, Counter[str]()
        spanned = {self.marks.get(span["id"]) for span in self.spans if span["kind"] == "client"}
        calls = [(client, 0, time_ns) for client, time_ns in self.queries_missed]
        calls += [(client, 0, time_ns) for client, time_ns, mark in evidence.seen if mark not in spanned]
        for (client, server), stream in evidence.client_streams():
            lost = (mark for mark in MARK.finditer(stream.data) if mark[0].decode() not in spanned)
            calls += [(client, port_of(server), stream.time_at(mark.start())) for mark in lost]
        for client, port, time_ns in calls:
            if from_ns <= time_ns < until_ns and evidence.host_at(client) != "customers":
                missed[service_at(evidence.host_at(client), "client", port)] += 1
        return missed
