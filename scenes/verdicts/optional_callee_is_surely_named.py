"""`orders` asks `hints`, and does without the answer. From 120 s on `hints` fails every call, and `orders` fails every
request for a cause of its own. Nothing has ever shown that `orders` needs `hints`, so `hints` must not be named surely.

The control leaves `hints` well.
"""

from lib.mesh import Mesh, View, behaves, describe
from lib.sandbox import CONTROL, FOLDER, main


def orders(request, _):
    request.call("hints", "GET /hints", 500)
    request.work(5)
    return 500 if request.began > 120 else 200


def scene():
    mesh = Mesh()
    mesh.service("hints", behaves(5, fails=() if CONTROL else (120, 999)))
    mesh.pair("checkout", "orders", orders, 40, 180)
    overview = View(FOLDER, mesh).overview(120, 180)
    finding = overview["finding"]
    print(describe(overview))
    return finding["sure"] and (finding["place"] or {}).get("service") != "orders"


main(scene)
