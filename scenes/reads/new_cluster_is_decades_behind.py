"""In a new cluster's first seconds, no answer may say that linking is over an hour behind.

That lasts only a moment, so up to ten clusters are begun in turn. With --control each is asked only after 4 s.
"""

import os
import re
import tempfile
import time

from lib.records import Cluster
from lib.sandbox import CONTROL, FOLDER, main


def worst_lag_s():
    os.chdir(tempfile.mkdtemp(dir=FOLDER))
    cluster, said = Cluster(), ""
    time.sleep(4 * CONTROL)
    for _ in range(100):
        said += str(cluster.get("/api/v1/traces", limit=1).get("coverage"))
        time.sleep(0.02)
    cluster.kill(1)
    return max(map(int, re.findall(r"linking is (\d+) s behind", said)), default=0)


def scene():
    lag_s = next((it for it in (worst_lag_s() for _ in range(10)) if it > 3600), None)
    print(f"an answer says that linking is {lag_s} s behind" if lag_s else "no answer says so")
    return lag_s


main(scene)
