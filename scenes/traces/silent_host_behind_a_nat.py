"""Behind a NAT or a virtual IP that has not yet led to an agent, traces that lack a silent host's part are complete and
sure.

The agent of `orders` is cut off for 40 s. Meanwhile its service makes its first calls to `carrier` through a NAT, and
`front` its first to a new service there through a virtual IP. Both sides are stored in the end, so a trace that lacks
one must be incomplete or unsure.

With --control the agent is not cut off.
"""

import time
from collections import Counter

from lib.sandbox import CONTROL, FOLDER, MS, main
from lib.sites import Rig
from lib.traffic import agent, chain, feed, finish, marks, parted

FRONT, ORDERS, CARRIER, LABELS = (
    ("front", "front", "10.1.0.1"),
    ("orders", "orders", "10.1.0.2"),
    ("carrier", "carrier", "10.1.0.3"),
    ("orders", "labels", "10.1.0.2"),
)


def translated(start):
    by_nat, by_virtual_ip = chain(start, ORDERS, CARRIER), chain(start + 30 * MS, FRONT, LABELS)
    by_nat[2].peer = "203.0.113.9", by_nat[2].peer[1]
    by_virtual_ip[1].peer = "10.96.0.9", 8080
    return by_nat + by_virtual_ip


def scene():
    rig = Rig(FOLDER).up()
    agents = [agent(rig, host, address) for host, _, address in (FRONT, ORDERS, CARRIER)]
    feed(agents, lambda start: chain(start, FRONT, ORDERS) + chain(start, CARRIER), 62, 10)
    time.sleep(20)
    rig.set_tap(hold=[] if CONTROL else ["orders"])
    requests = feed(agents, translated, 20, 10, after_s=5)
    time.sleep(40)
    rig.set_tap(hold=[])
    time.sleep(4)
    apart = parted(requests, finish(rig, agents))
    passed = [
        it
        for both in apart
        for it in both
        if it["state"] == "complete" and it["confidence"] >= 0.9 and not it.get("caused_by")
    ]
    print(
        marks(trace for both in apart for trace in both),
        dict(Counter((it["spans"][0]["service"], it["confidence"]) for it in passed).most_common(4)),
    )
    print(f"{len(passed)} traces of {2 * len(requests)} requests lack a stored side, and are complete and sure")
    return bool(passed)


main(scene)
