"""A service's agent has given nothing for two days, while two monitored services go on calling one of its routes. For
the last day `route` says that nothing was seen of it, and not that this may be partial, though the map of that day has
the calls under its name. For the whole time it says that the route was last seen two days ago, above callers that were
seen a moment ago.

With --control the agent goes on.
"""

from lib.records import Process, Traffic, View, reqpath
from lib.sandbox import CONTROL, MS, S, Unjudged, main

DAY = 86_400 * S


def scene():
    traffic, web, tax, job = Traffic(), Process("web"), Process("tax"), Process("job")
    for at in range(0, 4 * DAY, 120 * S):
        request = traffic.request(web, "GET /cart", at, at + 60 * MS)
        traffic.call(web, tax, "GET /rates", at + 2 * MS, at + 9 * MS, request, served=CONTROL or at < 2 * DAY)
    traffic.call(job, tax, "GET /rates", 3.5 * DAY + 7 * S, 3.5 * DAY + 7 * S + 9 * MS, served=CONTROL)
    view = View(traffic)
    calls = sum(
        edge["traffic"]["calls"] for edge in view.need("/api/v1/map", since="1d")["edges"] if edge["callee"] == "tax"
    )
    if not calls:
        raise Unjudged("the map has no call to tax")
    day, whole = (
        view.need("/api/v1/services/tax/route", method="GET /rates", **period) for period in ({"since": "1d"}, {})
    )
    for period in (["--since", "1d"], []):
        print(reqpath("route", "tax", "GET /rates", *period, "--from", f"127.0.0.1:{view.ports[0]}").split("ENTRY")[0])
    is_denied = not day["callers"]["rows"] and not day["coverage"]["partial_because"]
    newest_ms = max(row["usage"]["last_seen"]["until_ms"] for row in whole["callers"]["rows"])
    behind_h = (newest_ms - whole["requests"]["last_seen"]["until_ms"]) / 3_600_000
    is_misdated = behind_h > 1 and not whole["coverage"]["partial_because"]
    print(
        f"the day's map has {calls} calls, and `route` lists {len(day['callers']['rows'])} callers; `Last seen` is "
        f"{behind_h:.0f} h before the last call"
    )
    return is_denied or is_misdated


main(scene)
