"""A client makes 60 plain calls to a server whose protocol has no reader. Each message begins with its length.
No call may be unproven.

With --control the server has answered 100 such calls before.
"""

import random
import struct

from lib.captures import Connection, traces, write_capture
from lib.sandbox import CONTROL, main

CALLS, EARLIER = 60, 100 if CONTROL else 0


def scene():
    packets, draw = [], random.Random(1)
    message = lambda word: struct.pack(">I", len(body := word + b"7" * draw.randrange(20, 600))) + body
    connection, at = Connection(packets, ("10.0.0.1", 40000), ("10.0.0.2", 7100), opened_at=0), 0.01
    for _ in range(EARLIER + CALLS):
        connection.send(at, True, message(b"quote|"))
        connection.send(at + 0.005, False, message(b"price|"))
        at += 0.005 + draw.expovariate(1 / 0.02)
    spans = [it for trace in traces(write_capture("turns.pcap", packets)) for it in trace["spans"]]
    calls = sorted((it for it in spans if it["kind"] == "client"), key=lambda it: it["start_ns"])
    assert len(calls) == EARLIER + CALLS, len(calls)
    unproven = sum(bool(it.get("unproven")) for it in calls[EARLIER:])
    print(f"{unproven} of {CALLS} plain calls are unproven")
    return unproven > 0


main(scene)
