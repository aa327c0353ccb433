"""An SDK sends one trace of 200 spans and 20 MB, and all are acknowledged. A look-up must give them all.

With --control the trace has 10 MB.
"""

import os
import time

from lib.records import Cluster, ask
from lib.sandbox import CONTROL, main, until
from lib.upkeep import field

SPANS, SPAN_BYTES = 200, 50_000 if CONTROL else 100_000


def scene():
    cluster, trace, now = Cluster(), os.urandom(16), time.time_ns()
    times = b"\x39" + now.to_bytes(8, "little") + b"\x41" + (now + 10**6).to_bytes(8, "little")
    resource = field(1, field(1, field(1, b"service.name") + field(2, field(1, b"pricing"))))

    def span():
        detail = field(9, field(1, b"detail") + field(2, field(7, os.urandom(SPAN_BYTES))))
        return field(2, field(1, trace) + field(2, os.urandom(8)) + field(5, b"price") + times + detail)

    for _ in range(SPANS // 5):
        body = field(1, resource + field(2, b"".join(span() for _ in range(5))))
        code, _, answer = ask(cluster.ports[0], "/v1/traces", body, {"Content-Type": "application/x-protobuf"})
        assert (code, answer) == (200, b""), (code, answer)
    until("all spans are given", 10, lambda: len(cluster.tempo_spans(trace.hex())[0]) == SPANS, needed=False)
    spans, answer = cluster.tempo_spans(trace.hex())
    assert len(spans) >= SPANS // 2, f"only {len(spans)} spans are given, which the limit does not explain"
    print(f"{len(spans)} of {SPANS} spans are given, with the status {answer.get('status')}")
    return len(spans) < SPANS


main(scene)
