"""`cluster remove ID` must not answer as for a removal when no node has left.

After a restore the nodes have new ids. The operator gives node 3's former id, and stops the node as the manual says.

With --control, the present id is given.
"""

from lib.sandbox import CONTROL, main
from lib.upkeep import Rig


def scene():
    rig = Rig()
    rig.found(1, 2, 3)
    rig.back_up()
    rig.restore()
    rig.whole()
    code, text = rig.cli("cluster", "remove", rig.id_of(3) if CONTROL else 3)
    members = len(rig.status()["nodes"])
    print(f"it says {text.splitlines()[0]!r}, and {members} of 3 nodes are members")
    return not (code != 0 or members == 2 or text != "Done.")


main(scene, limit_s=600, in_memory=False)
