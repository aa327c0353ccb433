"""`{ !(span.http.response.status_code = 200) }` matches every span that has no status code, such as each database
query. By Tempo's manual a negated comparison passes over such spans, and equals `!=`. Here all requests were answered
with 200, and all are found.

A warning or a refusal is right too.

With --control the query is written with `!=`.
"""

from lib.records import EPOCH, Process, Traffic, View
from lib.sandbox import CONTROL, MS, S, Unjudged, main

QUERY = "{ span.http.response.status_code != 200 }" if CONTROL else "{ !(span.http.response.status_code = 200) }"


def scene():
    traffic, web, database = Traffic(), Process("web"), Process("database")
    for second in range(50):
        request = traffic.request(web, "GET /cart", second * S, second * S + 20 * MS)
        traffic.call(
            web,
            database,
            "SELECT carts",
            second * S + 5 * MS,
            second * S + 9 * MS,
            request,
            False,
            protocol="postgresql",
            status=0,
        )
    view, period = View(traffic), {"start": EPOCH // S - 5, "end": EPOCH // S + 60}
    if (
        len(view.need("/tempo/api/search", q="{ span.http.response.status_code = 200 }", limit=100, **period)["traces"])
        != 50
    ):
        raise Unjudged("the requests are not all stored")
    own = view.get("/api/v1/query", q=QUERY, since=period["start"], until=period["end"], limit=100)
    found = view.get("/tempo/api/search", q=QUERY, limit=100, **period).get("traces", [])
    print("warnings:", own.get("warnings"))
    print(f"{QUERY} finds {len(found)} of 50 requests, where Tempo finds none")
    return found and not own.get("warnings")


main(scene)
