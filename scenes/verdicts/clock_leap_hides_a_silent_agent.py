"""Once the nodes' clocks have leapt an hour ahead, an agent that has been silent for seconds counts as gone, and the
all-clear is given.

The agent of `shop` is cut off, and all its requests then fail. Ten seconds later the nodes' clocks are set forward by
70 minutes. A minute into the silence, answers about the last seconds must have those requests or say that they may be
partial, the mood may not be calm, and /metrics must show the agent as silent.

With --control the clocks are left alone.
"""

import time

from lib.sandbox import CONTROL, FOLDER, main, say
from lib.sites import Rig
from lib.traffic import healthy_and_failing, is_silence_hidden


def scene():
    rig = Rig(FOLDER, clocks=True).up()
    healthy_and_failing(rig, 90, 30)
    time.sleep(29)
    rig.set_tap(hold=["shop"])
    say("the agent of shop is cut off")
    time.sleep(10)
    if not CONTROL:
        for n in rig.all:
            rig.set_clock(n, 4200)
    time.sleep(5)
    return is_silence_hidden(rig)


main(scene)
