"""A consumer gets ten NATS messages at once, and makes one call for each, in their order. The calls share no value with
the messages. Nine links in ten must be right and sure.

With --control the messages come one by one.
"""

import random

from lib.captures import Connection, traces, write_capture
from lib.sandbox import CONTROL, main

BATCHES, SIZE = 60, 10


def scene():
    packets, draw = [], random.Random(1)
    broker = Connection(packets, ("10.0.0.1", 40000), ("10.0.0.2", 4222), opened_at=0)
    stock = Connection(packets, ("10.0.0.1", 40001), ("10.0.0.3", 8080), opened_at=0)
    broker.send(0.01, False, b'INFO {"server_id":"a","version":"2.10.0","proto":1}\r\n')
    broker.send(0.02, True, b'CONNECT {"verbose":false}\r\nSUB jobs.new 1\r\n')
    message = lambda place: b"MSG jobs.new 1 %d\r\n%s\r\n" % (100 + place, b"." * (100 + place))
    for batch in range(BATCHES):
        at = 1 + batch + draw.random() / 10
        if not CONTROL:
            broker.send(at, False, b"".join(map(message, range(SIZE))))
        for place in range(SIZE):
            if CONTROL:
                broker.send(at := at + draw.uniform(0.03, 0.06), False, message(place))
            at += draw.uniform(0.0002, 0.0004)
            stock.send(at, True, b"GET /stock HTTP/1.1\r\nHost: stock\r\nX-Pad: %s\r\n\r\n" % (b"-" * (100 + place)))
            stock.send(at := at + draw.uniform(0.004, 0.008), False, b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
    spans = {it["id"]: it for trace in traces(write_capture("batches.pcap", packets)) for it in trace["spans"]}
    calls = [it for it in spans.values() if (it["kind"], it["method"]) == ("client", "GET /stock")]
    work = [it for it in spans.values() if it.get("exchange") == "process"]
    assert len(calls) == len(work) == BATCHES * SIZE, (len(calls), len(work))
    # A call is padded as its message is, so their sizes differ by a constant.
    offset = min(it["req_bytes"] for it in calls) - min(it["req_bytes"] for it in work)
    right = [it for it in calls if it["parent"] and it["req_bytes"] - spans[it["parent"]]["req_bytes"] == offset]
    assert len(right) >= 0.9 * len(calls), f"only {len(right)} links are right, which is another fault"
    sure = sum(it["confidence"] >= 0.9 for it in right)
    print(f"of {len(calls)} links, {len(right)} are right, and {sure} of those are sure")
    return sure < 0.9 * len(calls)


main(scene)
