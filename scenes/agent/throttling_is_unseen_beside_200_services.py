"""A service runs out of its CPU quota for 50 s on end, on a host with 200 other services that each get two requests a
second. Its requests must be marked `throttled`.

With --control there are 20 others.
"""

import time

from lib.host import agent, cluster, host, neighbours, python_service, strains, throttled_share, traces, users
from lib.sandbox import CONTROL, group, listening, main, within


def scene():
    folder = group("cpu", "quotes", cfs_quota_us=12000)
    python_service("quotes", 8080, "def answer(request): burn(0.02)", within(folder))
    cluster()
    neighbours(20 if CONTROL else 200, 70)
    listening(8080)
    agent()
    since_ns = time.time_ns() + 20 * 10**9
    users(50, 4).wait()
    share = throttled_share(folder)
    count, marks = strains(traces(), "quotes", since_ns)
    assert share > 0.3 and count > 50, (share, count)
    print(host())
    print(
        f"the kernel throttled it in {share:.0%} of the periods; {marks['throttled']} of its {count} requests after "
        f"the first 20 s say so; all strains: {dict(marks)}"
    )
    return marks["throttled"] < count / 2


main(scene)
