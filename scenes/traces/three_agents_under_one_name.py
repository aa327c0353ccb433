"""Three machines have one host name and one address, as containers may. The two prompt agents vouch for the third,
which is 4 s late.

Its first calls are stored, so their callees may not say `caller_missing` alone, and no complete trace may lack a stored
side.

With --control no agent is late.
"""

import time
from collections import Counter

from lib.sandbox import CONTROL, FOLDER, S, main, until
from lib.sites import Rig
from lib.traffic import chain, homes, marks, now, parted, replay


def scene():
    rig, requests, loads, begins = Rig(FOLDER).up(), [], [], now()
    for n in rig.all:
        own = [
            chain(
                begins + i * S // 20,
                ("localhost", f"web-{n}", "172.17.0.2"),
                (f"stock-{n}", "stock", f"10.2.0.{n}"),
                length_ms=5,
            )
            for i in range(15 * 20)
        ]
        shipped = {
            span.key: {
                "shipped_ns": span.end + int((4 if n == 3 and span.host == "localhost" and not CONTROL else 0.1) * S)
            }
            for spans in own
            for span in spans
        }
        requests += own
        loads.append(replay(rig, [span for spans in own for span in spans], shipped, [n]))
    until("all is shipped", 60, lambda: all(it.poll() is not None for it in loads))
    rig.settle()
    time.sleep(1)
    apart = parted(requests, homes(rig.export()))
    denied = [
        callee
        for _, callee in apart
        if {it.partition(":")[0] for it in callee.get("reasons", ())} - {"late"} == {"caller_missing"}
    ]
    passed = [it for both in apart for it in both if it["state"] == "complete" and not it.get("caused_by")]
    print(
        marks(trace for both in apart for trace in both),
        dict(Counter(it["spans"][0]["host"] for it in denied + passed)),
    )
    print(
        f"{len(denied)} callees deny their stored calls, and {len(passed)} complete traces lack a side, of "
        f"{len(requests)} requests"
    )
    return bool(denied or passed)


main(scene)
