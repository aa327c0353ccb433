"""After an overload, nodes that are short of memory seal little more than the usual traffic, or less. So the backlog
stays, and no trace is in time again.

Three nodes of one core and 512 MiB carry 31,000 spans a second in under half of their memory. For 50 s they get 14
times that. In the fourth minute after that, the backlog should be gone, or fall by a fifth, and no node should have
died.

With --control the nodes have 4 GiB.
"""

import time

from lib.limits import Cluster, wait_for
from lib.sandbox import CONTROL, FOLDER, Unjudged, main, until

BEGINS, ENDS, JUDGED, OVER_S = 25, 75, 250, 310


def scene():
    cluster = Cluster(FOLDER, mib=4096 if CONTROL else 512, cores=[[0], [1], [2]]).up().watch(15)
    at = cluster.load(
        OVER_S + 5,
        "--scale",
        0.1,
        "--load",
        14,
        "--load-during",
        f"{BEGINS}..{ENDS}",
        "--seed",
        1,
        share=0.1,
        cores=(3, 4),
    )
    wait_for(at + BEGINS)
    usual, lag_ms = max(cluster.used(n) for n in cluster.all), cluster.rows[-1][1]["lag_ms"]
    if usual > cluster.mib / 2 or lag_ms > 3000:
        raise Unjudged(f"the usual load takes {usual} MiB, and lags by {lag_ms} ms")
    wait_for(at + ENDS + 15)
    if until("", OVER_S - ENDS - 15, lambda: cluster.rows[-1][1]["backlog_ms"] < 5000, needed=False):
        print(
            f"the backlog was gone {time.time() - at - ENDS:.0f} s after the overload; {len(cluster.ends)} kills for "
            "memory"
        )
        return cluster.ends
    rows = [(when, it["ledger"]) for when, it in cluster.rows if when > at + JUDGED]
    (since, first), (now, last) = rows[0], rows[-1]
    before, after = (it["pending"] + it["in_flight"] for it in (first, last))
    rate, status = (last["in_traces"] - first["in_traces"]) / (now - since), cluster.rows[-1][1]
    print(
        f"usual memory {usual} MiB; in the fourth minute after the overload {rate:.0f} spans were sealed a second, "
        f"and the backlog went from {before} to {after}; "
        f"the lag is {status['lag_ms'] // 1000} s, with {'a' if status.get('present_since_ns') else 'no'} live "
        f"window; {len(cluster.ends)} kills for memory"
    )
    return cluster.ends or after > 0.8 * before


main(scene, 350, in_memory=False)
