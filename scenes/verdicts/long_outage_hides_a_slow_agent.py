"""After an outage of the whole cluster of over an hour, an agent that takes a minute longer to come back counts as
gone.

All nodes are down for 70 minutes, which pass at once for them and for the agents. When they are back, the agent of
`shop`, all of whose requests now fail, cannot reach them for a minute. No other silence was its own. Answers about that
minute must have its requests or say that they may be partial, the mood may not be calm, and /metrics must show it as
silent.

With --control the outage lasts 2 minutes.
"""

import time

from lib.sandbox import CONTROL, FOLDER, S, main, until
from lib.sites import Rig
from lib.traffic import ahead, healthy_and_failing, is_silence_hidden


def scene():
    rig, outage_s = Rig(FOLDER, clocks=True).up(), 120 if CONTROL else 4200
    agents = healthy_and_failing(rig, 25, 999)
    time.sleep(30)
    rig.kill(*rig.all)
    rig.set_tap(hold=["shop"])
    ahead.ns = outage_s * S
    for n in rig.all:
        rig.boot(n)
        rig.set_clock(n, outage_s)
    healthy_and_failing(rig, 90, 0, agents)
    rig.start(*rig.all)
    until("all nodes work", 30, rig.is_whole)
    time.sleep(10)
    return is_silence_hidden(rig)


main(scene)
