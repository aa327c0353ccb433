"""`export --otlp --state --sample SHARE` is run twice with the same words, for shares of 1/2 to 1/60 as a script would
print them. Each second run must resume.

In the control the shares have four digits.
"""

from lib.mesh import Cluster, Mesh, behaves, reqpath
from lib.receivers import Collector, await_sealing
from lib.sandbox import CONTROL, FOLDER, main, say


def scene():
    mesh = Mesh()
    mesh.pair("checkout", "pay", behaves(), 50, 2)
    cluster, collector, refused = Cluster(FOLDER), Collector(), []
    cluster.replay(mesh)
    await_sealing(cluster, mesh)
    for n in range(2, 61):
        words = (
            "export",
            "--from",
            cluster.to,
            "--otlp",
            collector.url,
            "--state",
            FOLDER / f"{n}.json",
            "--sample",
            round(1 / n, 4) if CONTROL else 1 / n,
        )
        reqpath(*words)
        if (done := reqpath(*words, needed=False)).returncode:
            refused.append(f"1/{n}")
            said = done.stderr.strip()
    if refused:
        say(said)
    print(f"{len(refused)} of 59 second runs are refused: {' '.join(refused)}")
    return refused


main(scene)
