"""From 120 s on, three users in five first get a 404 from a route that never gave one, and succeed when they try again.
There may be no all-clear, unless it tells of those answers.

In the control they do not try again.
"""

import re

from lib.mesh import Mesh, View, describe
from lib.sandbox import CONTROL, FOLDER, main


def scene():
    mesh, status = Mesh(), [200]
    mesh.service("site", lambda request, _: request.work(5) or status[0])
    user, now = {"ip": "198.51.100.1", "next_port": 20000}, 0
    while (now := now + mesh.random.expovariate(40)) < 180:
        is_hit = now > 120 and mesh.random.random() < 0.6
        for attempt, status[0] in enumerate([404, 200][: 2 - CONTROL] if is_hit else [200]):
            mesh.call(user, "site", "GET /orders/{id}", now + attempt)
    overview = View(FOLDER, mesh).overview(120, 180)
    finding = overview["finding"]
    is_told = re.search("404|turned down|rejected|not found", finding["headline"] + finding["detail"])
    print(f"{describe(overview)} {finding['detail']}")
    return finding["mood"] == "calm" and not is_told


main(scene)
