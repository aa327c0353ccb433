"""The machine of `pay` dies, and all calls to it time out. Its burn-rate alert begins. Six hours later they still do,
so the alert must go on.

To save the hours, the node and the agents are started again under libfaketime, 6.1 hours ahead.

In the control it is 5.9.
"""

import time
from pathlib import Path

from lib.mesh import ENVIRONMENT, Cluster, Mesh, behaves, spawn
from lib.receivers import Prometheus
from lib.sandbox import CONTROL, FOLDER, Unjudged, main, say, until


def shop(seconds, dead_from, first_id):
    mesh = Mesh()
    mesh.ids, mesh.down["pay"] = first_id, lambda now: "is dead" if now >= dead_from else None
    mesh.pair("checkout", "pay", behaves(), 40, seconds, timeout_ms=500)
    return mesh


def scene():
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    if not library:
        raise Unjudged("it needs libfaketime")
    cluster = Cluster(FOLDER)
    prometheus = Prometheus(FOLDER, cluster)
    agents = cluster.replay(shop(40, 15, 0))
    cluster.at(30)
    until("the alert begins", 20, lambda: prometheus.is_burning("pay"))
    agents.wait()
    time.sleep(10)
    cluster.kill(1)
    ENVIRONMENT.update(LD_PRELOAD=str(library), FAKETIME="+5.9h" if CONTROL else "+6.1h", DONT_FAKE_MONOTONIC="1")
    cluster.start(1)
    spawn(FOLDER / "replay.log", "replay", shop(90, 0, 10**6).write(FOLDER / "later.jsonl"), "--to", cluster.to)
    time.sleep(60)
    failing = prometheus.value('sum(rate(traces_service_graph_request_failed_total{server="pay"}[20s]))')
    say(
        "failed calls to pay a second:",
        failing,
        {
            name: prometheus.value(f'service:{name}{{service="pay"}}')
            for name in ("lost_calls:ratio_rate5m", "error_budget:ratio", "labels")
        },
    )
    if not failing:
        raise Unjudged("no failed call is counted for pay")
    is_burning = prometheus.is_burning("pay")
    print(f"{failing:.0f} calls to pay fail each second, and its alert {'goes on' if is_burning else 'has ended'}")
    return not is_burning


main(scene)
