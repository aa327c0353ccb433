"""After the nodes' clocks are set back, the trees of the requests that were under way lack their timed-out callees, and
do not say so.

Each request gives up on a callee, which works on for 8 s and is a linked trace. The nodes' clocks are set back by 30 s,
which docs/reference/guarantees.md says costs nothing. Each tree must have its callee, or `parts_left_out`.

With --control the clocks are left alone.
"""

import time

from lib.sandbox import CONTROL, FOLDER, MS, S, Unjudged, main, until
from lib.sites import Rig
from lib.traffic import at_once, homes, marks, now, replay, timed_out


def scene():
    rig, begins = Rig(FOLDER, clocks=True).up(), now()
    requests = [
        timed_out(begins + i * 100 * MS, ("front", "front", "10.1.0.1"), ("stock", "stock", "10.1.0.2"))
        for i in range(300)
    ]
    for *_, callee in requests:
        callee.end += 8 * S
    load = replay(rig, [span for spans in requests for span in spans])
    time.sleep(20)
    if not CONTROL:
        for n in rig.all:
            rig.set_clock(n, -30)
    until("all is shipped", 60, lambda: load.poll() is not None)
    rig.settle()
    home = homes(rig.export())
    linked = [
        (home[request.key], home[callee.key])
        for request, call, callee in requests
        if home[callee.key].get("caused_by") == call.key
    ]
    trees = at_once(lambda both: rig.json(f"traces/{both[0]['trace_id']}/tree"), linked)
    short = [both for both, tree in zip(linked, trees) if not tree["parts_left_out"] and len(tree["parts"]) < 2]
    print(
        marks(it for both in short for it in both),
        "the callees are dated off by",
        {round((b["spans"][0]["start_ns"] - a["spans"][0]["start_ns"]) / S) for a, b in short},
        "s",
    )
    if len(linked) < 200:
        raise Unjudged(f"only {len(linked)} callees name their calls")
    print(f"{len(short)} of {len(linked)} trees lack their stored callee with no mark")
    return short


main(scene)
