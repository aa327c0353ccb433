"""A new process answers five requests a second, and makes a call for each 8 s after its response. No request may be
complete and sure unless that call is in its trace, or names it in `caused_by`.

With --control the call comes 20 ms after the response.
"""

from lib.host import is_sure
from lib.records import Cluster, Process, Traffic
from lib.sandbox import CONTROL, MS, S, main

LAG = 20 * MS if CONTROL else 8 * S


def scene():
    traffic, shop, audit, calls = Traffic(seed=1), Process("shop"), Process("audit"), {}
    for number in range(60):
        start = (number + traffic.random.random() / 2) * 200 * MS
        request = traffic.request(shop, "POST /orders", start, start + 10 * MS)
        sent = start + 10 * MS + LAG + traffic.random.random() * MS
        calls[request["id"]] = traffic.call(shop, audit, "POST /events", sent, sent + 5 * MS)[0]["id"]
    homes = {span["id"]: trace for trace in Cluster().replay(traffic)[0] for span in trace["spans"]}
    is_tied = lambda request, call: homes[request] is homes[call] or homes[call].get("caused_by") == request
    bare = [homes[request] for request, call in calls.items() if not is_tied(request, call)]
    print(
        f"{len(bare)} of {len(calls)} requests lack their call; {sum(map(is_sure, bare))} of those are complete and sure"
    )
    return any(map(is_sure, bare))


main(scene)
