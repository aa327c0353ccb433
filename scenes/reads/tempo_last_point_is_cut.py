"""A panel shows a past half hour that ends 5 s into a minute. Its first step is widened to a whole minute, and its last
is not, though that point bears the time of the minute's end. So steady traffic is drawn as falling to a twelfth.

Tempo rounds the end up to a whole step. Leaving the point out is right too.

With --control the period ends on a whole minute.
"""

from lib.records import EPOCH, Process, Traffic, View
from lib.sandbox import CONTROL, MS, S, main


def scene():
    traffic, web, first = Traffic(), Process("web"), EPOCH // S // 60 * 60 + 300
    for second in range(3600):
        traffic.request(web, "GET /cart", second * S + 500 * MS, second * S + 520 * MS)
    view, first = View(traffic), first + (0 if CONTROL else 5)
    answer = view.need(
        "/tempo/api/metrics/query_range", q="{} | count_over_time()", start=first, end=first + 1800, step="1m"
    )
    samples = answer["series"][0]["samples"]
    print(answer["status"], repr(answer["message"]), samples[0], samples[-2:])
    wrong = [it for it in samples if int(it["timestampMs"]) % 60_000 == 0 and it["value"] != 60]
    print(f"every minute had 60 requests, and the last point says {samples[-1]['value']:.0f}")
    return wrong


main(scene)
