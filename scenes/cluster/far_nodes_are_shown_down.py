"""Three sites are 140 ms apart, within the manual's 150, under a light load and with no fault. No status should say
that a node is down.

With --control the round trips are 20 ms.
"""

from lib.runs import Run
from lib.sandbox import CONTROL, FOLDER, Unjudged, main
from lib.sites import Rig

RTT, SECONDS = 20 if CONTROL else 140, 70


def scene():
    run = Run(Rig(FOLDER, "abc", round_trip_ms=RTT).up(), SECONDS).finish()
    run.print()
    statuses = [it for at, it in run.statuses if 12 < at < SECONDS]
    down = [it for it in statuses if any(row["state"] == "down" for row in it["nodes"])]
    if len(statuses) < 20:
        raise Unjudged(f"only {len(statuses)} statuses")
    lag = lambda some: max([0, *(it["lag_ms"] for it in some)]) / 1000
    print(
        f"the greatest lag is {lag(down):.1f} s in those statuses, and "
        f"{lag(it for it in statuses if it not in down):.1f} s in the others; %d of %d requests are late" % run.late(12)
    )
    print(f"at {RTT} ms, {len(down)} of {len(statuses)} statuses show a sound node as down")
    return down


main(scene)
