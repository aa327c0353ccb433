"""A request came with a `traceparent`. Tempo's route and the OTLP export give its spans under that trace id, and
Grafana shows it. `{ trace:id = "that id" }` finds nothing, with no warning, and neither does a metric of it.

With --control the request has no header.
"""

from lib.records import Cluster, Process, Traffic
from lib.sandbox import CONTROL, MS, main


def scene():
    cluster, traffic = Cluster(), Traffic()
    traffic.request(
        Process("web"),
        "GET /cart",
        0,
        20 * MS,
        trace_context=None if CONTROL else f"{traffic.hex(32)}-{traffic.hex(16)}",
    )
    cluster.replay(traffic)
    (listed,) = cluster.need("/tempo/api/search", q="{}")["traces"]
    shown = cluster.tempo_spans(listed["traceID"])[0][0]["traceId"]
    query = f'{{ trace:id = "{shown}" }}'
    found, own = cluster.need("/tempo/api/search", q=query)["traces"], cluster.need("/api/v1/query", q=query)
    print(f"the search lists {listed['traceID']}, whose spans have the trace id {shown}; warnings: {own['warnings']}")
    print(f"{query} finds {len(found)} of 1")
    return not found and not own["warnings"]


main(scene)
