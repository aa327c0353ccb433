"""Five unrelated services are slow, so the fifth is told as `(other)`. Just after that notice, a sixth fails every
request for 15 s. Both receivers must get a critical notice that names it, within 15 s.

The control has no fifth slow service.
"""

from lib.mesh import Cluster, Mesh, Receiver, behaves
from lib.sandbox import CONTROL, FOLDER, main, say

ONSET = 102


def scene():
    mesh = Mesh()
    for n in range(4 if CONTROL else 5):
        mesh.pair(f"front{n}", f"slow{n}", behaves(slow=(30, 999)), 15, 170)
    mesh.pair("checkout", "pay", behaves(fails=(ONSET, ONSET + 15)), 15, 170)
    cluster, hook, manager = Cluster(FOLDER), Receiver(24080), Receiver(24081)
    cluster.order("notify", "--webhook", hook.url, "--alertmanager", manager.url)
    cluster.replay(mesh)
    cluster.at(160)
    cluster.show_incidents()
    hooked = [(it["at"], it["body"]["incident"]["severity"], it["body"]["text"]) for it in hook.got]
    alerted = [(at, it["labels"]["severity"], it["annotations"]["summary"]) for at, it in manager.alerts()]
    delays = []
    for notices in (hooked, alerted):
        critical = [
            (round(at - cluster.began - ONSET), text) for at, severity, text in notices if severity == "critical"
        ]
        say("critical notices:", critical)
        delays.append(next((delay for delay, text in critical if "pay" in text), None))
    print(f"the webhook and Alertmanager heard of pay after {delays} s")
    return any(it is None or it > 15 for it in delays)


main(scene)
