"""From 120 s on `orders` works 300 ms longer before its call, and its callee `hints` takes 50 ms in place of 5. So
`hints` has an eighth of the added time, and must not be named surely.

The control leaves `hints` as quick as it was.
"""

from lib.mesh import Mesh, View, answer, behaves, describe
from lib.sandbox import CONTROL, FOLDER, main


def orders(request, _):
    request.work(303 if request.began > 120 else 3)
    return answer(request.call("hints", "GET /hints", 5000))


def scene():
    mesh = Mesh()
    mesh.service("hints", behaves(5, slow=() if CONTROL else (120, 999), times=10))
    mesh.pair("checkout", "orders", orders, 40, 180, timeout_ms=9000)
    overview = View(FOLDER, mesh).overview(120, 180)
    finding = overview["finding"]
    print(f"{describe(overview)} {finding['detail']}")
    return finding["sure"] and (finding["place"] or {}).get("service") != "orders"


main(scene)
