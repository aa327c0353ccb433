"""Ten requests with no header come on one HTTP/2 connection, a second apart. For each an SDK sends a server span that
has its port, service and start, and ends 0.8 s after the response. Each tree must have that span, or say that it lacks
some.

With --control those spans end with the response.
"""

import json
import time

from lib.records import Cluster, Process, Traffic, ask
from lib.sandbox import CONTROL, MS, US, S, main

PORT, OVERRUN = 41000, 0 if CONTROL else 800 * MS


def scene():
    cluster, traffic, shop = Cluster(), Traffic(seed=1), Process("shop")
    for number in range(10):
        traffic.request(shop, "GET /orders", number * S, number * S + 20 * MS, port=PORT, protocol="http2")
    attributes = [
        {"key": "client.port", "value": {"intValue": PORT}},
        {"key": "network.peer.port", "value": {"intValue": PORT}},
        {"key": "http.response.status_code", "value": {"intValue": 200}},
    ]
    spans = {
        trace["trace_id"]: {
            "traceId": traffic.hex(32),
            "spanId": traffic.hex(16),
            "name": "GET /orders",
            "kind": 2,
            "startTimeUnixNano": str(trace["spans"][0]["start_ns"] + 200 * US),
            "endTimeUnixNano": str(trace["spans"][0]["end_ns"] - 200 * US + OVERRUN),
            "attributes": attributes,
        }
        for trace in cluster.replay(traffic)[0]
    }
    resource = {"attributes": [{"key": "service.name", "value": {"stringValue": "shop"}}]}
    body = json.dumps({"resourceSpans": [{"resource": resource, "scopeSpans": [{"spans": list(spans.values())}]}]})
    assert ask(cluster.ports[0], "/v1/traces", body, {"Content-Type": "application/json"})[0] == 200
    time.sleep(3)
    assert len(spans) == 10 and all(cluster.tempo_spans(it["traceId"])[0] for it in spans.values())
    trees = {it["spanId"]: cluster.need(f"/api/v1/traces/{key}/tree") for key, it in spans.items()}
    bare = sum(key not in json.dumps(tree) and not tree.get("sdk_spans_left_out") for key, tree in trees.items())
    print(f"{bare} of {len(trees)} trees lack their SDK's span, with no mark")
    return bare


main(scene)
