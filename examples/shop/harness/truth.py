"""Who really called whom, found without reqpath.

Each call carries a mark such as `visit=0123456789abcdef.1.3`: its parent's mark and one more number. The marks are in
headers, SQL parameters, Redis keys and gRPC messages, none of which the agent reads. Here they are taken from a
recording of the bridge, and for the TLS hop from the server's access log.
"""

import re
import socket
import struct
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Span = dict[str, Any]

MARK = re.compile(rb"visit=[0-9a-f]{16}(?:\.\d+)*")
GRPC_PORT, TLS_PORT = 50051, 8443
PLAIN_PORTS = {80, 8080, 5432, 6379, GRPC_PORT}
HTTP2_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"


@dataclass
class Stream:
    """All that a client sent on one connection."""

    first_seq: int
    data: bytearray = field(default_factory=bytearray)

    def offset(self, seq: int) -> int:
        return (seq - self.first_seq) % 2**32


def frames(pcap: Path) -> Iterator[bytes]:
    with pcap.open("rb") as file:
        file.read(24)
        while header := file.read(16):
            yield file.read(struct.unpack_from("=I", header, 8)[0])


def client_streams(pcap: Path) -> dict[tuple[str, str], list[Stream]]:
    streams: dict[tuple[str, str], list[Stream]] = defaultdict(list)
    for frame in frames(pcap):
        source_port, port, seq = struct.unpack_from("!HHI", frame, 34)
        if frame[12:14] != b"\x08\x00" or port not in PLAIN_PORTS:
            continue
        earlier = streams[f"{socket.inet_ntoa(frame[26:30])}:{source_port}", f"{socket.inet_ntoa(frame[30:34])}:{port}"]
        payload = frame[34 + (frame[46] >> 4) * 4 :]
        if frame[47] & 0x02:
            earlier.append(Stream(seq + 1))
        elif payload and earlier:
            data, offset = earlier[-1].data, earlier[-1].offset(seq)
            data.extend(bytes(max(0, offset - len(data))))
            data[offset : offset + len(payload)] = payload
    return streams


def grpc_marks(data: bytearray) -> dict[int, str]:
    """By the offset of each call's HEADERS frame, as its message may come after other calls' frames."""
    offset, starts, marks = len(HTTP2_PREFACE), {}, {}
    while offset + 9 <= len(data):
        end, kind = offset + 9 + int.from_bytes(data[offset : offset + 3]), data[offset + 3]
        stream = int.from_bytes(data[offset + 5 : offset + 9])
        if kind == 1:
            starts[stream] = offset
        elif kind == 0 and (mark := MARK.search(data, offset, end)):
            marks[starts[stream]] = mark[0].decode()
        offset = end
    return marks


def ends(span: Span) -> tuple[str, str]:
    """The client's, then the server's."""
    return (span["local"], span["peer"]) if span["kind"] == "client" else (span["peer"], span["local"])


def port_of(endpoint: str) -> int:
    return int(endpoint.rsplit(":", 1)[1])


class Truth:
    def __init__(self, pcap: Path, tls_log: Path) -> None:
        self.streams = client_streams(pcap)
        self.grpc = {
            (key, stream.first_seq): grpc_marks(stream.data)
            for key, streams in self.streams.items()
            for stream in streams
            if port_of(key[1]) == GRPC_PORT
        }
        self.tls: dict[int, list[str]] = defaultdict(list)
        for port, mark in re.findall(r"^(\d+) (visit=\S+)$", tls_log.read_text(), re.MULTILINE):
            self.tls[int(port)].append(mark)

    def calls(self) -> Iterator[tuple[str, int, str]]:
        """Every call that was made in the clear: the caller's address, the callee's port, and the mark."""
        for (client, server), streams in self.streams.items():
            for stream in streams:
                for mark in MARK.findall(stream.data):
                    yield client.rsplit(":", 1)[0], port_of(server), mark.decode()

    def marks(self, spans: list[Span]) -> dict[str, str]:
        """By span id. The TLS spans of a connection take the log's marks in order, so a false turn spoils the rest."""
        marks, turns = {}, defaultdict[tuple[str, int], int](int)
        for span in sorted(spans, key=lambda span: span["raw_start_ns"]):
            client, server = ends(span)
            if port_of(server) == TLS_PORT and span["method"] != "connect":
                logged, turn = self.tls[port_of(client)], turns[span["kind"], port_of(client)]
                turns[span["kind"], port_of(client)] += 1
                mark = logged[turn] if turn < len(logged) else None
            else:
                mark = self.plain_mark(span)
            if mark:
                marks[span["id"]] = mark
        return marks

    def plain_mark(self, span: Span) -> str | None:
        for stream in self.streams.get(ends(span), []):
            offset = stream.offset(span["seq"])
            if offset < len(stream.data):
                if port_of(ends(span)[1]) == GRPC_PORT:
                    return self.grpc[ends(span), stream.first_seq].get(offset)
                mark = MARK.search(stream.data, offset, offset + span.get("req_bytes", 0))
                return mark[0].decode() if mark else None
        return None
