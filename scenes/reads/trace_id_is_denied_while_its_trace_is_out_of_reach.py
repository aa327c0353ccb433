"""A look-up by a W3C trace id says "not found" while that trace is only out of reach, if its caller's SDK has sent a
span of it.

Each request has a `traceparent` from an app with an SDK and no agent. Three nodes of six go down, so that some traces
are out of reach, and the app's spans come. A stored trace must then be given, or be an error or a partial answer.

With --control the app sends no spans.
"""

import time
from collections import Counter

from lib.loads import Key, header_of
from lib.sandbox import CONTROL, FOLDER, MS, Unjudged, main, until
from lib.sites import Rig
from lib.traffic import at_once, chain, homes, now, put_traces_out_of_reach, replay, send_sdk_spans, tempo_ids


def scene():
    rig, key_of_cluster, left = Rig(FOLDER, "------").up(), Key(FOLDER), None
    for _ in range(3):  # each node writes to few sets of nodes
        begins = now()
        roots = [
            chain(begins + i * 25 * MS, (f"front-{i % 24}", "front", f"10.1.0.{i % 24 + 1}"))[0] for i in range(240)
        ]
        load = replay(rig, roots, {root.key: key_of_cluster.facts(*header_of(root.key)) for root in roots})
        until("all is shipped", 60, lambda load=load: load.poll() is not None)
        rig.settle()
        time.sleep(0.5)
        home = homes(rig.export())
        if left := put_traces_out_of_reach(rig, [it["trace_id"] for it in home.values()]):
            break
    else:
        raise Unjudged("no trace was out of reach")
    if not CONTROL:
        send_sdk_spans(
            rig,
            left[0],
            [
                (*header_of(key), "", 3, it["spans"][0]["start_ns"] - MS, it["spans"][0]["end_ns"] + MS)
                for key, it in home.items()
            ],
        )

    def ask(key):
        own, (code, _, body) = (
            rig.get(left[0], f"/api/v1/traces/{home[key]['trace_id']}")[0],
            rig.get(left[0], f"/api/v1/traces/{header_of(key)[0]}"),
        )
        tempo = rig.json(f"/tempo/api/v2/traces/{header_of(key)[0]}", left[:1], 12)
        return (
            own,
            code,
            tempo.get("status", "an error"),
            key in tempo_ids(tempo),
            body[:100].decode() if code == 404 else "",
        )

    answers = at_once(ask, home)
    print(
        "by its own id, by the W3C id, Tempo's status, and whether that has the request:",
        dict(Counter(it[:4] for it in answers)),
        next((it[4] for it in answers if it[4]), ""),
    )
    unreachable, denied = (
        sum(it[0] == 503 for it in answers),
        sum(it[1] == 404 or it[2] == "COMPLETE" and not it[3] for it in answers),
    )
    if not unreachable:
        raise Unjudged("no trace was out of reach")
    print(f"{denied} stored traces are denied, while {unreachable} are out of reach")
    return denied


main(scene)
