"""A TraceQL metric gives steps as settled and whole that still lack the finished calls of open requests. No fault is
needed.

Each request calls `ledger`, which fails, and then goes on for 40 s. The errors of `ledger` are counted for a period
that ended 15 s ago. The answer must have them, or say that it may be partial, or not call that period settled.

With --control requests end at once.
"""

import time
from urllib.parse import urlencode

from lib.sandbox import CONTROL, FOLDER, S, Unjudged, main
from lib.sites import Rig
from lib.traffic import agent, chain, feed, now

FRONT, LEDGER = ("front", "front", "10.1.0.1"), ("ledger", "ledger", "10.1.0.2")


def make(start):
    request, call, callee = spans = chain(start, FRONT, LEDGER)
    call.status, call.error, callee.status, callee.error, request.end = (
        500,
        True,
        500,
        True,
        request.end + (0 if CONTROL else 40 * S),
    )
    return spans


def scene():
    rig = Rig(FOLDER).up()
    agents, since = [agent(rig, host, address) for host, _, address in (FRONT, LEDGER)], now() // S + 5
    feed(agents, make, 25, 10)
    time.sleep(33)
    q = '{ resource.service.name = "ledger" && status = error } | count_over_time()'
    ask = lambda: rig.json("query?" + urlencode({"q": q, "since": since, "until": since + 12, "step": "1s"}))
    early, tempo = (
        ask(),
        rig.json(
            "/tempo/api/metrics/query_range?" + urlencode({"q": q, "start": since, "end": since + 12, "step": "1s"})
        ),
    )
    time.sleep(38)
    counts = [it["metric"]["spans"] for it in (early, ask())]
    is_whole = not early["coverage"]["partial_because"] and early["metric"]["settled_until_ms"] >= (since + 12) * 1000
    print(
        f"warnings {early['coverage']['partial_because']}, settled until "
        f"{early['metric']['settled_until_ms'] / 1000 - since - 12:+.0f} s from the period's end; Tempo's status is "
        f"{tempo['status']}"
    )
    if counts[1] < 100:
        raise Unjudged(f"only {counts[1]} errors were ever counted")
    print(
        f"a period that was {'settled and whole' if is_whole else 'marked'} had {counts[0]} errors, and later "
        f"{counts[1]}"
    )
    return is_whole and counts[0] < counts[1]


main(scene)
