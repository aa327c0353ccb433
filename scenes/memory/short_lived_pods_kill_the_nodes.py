"""A pod that has served one request and gone keeps its memory for minutes, whatever the limit. So pods that come and go
kill the nodes, again and again.

Three nodes of 512 MiB. On each of 24 hosts 16 pods a second come, serve one request with one call to a database, and
go: under 800 spans a second in all. No node should die in four minutes, and traces should stay in time.

With --control each host has the same 20 pods throughout.
"""

import random
import time

from lib import agents as w
from lib.limits import Cluster, run_agents
from lib.sandbox import CONTROL, FOLDER, main, until

RATE, SECONDS = 16, 240


def make(host, address, start):
    spans = []
    for at in range(start, start + 200 * w.MS, 800 * w.MS // RATE):
        number = random.randrange(20)
        pod = (host, f"job-{number}", address)
        pair = w.call(w.user(), pod, "POST /run", at, at + 8 * w.MS) + w.call(
            pod, (None, None, "10.201.0.1"), "SELECT orders", at + w.MS, at + 5 * w.MS
        )
        name = f"job-{number}-{0 if CONTROL else random.getrandbits(40):010x}"
        for span in pair:
            span.instance = name
        spans += pair
    return spans


def scene():
    cluster = Cluster(FOLDER, mib=512).up().watch(15)
    began, _streams = time.time(), run_agents(cluster, 24, make)
    until("", SECONDS, lambda: len(cluster.ends) > 3, needed=False)
    lag = max(it["lag_ms"] for _, it in cluster.rows) / 1000
    first = f", the first after {(cluster.ends[0][0] - began) * RATE * 24:.0f} requests" if cluster.ends else ""
    print(
        f"{len(cluster.ends)} kills for memory{first}; the lag reached {lag:.0f} s, and a node "
        f"{max(cluster.peak.values())} MiB of {cluster.mib}"
    )
    return cluster.ends or lag > 15


main(scene, in_memory=False)
