"""A node must show or refuse a large trace, and stay within its memory.

An idle node of 256 MiB holds one trace of 40,000 spans. One reader opens it through each route, three times over, and
the node is started afresh before each route. With --control the trace has 10,000 spans.
Other sizes can be given as the arguments MIB and SPANS.
"""

import sys
import time

from lib.limits import Cluster
from lib.records import Process, Traffic
from lib.sandbox import CONTROL, FOLDER, MS, REQPATH, US, main, run, say, until

MIB, SPANS = [int(it) for it in sys.argv[1:] if it.isdigit()] or (256, 10_000 if CONTROL else 40_000)
ROUTES = ["/api/v3/traces/{}", "/tempo/api/v2/traces/{}", "/api/traces/{}", "/api/v1/traces/{}/tree"]


def traffic():
    made, job, store = Traffic(1), Process("job"), Process("store")
    root = made.request(job, "GET /batch", 0, SPANS * 30 * US + MS)
    for i in range(1, SPANS):
        made.call(job, store, "GET /row", i * 30 * US, (i * 30 + 20) * US, parent=root, served=False)
    return made.write()


def restart(cluster):
    until("the node works", 30, cluster.is_working)
    node = cluster.nodes.pop(1)
    node.terminate()
    node.wait()
    cluster.start(1)
    until("the node works", 30, cluster.is_working)


def scene():
    cluster = Cluster(FOLDER, 1, MIB, cores=[[0, 1, 2]])
    # The trace is taken in with no limit, so that only reading is judged.
    limited, cluster.prefix[1] = cluster.prefix[1], []
    cluster.up()
    run([REQPATH, "replay", traffic(), "--to", cluster.to])
    cluster.settle()
    listed = until("the trace is listed", 20, lambda: cluster.json("traces").get("traces"))
    largest = max(listed, key=lambda it: it["spans"])
    say(f"the trace has {largest['spans']} spans, and the node {MIB} MiB")
    cluster.prefix[1] = limited
    for route in ROUTES:
        restart(cluster)
        for _ in range(3):
            cluster.peak[1], before = 0, cluster.used(1)
            code, _, body = cluster.ask(1, route.format(largest["id"]), 20)
            text = f"{len(body) >> 20} MiB" if code == 200 else body[:150]
            say(f"{route}: {code}, from {before} to {cluster.peak[1]} MiB: {text}")
            time.sleep(0.2)
            if not code:
                break
    print(f"the node was killed {len(cluster.ends)} times")
    return bool(cluster.ends)


main(scene, limit_s=120)
