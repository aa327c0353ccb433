"""A node must keep to its memory limit during a backup and a restore.

One node with `memory = "256MiB"` holds 315 MiB in blobs of 17 MiB.

With --control, it holds 40 MiB.
"""

import time

from lib.sandbox import CONTROL, Unjudged, main
from lib.upkeep import Rig

LIMIT_MIB = 256


def scene():
    rig = Rig()
    rig.init(1)
    rig.limit_memory(LIMIT_MIB, 1)
    rig.start(1)
    rig.whole()
    stored, before = rig.memory_during(lambda: all(rig.send_sdk(1, 20, 150_000) for _ in range(14 if CONTROL else 110)))
    if not stored or before > LIMIT_MIB:
        raise Unjudged(f"the node did not take the spans within its limit: {before} MiB")
    time.sleep(5)
    _, backup = rig.memory_during(rig.back_up)
    rig.lose_all()
    _, restore = rig.memory_during(lambda: rig.must("cluster", "restore", "backups"))
    print(
        f"with a limit of {LIMIT_MIB} MiB the node had {before} before, "
        f"{backup} in the backup and {restore} in the restore"
    )
    return not (max(backup, restore) <= LIMIT_MIB)


main(scene, limit_s=600, in_memory=False)
