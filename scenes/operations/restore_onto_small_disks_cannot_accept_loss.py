"""With --accept-data-loss, a restore must go on though the backup is over the new nodes' disk budget.

The new nodes have the default budget, and their disks hold two thirds of the backup.

With --control, the disks just hold the backup.
"""

import time

from lib.sandbox import CONTROL, main
from lib.upkeep import Rig

RESERVE_MIB = 256


def scene():
    rig = Rig()
    rig.found(1, 2, 3)
    rig.finish(rig.load(5, 200, fails_one_in=10))
    rig.fill_sdk(30 << 20, traces=60)
    rig.back_up()
    rig.stop()
    rig.empty(1, 2, 3)
    for n in (1, 2, 3):
        rig.small_disk(n, RESERVE_MIB + (33 if CONTROL else 20))
    rig.start(1, 2, 3, flags=["--for-restore"])
    restore = lambda: rig.cli("cluster", "restore", "backups", "--accept-data-loss", limit=90)
    code, text = restore()
    if code != 0:
        rig.cli("cluster", "retention", "--disk-budget", "20MB", "--accept-data-loss")
        rig.cli("cluster", "write-off", "--accept-data-loss")
        time.sleep(10)
        code, text = restore()
    serves = code == 0 and rig.holds(30, lambda status: True) and rig.export()
    print(f"the cluster serves {len(serves)} traces" if serves else f"no restore: {text[:300]}")
    return not (bool(serves))


main(scene, limit_s=600, in_memory=False)
