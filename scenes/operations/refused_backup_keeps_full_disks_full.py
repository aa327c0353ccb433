"""A backup that fails on full disks must let go, so that a lower budget frees them.

The disks are full. A backup is broken off by a signal, and the budget is lowered. The backup is then tried every 20 s.

With --control, it is not tried again.
"""

import time

from lib.sandbox import CONTROL, REQPATH, Unjudged, main, say
from lib.upkeep import Rig


def scene():
    rig = Rig()
    rig.init(1, 2, 3)
    for n in (1, 2, 3):
        rig.small_disk(n, 270)
    rig.start(1, 2, 3)
    rig.whole()
    rig.must("cluster", "retention", "--disk-budget", "10GB")
    rig.load(200, 50)
    for size in (200_000, 20_000, 2_000, 200):
        all(rig.send_sdk(1, 10, size) for _ in range(30))
    time.sleep(3)
    if "full" not in rig.ask(1, "/ready")[1]:
        raise Unjudged("the disks are not full")
    backup = rig.spawn("backup", REQPATH, "cluster", "backup", "backups", "--from", rig.urls())
    while backup.poll() is None and not any(rig.dir.glob("backups/claims/*")):
        time.sleep(0.001)
    backup.terminate()
    if backup.wait() == 0:
        raise Unjudged("the backup ended before it could be broken off")
    rig.must("cluster", "retention", "--disk-budget", "12MB", "--accept-data-loss")
    for second in range(1, 151):
        time.sleep(1)
        if all(rig.ask(n, "/ready")[0] == 200 for n in (1, 2, 3)):
            print(f"the nodes are ready {second} s after the order")
            return False
        if second % 20 == 0 and not CONTROL:
            rig.cli("cluster", "backup", "backups")
    say(rig.brief())
    print(f"150 s after the order no backup runs, and /ready says: {rig.ask(1, '/ready')[1].strip()}")
    return True


main(scene, limit_s=600, in_memory=False)
