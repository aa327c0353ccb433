"""Files that `init` says are back must be the nodes' own: with their zones, and with the witness as a witness.

The nodes' files were moved to their machines. A machine is replaced, so `init` is run to get its files again.

With --control, the files were copied, and are still there.
"""

from lib.sandbox import CONTROL, main, say
from lib.upkeep import Rig


def scene():
    rig = Rig()
    rig.init(1, 2, 3, 4, zones={1: "east", 2: "east", 3: "west", 4: "west"}, witness=5)
    rig.start(1, 2, 3, 4, 5)
    rig.whole()
    rig.stop(2, 5)
    rig.empty(2, 5)
    for n in () if CONTROL else (2, 5):
        rig.config(n).unlink()
    say(rig.init(2))
    for n in (2, 5):
        rig.start(n)
    rig.until("all work", 60, lambda it: [node["state"] for node in it["nodes"]] == ["working"] * 5)
    rig.finish(rig.load(5))
    nodes = {int(node["url"][-1]): node for node in rig.status()["nodes"]}
    print(rig.cli("status", quiet=True)[1])
    zone, held = nodes[2].get("zone"), nodes[5]["blob_bytes"]
    print(f"node 2 of east has the zone {zone}, and the witness holds {held} bytes of blobs")
    return not (zone == "east" and not held)


main(scene, limit_s=600, in_memory=False)
