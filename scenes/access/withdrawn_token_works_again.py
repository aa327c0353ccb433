"""A withdrawn token must stay withdrawn when the cluster goes back to an earlier catalog, as it does after `cluster
restore`.

Copies of all data folders, taken while the nodes were stopped, are put back. The manual counts those as a backup.

With --control, the backup is made by `cluster backup`, and restored by `cluster restore`.
"""

import shutil
import time

from lib.sandbox import CONTROL, Unjudged, main
from lib.upkeep import Rig


def scene():
    rig = Rig()
    rig.found(1, 2, 3)
    rig.must("cluster", "tokens", "add", "leaver", "--operator", "--out", "leaver.credentials")
    works = lambda n: rig.ask(n, "/api/v1/status", token=rig.token("leaver"))[0]
    time.sleep(1)
    if works(3) != 200:
        raise Unjudged("the token never worked")
    if CONTROL:
        rig.back_up()
    else:
        rig.stop()
        for n in (1, 2, 3):
            shutil.copytree(rig.data(n), rig.dir / f"copy-{n}")
        rig.start(1, 2, 3)
        rig.whole()
    rig.must("cluster", "tokens", "withdraw", "leaver", nodes=list(rig.nodes))
    time.sleep(1)
    if works(1) != 401:
        raise Unjudged("the token was not withdrawn")
    if CONTROL:
        rig.restore()
    else:
        rig.stop()
        rig.empty(1, 2, 3)
        for n in (1, 2, 3):
            shutil.copytree(rig.dir / f"copy-{n}", rig.data(n))
        rig.start(1, 2, 3)
    rig.whole()
    print(f"the withdrawn operator's token gets {works(3)}")
    return works(3) == 200


main(scene, limit_s=600, in_memory=False)
