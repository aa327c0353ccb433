"""The bytes of each connection, from the harness's own recording."""

import socket
import struct
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

Ends = tuple[str, str]
SYN = 0x02


@dataclass
class Stream:
    """All that one end sent on one connection."""

    first_seq: int
    data: bytearray = field(default_factory=bytearray)
    times_ns: list[int] = field(default_factory=list)
    offsets: list[int] = field(default_factory=list)

    def offset(self, seq: int) -> int:
        return (seq - self.first_seq) % 2**32

    def add(self, time_ns: int, seq: int, payload: bytes) -> None:
        offset = self.offset(seq)
        if offset >= 2**30:
            return  # A keep-alive probe repeats the byte before the first.
        if offset >= len(self.data):
            self.times_ns.append(time_ns)
            self.offsets.append(offset)
        self.data.extend(bytes(max(0, offset - len(self.data))))
        self.data[offset : offset + len(payload)] = payload

    def time_at(self, offset: int) -> int:
        return self.times_ns[max(0, bisect_right(self.offsets, offset) - 1)]

    def between(self, from_ns: int, until_ns: int) -> bytes:
        first, last = bisect_left(self.times_ns, from_ns), bisect_right(self.times_ns, until_ns)
        end = self.offsets[last] if last < len(self.offsets) else len(self.data)
        return bytes(self.data[self.offsets[first] : end]) if first < last else b""


def frames(pcap: Path) -> Iterator[tuple[int, bytes]]:
    with pcap.open("rb") as file:
        file.read(24)
        while header := file.read(16):
            seconds, micros, length, _ = struct.unpack("=IIII", header)
            yield (seconds * 10**6 + micros) * 1000, file.read(length)


def read_streams(pcaps: list[Path]) -> dict[Ends, list[Stream]]:
    """By sender and receiver. Ports are used again, so there may be several."""
    streams: dict[Ends, list[Stream]] = defaultdict(list)
    for pcap in pcaps:
        for time_ns, frame in frames(pcap):
            if frame[12:14] != b"\x08\x00":
                continue
            from_port, to_port, seq = struct.unpack_from("!HHI", frame, 34)
            ends = f"{socket.inet_ntoa(frame[26:30])}:{from_port}", f"{socket.inet_ntoa(frame[30:34])}:{to_port}"
            earlier = streams[ends]
            if frame[47] & SYN:
                earlier.append(Stream(seq + 1))
            elif earlier and (payload := frame[34 + (frame[46] >> 4) * 4 :]):
                earlier[-1].add(time_ns, seq, payload)
    return dict(streams)
