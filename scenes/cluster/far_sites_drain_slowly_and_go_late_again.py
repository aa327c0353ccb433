"""Three sites are 130 ms apart, within the manual's 150, under a light load. All nodes are down for 20 s. Requests that
end over 10 s after their return should be in time.

With --control the round trips are 10 ms.
"""

import time

from lib.runs import Run
from lib.sandbox import CONTROL, FOLDER, main
from lib.sites import Rig

RTT, SECONDS = 10 if CONTROL else 130, 105


def scene():
    cluster = Rig(FOLDER, "abc", round_trip_ms=RTT).up()
    run = Run(cluster, SECONDS)
    run.wait_until(15)
    cluster.kill(*cluster.all)
    time.sleep(20)
    cluster.start(*cluster.all)
    back = run.now()
    run.finish().print()
    behind = max((at for at, it in run.statuses if at < SECONDS and it["lag_ms"] > 10_000), default=back) - back
    late, count = run.late(back + 10)
    print(
        f"at {RTT} ms the lag is over 10 s until {behind:.0f} s after the return, and {late} of {count} later "
        "requests are late"
    )
    return late > count / 100


main(scene)
