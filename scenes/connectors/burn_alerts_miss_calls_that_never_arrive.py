"""`pay` serves `checkout`, and as many requests from callers with no agent. From 20 s on, all of checkout's calls to it
time out and never arrive, as behind a wrong firewall rule. A burn-rate alert for `pay` must begin.

In the control `pay` has no other callers.
"""

from lib.mesh import Cluster, Mesh, answer, behaves
from lib.receivers import Prometheus
from lib.sandbox import CONTROL, FOLDER, Unjudged, main, say


def scene():
    mesh = Mesh()
    mesh.service("pay", behaves())
    mesh.service("checkout", lambda it, _: it.work(2) or answer(it.call("pay", "POST /pay", 500)))
    if not CONTROL:
        mesh.users("pay", "GET /receipts", 40, 80)
    mesh.down["pay"] = lambda now: "is dead" if now > 20 else None
    mesh.users("checkout", "GET /checkout", 40, 80)
    cluster = Cluster(FOLDER)
    prometheus = Prometheus(FOLDER, cluster)
    cluster.replay(mesh)
    cluster.at(75)
    rates = {
        name: prometheus.value(f'service:{name}:rate5m{{service="pay"}}')
        for name in ("calls", "failed_calls", "served", "lost_calls")
    }
    say("the rules' rates for pay:", rates)
    if not rates["failed_calls"]:
        raise Unjudged("no failed call is counted")
    is_burning = prometheus.is_burning("pay")
    print(
        f"{rates['failed_calls'] / rates['calls']:.0%} of the calls to pay failed, and it has "
        f"{'an' if is_burning else 'no'} alert"
    )
    return not is_burning


main(scene)
