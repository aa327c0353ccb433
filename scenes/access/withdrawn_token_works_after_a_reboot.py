"""A token is withdrawn. Copies of all data folders from before are then put back, on machines that have rebooted.

The token must stay withdrawn. With --control no machine has rebooted.
"""

import time

from lib.sandbox import CONTROL, main, run
from lib.upkeep import Rig


def scene():
    rig = Rig()
    rig.found(1)
    rig.must("cluster", "tokens", "add", "leaver", "--operator", "--out", "leaver.credentials")
    answer = lambda: rig.ask(1, "/api/v1/status", token=rig.token("leaver"))[0]
    rig.stop()
    run(f"cp -a {rig.data(1)} copy")
    rig.start(1)
    rig.whole()
    assert answer() == 200, "the token never worked"
    rig.must("cluster", "tokens", "withdraw", "leaver")
    time.sleep(2)
    assert answer() == 401, "the token was not withdrawn"
    rig.stop()
    run(f"rm -r {rig.data(1)} && mv copy {rig.data(1)}")
    if not CONTROL:
        run("rm -r /dev/shm/*")
    rig.start(1)
    rig.whole()
    print(f"the withdrawn operator's token gets {answer()}")
    return answer() == 200


main(scene)
