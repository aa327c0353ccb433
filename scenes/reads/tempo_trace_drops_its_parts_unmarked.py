"""Tempo's route `traces/ID` answers 200 with a part of a request, and no sign of it, when the rest cannot be read.

Requests time out on their callee, whose work is a linked trace. One node of three is cut off from the others for 5 s,
three times, and is asked at once. Each answer must have the callee, be an error, or have the header Reqpath-Partial or
Reqpath-Stale.

With --control nothing is cut.
"""

import time
from collections import Counter

import orjson

from lib.sandbox import CONTROL, FOLDER, MS, Unjudged, main, until
from lib.sites import Rig
from lib.traffic import at_once, now, replayed, tempo_ids, timed_out


def scene():
    rig, begins = Rig(FOLDER).up(), now()
    requests = [
        timed_out(begins + i * 100 * MS, ("front", "front", "10.1.0.1"), ("stock", "stock", "10.1.0.2"))
        for i in range(100)
    ]
    home, answers = replayed(rig, [span for spans in requests for span in spans]), Counter()
    for n in rig.all:

        def ask(spans, n=n):
            code, headers, body = rig.get(n, "/tempo/api/traces/" + home[spans[0].key]["trace_id"])
            is_marked = code in (0, 503) or "reqpath-partial" in headers or "reqpath-stale" in headers
            return (
                "marked"
                if is_marked
                else "whole"
                if code == 200 and spans[2].key in tempo_ids(orjson.loads(body))
                else "short"
            )

        if set(at_once(ask, requests[40:48])) != {"whole"}:
            raise Unjudged("a sound node does not give the callees")
        if not CONTROL:
            rig.part([n], [m for m in rig.all if m != n])
        answers.update(at_once(ask, requests[50:60]))
        time.sleep(3)
        rig.part([n], [])
        until("all nodes work", 60, rig.is_whole)
    print(dict(answers))
    print(f"{answers['short']} of {answers.total()} answers lack the callee with no mark")
    return answers["short"]


main(scene)
