"""Requests fail only in the seconds just outside a range of 17 minutes. The service's page must count none of them.

With --control the range is 15 minutes.
"""

from lib.records import EPOCH, Process, Traffic, View
from lib.sandbox import CONTROL, MS, S, main

SINCE_S = -(EPOCH // S) % 3600 + 600
UNTIL_S = SINCE_S + 60 * (15 if CONTROL else 17)


def scene():
    traffic, web = Traffic(), Process("web")
    for second in range(SINCE_S - 300, UNTIL_S + 300):
        status = 200 if SINCE_S <= second < UNTIL_S else 500
        traffic.request(web, "GET /cart", second * S + 500 * MS, second * S + 520 * MS, status=status)
    page = View(traffic).need("/api/v1/services/web", since=EPOCH // S + SINCE_S, until=EPOCH // S + UNTIL_S)
    counted = page["requests"]["traffic"]
    print(
        f"the range has {UNTIL_S - SINCE_S} good requests; the page has {counted['calls']}, {counted['failed']} failed"
    )
    return (counted["calls"], counted["failed"]) != (UNTIL_S - SINCE_S, 0)


main(scene)
