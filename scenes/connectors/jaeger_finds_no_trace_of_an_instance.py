"""`cart` runs on 100 hosts, and is `cart-1` on each, as agents number instances on each host. Jaeger's search for one
of them, by the tag `service.instance.id` that its traces show, must find its traces. Jaeger UI asks for 20.

In the control the instances' names differ.
"""

import json

from lib.mesh import Cluster, Mesh, ask, behaves
from lib.receivers import await_sealing
from lib.sandbox import CONTROL, FOLDER, main, say


def scene():
    mesh = Mesh()
    mesh.service("cart", behaves(), instances=100)
    for node in [] if CONTROL else mesh.services["cart"][1]:
        node["instance"] = "cart-1"
    mesh.users("cart", "GET /cart", 400, 10)
    cluster = Cluster(FOLDER)
    cluster.replay(mesh)
    await_sealing(cluster, mesh)
    empty = 0
    for node in mesh.services["cart"][1]:
        tags = json.dumps({"service.instance.id": f"{node['host']}/{node['instance']}"})
        code, body = ask(cluster.ports[0], "/api/traces", service="cart", tags=tags, limit=20)
        if code == 200 and not json.loads(body)["data"]:
            empty, example = empty + 1, (tags, body, sum(it["host"] == node["host"] for it in mesh.records))
    if empty:
        say("{} gives {}, and has {} traces".format(*example))
    print(f"the search finds no trace for {empty} of 100 instances, which all have some")
    return empty


main(scene)
