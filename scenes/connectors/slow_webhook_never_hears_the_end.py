"""A webhook does its work before it answers 200, which takes 11 s. It must hear of an incident's end, and stop being
told that the incident has begun.

In the control it takes 8 s.
"""

import time

from lib.mesh import Cluster, Mesh, Receiver, behaves
from lib.sandbox import CONTROL, FOLDER, main, say, until


def scene():
    mesh = Mesh()
    mesh.pair("checkout", "pay", behaves(fails=(25, 40)), 50, 200)
    cluster, receiver = Cluster(FOLDER), Receiver(24080, lambda body: time.sleep(8 if CONTROL else 11) or 200)
    cluster.order("notify", "--webhook", receiver.url + "/hook")
    cluster.replay(mesh)
    until("the incident ends", 130, lambda: any(it["until_ms"] for it in cluster.incidents()))
    ended = time.time()
    time.sleep(60)
    cluster.show_incidents()
    say([(round(it["at"] - cluster.began), it["body"]["status"]) for it in receiver.got])
    late = [it["body"]["status"] for it in receiver.got if it["at"] > ended - 1]
    print(
        f"in the minute after the end came {late.count('firing')} notices of its beginning and "
        f"{late.count('resolved')} of its end"
    )
    return "resolved" not in late


main(scene)
