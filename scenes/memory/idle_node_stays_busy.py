"""A node of 256 MiB takes a load for a minute, and is then idle. For 90 s it is asked every 10 s for a Jaeger search of
1,500 traces, and is sent a collector's usual batch of 8,192 spans. Nothing else runs, so by the end neither may be told
to try again.

With --control the load is a third as large.
"""

import time

from lib.limits import Cluster, otlp_body, post_otlp, wait_for
from lib.sandbox import CONTROL, FOLDER, main, say


def scene():
    cluster, batch = Cluster(FOLDER, count=1, mib=256).up(), otlp_body(8192)[0]
    cluster.load(60, "--scale", 0.04, "--labels", share=0.1 / (3 if CONTROL else 1))
    cluster.settle(120)
    began = time.time()
    for turn in range(10):
        wait_for(began + 10 * turn)
        used = cluster.used(1)
        codes = [cluster.ask(1, "/api/traces?service=gateway&limit=1500", 30)[0], post_otlp(cluster, 1, batch)[0]]
        say(f"idle at {used} MiB: the search gets {codes[0]}, and the batch {codes[1]}")
    print(f"after 90 idle seconds the answers are {codes}; {len(cluster.ends)} kills")
    return codes != [200, 200] or cluster.ends


main(scene, in_memory=False)
