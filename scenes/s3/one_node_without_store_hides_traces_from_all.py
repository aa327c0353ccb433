"""Blobs are in S3. The store begins to refuse one node of three, as when its key is withdrawn, and that node takes
itself out of service. The other two reach the store, so they should still give every trace.

With --control that node is killed instead. The nodes are first restarted in turn, since each keeps its last 64 MiB of
writes in memory.
"""

import random
import time

from lib.sandbox import CONTROL, FOLDER, MS, S, Unjudged, main, until
from lib.sites import Rig
from lib.traffic import agent, at_once, chain, feed, now, replayed

WAIT_S = 25


def scene():
    rig, begins = Rig(FOLDER, "abc", store_ms=20).up(), now()
    front, back = [(f"front-{i}", "front", f"10.1.0.{i}") for i in range(1, 7)], ("back", "back", "10.1.1.1")
    home = replayed(rig, [span for i in range(600) for span in chain(begins + i * 25 * MS, front[i % 6], back)])
    ids = sorted({it["trace_id"] for it in home.values()})
    for n in rig.all:
        rig.kill(n)
        rig.start(n)
        until("all nodes work", 60, rig.is_whole)
    agents = [agent(rig, "live", "10.2.0.1")]
    feed(agents, lambda start: chain(start, ("live", "live", "10.2.0.1")), WAIT_S + 40, 10)
    victim = 3
    others = [n for n in rig.all if n != victim]
    if CONTROL:
        rig.kill(victim)
    else:
        rig.store.refuse(victim)
    time.sleep(WAIT_S)
    ready = {n: rig.get(n, "/ready")[0] for n in rig.all}
    print(
        "/ready:", ready, "nodes:", [row["state"] for row in rig.json("status?partial=true", others).get("nodes", [])]
    )
    if any(ready[n] != 200 for n in others):
        raise Unjudged("the other nodes are not ready")
    period = f"since={begins - 60 * S}&until={now()}"
    looked_up = at_once(lambda key: rig.get(random.choice(others), f"/api/v1/traces/{key}"), ids[::5])
    search, overview = (
        rig.json(f"traces?{period}&service=front&limit=2000", others, 20),
        rig.json(f"overview?{period}", others, 20),
    )
    failed, found = [it for it in looked_up if it[0] != 200], len(search.get("traces", []))
    print("look-up:", failed[:1], "\nsearch:", search.get("coverage"), "\noverview:", overview.get("coverage"))
    print(
        f"on the sound nodes, {len(failed)} of {len(looked_up)} look-ups fail, and a search finds {found} of "
        f"{len(ids)} traces"
    )
    return failed or found < len(ids)


main(scene)
