"""As a new cluster's first agents arrive, no answer may say that linking is over an hour behind.

That lasts only a moment, so ten clusters are begun in turn. With --control they get no agent.
"""

import re
import shutil
import time

from lib.records import Cluster, spawn
from lib.sandbox import CONTROL, REQPATH, main


def worst_lag_s():
    cluster, said, end = Cluster(), "", time.time() + 4
    load = None if CONTROL else spawn("sim", REQPATH, "sim", "shop", "--seconds", 10, "--to", cluster.to)
    while time.time() < end:
        said += str(cluster.get("/api/v1/traces", limit=1).get("coverage"))
        time.sleep(0.02)
    if load:
        load.kill()
    cluster.kill(1)
    shutil.rmtree("node-1")
    return max(map(int, re.findall(r"linking is (\d+) s behind", said)), default=0)


def scene():
    lag_s = next((it for it in (worst_lag_s() for _ in range(10)) if it > 3600), None)
    print(f"an answer says that linking is {lag_s} s behind" if lag_s else "no answer says so")
    return lag_s


main(scene)
