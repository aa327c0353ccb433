"""A panel asks Tempo's API for the requests in each minute of a day. With over 999 steps the step is lengthened without
a word, so a steady 6 requests a minute is drawn as 8 or 9, at times that are no whole minutes, in an answer that is
`COMPLETE`.

Tempo gives the 1,440 points, and refuses beyond 10,000. A refusal or a message is right too.

With --control 12 hours are asked for.
"""

import json

from lib.records import EPOCH, Process, Traffic, View, ask
from lib.sandbox import CONTROL, MS, S, Unjudged, main


def scene():
    traffic, web, first = Traffic(), Process("web"), EPOCH // S // 3600 * 3600 + 3600
    for second in range(0, 26 * 3600, 10):
        traffic.request(web, "GET /cart", second * S + 5 * S, second * S + 5 * S + 20 * MS)
    view, hours = View(traffic), 12 if CONTROL else 24
    asked = {"q": "{} | count_over_time()", "start": first, "end": first + hours * 3600, "step": "1m"}
    code, headers, text = ask(view.ports[0], "/tempo/api/metrics/query_range", **asked)
    if code == 400:
        print(f"it is refused: {text[:200]}")
        return False
    if code != 200:
        raise Unjudged(f"the answer is {code}")
    answer = json.loads(text)
    samples = answer["series"][0]["samples"][1:-1]
    print(answer["status"], repr(answer["message"]), samples[:3])
    wrong, is_told = sum(sample["value"] != 6 for sample in samples), answer["message"] or headers["Reqpath-Partial"]
    mean = sum(sample["value"] for sample in samples) / len(samples)
    print(f"{wrong} of {len(samples)} points are not 6; their mean is {mean:.2f}")
    return wrong and not is_told


main(scene)
