"""`orders` asks `hints`, which has always failed a fifth of its calls, and does without the answer. No user's request
ever fails. At 30 s the agent of `orders` dies, and the service goes on. The overview must not name `hints`.

With --control the agent lives.
"""

from lib.mesh import Cluster, Mesh, behaves, describe
from lib.sandbox import CONTROL, FOLDER, main


def orders(request, _):
    request.call("hints", "GET /hints", 500)
    request.work(5)
    return 200


def scene():
    mesh = Mesh()
    mesh.service("hints", behaves(5, fails=(0, 999), share=0.2))
    mesh.pair("checkout", "orders", orders, 40, 110)
    cluster = Cluster(FOLDER)
    agent = cluster.replay(mesh, apart=["orders-host-0"])
    blames = lambda it: it["finding"]["mood"] != "calm" and (it["finding"]["place"] or {}).get("service") == "hints"
    cluster.at(30)
    assert not blames(cluster.get("overview", since="20s")), "`hints` is named before the fault"
    if not CONTROL:
        agent.kill()
    overviews = []
    for second in range(70, 100, 3):
        cluster.at(second)
        overviews.append(cluster.get("overview", since="20s"))
    assert all(it["totals"]["requests"]["calls"] > 100 for it in overviews)
    wrong = list(filter(blames, overviews))
    print(describe((wrong or overviews)[-1]))
    print(f"{len(wrong)} of {len(overviews)} overviews name hints")
    return bool(wrong)


main(scene)
