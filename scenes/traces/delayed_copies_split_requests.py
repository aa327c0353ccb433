"""While all agents are cut off for 20 s, copies of their earlier shipments still reach the nodes, and requests are
split.

docs/reference/guarantees.md says that traces stay whole through a cut of all agents of up to a minute. A third of the
shipments come again up to 25 s later, as from a proxy that retries.

With --control none does.
"""

import time

from lib.sandbox import CONTROL, FOLDER, main, say
from lib.sites import Rig
from lib.traffic import agent, chain, feed, finish, marks, parted

PARTIES = [(name, name, f"10.1.0.{i}") for i, name in enumerate(("front", "orders", "stock", "prices"), 1)]


def scene():
    rig = Rig(FOLDER).up()
    agents = [time.sleep(0.06) or agent(rig, host, address) for host, _, address in PARTIES]
    requests = feed(agents, lambda start: chain(start, *PARTIES, length_ms=300), 92, 30)
    rig.set_tap(repeat=0 if CONTROL else 0.33, repeat_s=25)
    for _ in range(2):
        time.sleep(22)
        say("all agents are cut off")
        rig.set_tap(hold=True)
        time.sleep(20)
        rig.set_tap(hold=[])
    time.sleep(10)
    apart = parted(requests, finish(rig, agents))
    print(marks(trace for both in apart for trace in both))
    print(f"{len(apart)} calls of {len(requests)} requests are parted from their stored callees")
    return bool(apart)


main(scene)
