"""One request of a batch job makes 90,000 calls. A node of 256 MiB that is sent it must live.

With --control it makes 100 calls.
"""

import time

from lib.limits import Cluster
from lib.records import Process, Traffic
from lib.sandbox import CONTROL, FOLDER, REQPATH, S, main, until

CALLS = 100 if CONTROL else 90_000


def scene():
    traffic, jobs, rows = Traffic(), Process("jobs"), Process("rows")
    request = traffic.request(jobs, "POST /import", 0, 15.1 * S)
    for number in range(CALLS):
        start = (0.01 + 15 * number / CALLS) * S
        traffic.call(jobs, rows, "GET /rows", start, start + 7 * S / CALLS, request, served=False)
    cluster = Cluster(FOLDER, count=1, mib=256).up()
    cluster.spawn("replay.log", REQPATH, "replay", traffic.write(), "--to", cluster.to)
    until("all is sealed", 90, lambda: cluster.ends or cluster.status().get("ledger", {}).get("in_traces", 0) > CALLS)
    time.sleep(10)
    print(f"{len(cluster.ends)} kills for memory; the node reached {cluster.peak[1]} MiB")
    return cluster.ends


main(scene, in_memory=False)
