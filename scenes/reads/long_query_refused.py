"""The manual allows a query of 16 KiB. One of 8 KiB, which lists 200 services, is refused with 414, since the path and
its encoded parameters may have only 8 KiB.

With --control it lists 30.
"""

import subprocess

from lib.records import Cluster
from lib.sandbox import CONTROL, REQPATH, main


def scene():
    cluster = Cluster()
    query = (
        "{ "
        + " || ".join(f'resource.service.name = "service-{number}"' for number in range(30 if CONTROL else 200))
        + " }"
    )
    done = subprocess.run(
        [REQPATH, "query", query, "--from", cluster.to], capture_output=True, text=True, timeout=90, check=False
    )
    print(f"a query of {len(query)} bytes: {(done.stdout + done.stderr).strip()[-160:]}")
    return done.returncode


main(scene)
