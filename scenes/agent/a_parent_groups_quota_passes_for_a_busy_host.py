"""A service is healthy for 40 s. Then a CPU quota is set on the control group above its own, as on a systemd slice or a
pod. Its requests must be marked `throttled`.

With --control the quota is on its own group.
"""

import time

from lib.host import agent, cluster, start, strains, throttled_share, traces, users, verdict
from lib.sandbox import CONTROL, group, listening, main, within, write


def scene():
    parent, own = group("cpu", "slice"), group("cpu", "slice/quotes")
    limited = own if CONTROL else parent
    start(
        "quotes",
        *within(own),
        "node",
        write(
            "quotes.js",
            """const spent = () => process.cpuUsage().user + process.cpuUsage().system;
require("http").createServer((q, r) => { for (const end = spent() + 10000; spent() < end; ); r.end("ok"); }).listen(8080, "127.0.0.1");""",
        ),
    )
    listening(8080)
    cluster()
    agent()
    load = users(70, 15)
    time.sleep(40)
    write(limited + "/cpu.cfs_quota_us", "18000")
    since_ns = time.time_ns() + 5 * 10**9
    load.wait()
    share = throttled_share(limited)
    print(verdict())
    count, marks = strains(traces(), "quotes", since_ns)
    assert share > 0.3 and count > 50, (share, count)
    print(
        f"the kernel throttled it in {share:.0%} of the periods; {marks['throttled']} of its {count} requests say so; "
        f"all strains: {dict(marks)}"
    )
    return marks["throttled"] < count / 2


main(scene)
