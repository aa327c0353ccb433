"""`orders` asks `hints`, which has always failed a fifth of its calls, and does without the answer. No user's request
ever fails. At 50 s only the agent on the host of `orders` dies, and the service goes on. No critical alert may come in
the next 90 s.

The control leaves the agent alive.
"""

from lib.mesh import Cluster, Mesh, Receiver, behaves, describe
from lib.sandbox import CONTROL, FOLDER, Unjudged, main, say, until


def orders(request, _):
    request.call("hints", "GET /hints", 500)
    request.work(5)
    return 200


def scene():
    mesh = Mesh()
    mesh.service("hints", behaves(5, fails=(0, 999), share=0.2), team="discovery")
    mesh.pair("checkout", "orders", orders, 40, 150)
    cluster, receiver = Cluster(FOLDER), Receiver(24080)
    cluster.order("notify", "--alertmanager", receiver.url)
    agent = cluster.replay(mesh, apart=["orders-host-0"])
    cluster.at(50)
    if receiver.alerts(severity="critical"):
        cluster.show_incidents()
        raise Unjudged("an alert came before the fault")
    if not CONTROL:
        agent.kill()
    pages = until("a page", 90, lambda: receiver.alerts(severity="critical"), needed=False)
    cluster.show_incidents()
    say(describe(cluster.get("overview", since="20s")))
    if not pages:
        print("nobody was paged")
        return False
    at, alert = pages[0]
    print(
        f"no request failed, but after {at - cluster.began - 50:.0f} s a critical alert said: "
        f"{alert['annotations']['summary']}"
    )
    return True


main(scene)
