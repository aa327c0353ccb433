"""Made-up capture files, and statements of three databases in them."""

import json
import socket
import struct

from lib.sandbox import REQPATH, lines, run

EPOCH_S = 1_800_000_000


class Connection:
    """Adds a TCP connection to a list of (seconds, IP packet)."""

    def __init__(self, packets, client, server, opened_at=None):
        self.packets, self.ends, self.next = packets, {True: client, False: server}, {True: client[1] << 12, False: 7}
        for step, flags in enumerate((0x02, 0x12, 0x10) if opened_at is not None else ()):
            self.send(opened_at + step * 0.0002, step != 1, flags=flags)

    def send(self, at, from_client, payload=b"", flags=0x18):
        (source, source_port), (target, target_port) = self.ends[from_client], self.ends[not from_client]
        numbers = self.next[from_client], self.next[not from_client] if flags & 0x10 else 0
        tcp = struct.pack(">HHIIBBHHH", source_port, target_port, *numbers, 0x50, flags, 65535, 0, 0) + payload
        ip = struct.pack(">BBHHHBBH", 0x45, 0, 20 + len(tcp), 0, 0x4000, 64, 6, 0)
        self.packets.append((at, ip + socket.inet_aton(source) + socket.inet_aton(target) + tcp))
        self.next[from_client] += len(payload) + bool(flags & 0x03)


def write_capture(name, packets):
    with open(name, "wb") as file:
        file.write(struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1))
        for at, packet in sorted(packets, key=lambda it: it[0]):
            frame, (seconds, micros) = (
                bytes.fromhex("0200000000010200000000020800") + packet,
                divmod(round(at * 1e6), 10**6),
            )
            file.write(struct.pack("<IIII", EPOCH_S + seconds, micros, len(frame), len(frame)) + frame)
    return name


def traces(source):
    run(f"rm -f traces.jsonl; {REQPATH} reconstruct {source} --out traces.jsonl")
    return [json.loads(line) for line in lines("traces.jsonl")]


def typed(kind, body):
    return kind + struct.pack(">I", len(body) + 4) + body


def tds(kind, body):
    return struct.pack(">BBHHBB", kind, 1, len(body) + 8, 0, 1, 0) + body


def mysql(number, body):
    return struct.pack("<I", len(body))[:3] + bytes([number]) + body


# Each has a port, a request for a statement, and an answer.
DIALECTS = {
    "pg": (5432, lambda it: typed(b"Q", it.encode() + b"\0"), typed(b"C", b"SELECT 1\0") + typed(b"Z", b"I")),
    "my": (3306, lambda it: mysql(0, b"\3" + it.encode()), mysql(1, b"\0\0\0\2\0\0\0")),
    "ms": (
        1433,
        lambda it: tds(1, struct.pack("<IIHQI", 22, 18, 2, 0, 1) + it.encode("utf-16-le")),
        tds(4, struct.pack("<BHHQ", 0xFD, 0x10, 0xC1, 1)),
    ),
}


def captured(statements):
    """Takes pairs of a dialect and a text. Gives the name and the statement of each one's span."""
    packets = []
    connections = {
        name: Connection(packets, ("10.0.0.1", 40000 + it[0]), ("10.0.0.2", it[0])) for name, it in DIALECTS.items()
    }
    for at, (dialect, text) in enumerate([(it, "SELECT id FROM orders") for it in DIALECTS] + statements):
        _, request, reply = DIALECTS[dialect]
        connections[dialect].send(at / 10, True, request(text))
        connections[dialect].send(at / 10 + 0.01, False, reply)
    calls = [
        span for it in traces(write_capture("sql.pcap", packets)) for span in it["spans"] if span["kind"] == "client"
    ]
    by_place = {round((it["start_ns"] / 1e9 - EPOCH_S) * 10) - len(DIALECTS): it for it in calls}
    return [(by_place[at].get("method"), by_place[at].get("statement")) for at in range(len(statements))]
