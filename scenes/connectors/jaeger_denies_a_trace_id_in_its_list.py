"""Jaeger UI's comparison asks for traces by `/api/traces?traceID=`. A stored request's W3C id must give its trace
there.

The control asks `/api/traces/ID`.
"""

import collections
import http.client
import json
import os

from lib.host import agent, backend, cluster, traces
from lib.sandbox import CONTROL, main, run


def scene():
    backend(port=8080)
    cluster()
    agent()
    sent = [os.urandom(16).hex() for _ in range(40)]
    for id in sent:
        run(f"curl -s -H 'traceparent: 00-{id}-{id[:16]}-01' http://127.0.0.1:8080/orders")
    stored = {span.get("trace_context", "")[:32] for it in traces() for span in it["spans"]}
    ids, answers = [id for id in sent if id in stored], collections.Counter()
    assert ids
    for id in ids:
        node = http.client.HTTPConnection("127.0.0.1", 7700)
        node.request("GET", f"/api/traces/{id}" if CONTROL else f"/api/traces?traceID={id}")
        reply = node.getresponse()
        answers[reply.status, len(json.load(reply)["data"] or [])] += 1
    print(f"{answers[200, 0]} of {len(ids)} stored ids get 200 with no trace, and {answers[200, 1]} their trace")
    return answers[200, 0] > 0


main(scene)
