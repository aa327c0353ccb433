"""If the nodes' disks fill while a backup runs, it must fail and let go.

The backup's store stops answering, and SDKs' spans go on turning over within the budget. `--from` names only the
witness.

With --control, it names a working node.
"""

import os
import time

from lib.sandbox import CONTROL, REQPATH, Unjudged, main, say
from lib.upkeep import Rig


def scene():
    rig = Rig()
    rig.init(1, 2, 3, 4, zones={1: "east", 2: "east", 3: "west", 4: "west"}, witness=5)
    for n in (1, 2, 3, 4):
        rig.small_disk(n, 256 + 20)
    rig.start(1, 2, 3, 4, 5)
    rig.whole()
    rig.must("cluster", "retention", "--disk-budget", "150MB")
    rig.load(150, 20)
    send = lambda: rig.send_sdk(1, 10, 20_000)
    if not all(send() for _ in range(40)):
        raise Unjudged("spans are refused before the backup")
    # A file that never opens stands for a store that hangs.
    (rig.dir / "backups/blobs").mkdir(parents=True)
    for blob in (rig.data(1) / "blobs").iterdir():
        os.mkfifo(rig.dir / "backups/blobs" / blob.name)
    asked = 1 if CONTROL else 5
    rig.others.append(rig.spawn("backup", REQPATH, "cluster", "backup", "backups", "--from", rig.urls([asked])))
    if all(send() for _ in range(300)):
        raise Unjudged("the disks did not fill")
    say("the disks are full")
    for _ in range(8):
        time.sleep(10)
        taken = sum(bool(send()) for _ in range(5))
        say(taken, rig.ask(1, "/ready"), (rig.dir / "backup.log").read_text().strip(), rig.brief())
        if taken == 5:
            print("the backup let go, and spans are taken again")
            return False
    print(f"80 s after the disks filled the backup still runs, and /ready says: {rig.ask(1, '/ready')[1].strip()}")
    return True


main(scene, limit_s=600, in_memory=False)
