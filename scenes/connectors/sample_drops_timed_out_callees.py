"""One call in ten to `pay` is slow, so `checkout` gives up and fails. What pay did then is a trace of its own, with
`caused_by`. `export --sample 0.1` keeps every failed request, and must keep that part of it too, as thinning does.

The control exports with no sample.
"""

from lib.mesh import Cluster, Mesh
from lib.receivers import await_sealing, exported
from lib.sandbox import CONTROL, FOLDER, Unjudged, main


def scene():
    mesh = Mesh()
    mesh.pair("checkout", "pay", lambda it, _: it.work(600 if it.chance(0.1) else 10) or 200, 100, 10, timeout_ms=300)
    cluster = Cluster(FOLDER)
    cluster.replay(mesh)
    await_sealing(cluster, mesh)
    traces = exported(cluster, *[] if CONTROL else ["--sample", 0.1])
    causes = {it["caused_by"] for it in traces if "caused_by" in it}
    failed = [it for it in traces if it["first_failure"]]
    cut = [it for it in failed if not causes & {span["id"] for span in it["spans"]}]
    if len(failed) < 50:
        raise Unjudged("too few requests failed")
    print(f"{len(cut)} of {len(failed)} failed requests are exported without their slow callee")
    return len(cut) > 0.05 * len(failed)


main(scene)
