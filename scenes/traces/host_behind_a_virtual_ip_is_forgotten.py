"""`checkout` calls `orders` through a virtual IP. The agent of `orders` dies, and the service goes on. 65 minutes later,
traces that lack its part must still be incomplete, noted or unsure. All clocks run 20 times as fast.

With --control `checkout` calls the host's own address.
"""

import json
from pathlib import Path

from lib.host import is_sure
from lib.mesh import ENVIRONMENT, Cluster, Mesh, ask, behaves, spawn
from lib.sandbox import CONTROL, FOLDER, main, until

MINUTES = 65


def shop(seconds, has_agent):
    mesh = Mesh()
    mesh.ids = 0 if has_agent else 10**6
    mesh.pair("checkout", "orders", behaves(3), 1, seconds, agent=has_agent)
    for it in mesh.records:
        if it["kind"] == "client" and not CONTROL:
            it["peer"] = "10.96.0.7:8080"
    return mesh.write(FOLDER / f"{seconds}.jsonl")


def unmarked_after(cluster, minutes):
    silent_ms = lambda: max([it["lag_ms"] for it in cluster.status().get("agents", [])] or [0])
    until(f"{minutes} minutes have passed", 280, lambda: silent_ms() > minutes * 60_000)
    traces = [json.loads(line) for line in ask(cluster.ports[0], "/api/v1/export", since="2m")[1].splitlines()]
    assert len(traces) >= 30 and all(it["service"] == "checkout" for trace in traces for it in trace["spans"])
    count = sum(is_sure(it) and not it.get("notes") for it in traces)
    print(
        f"after {minutes} minutes, {count} of {len(traces)} traces that lack orders are complete and sure, with no note"
    )
    return count


def scene():
    first, later = shop(300, True), shop(MINUTES * 60 + 600, False)
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    ENVIRONMENT.update(LD_PRELOAD=str(library), FAKETIME="+0 x20")
    cluster = Cluster(FOLDER)
    agents = spawn(FOLDER / "replay.log", "replay", first, "--to", cluster.to)
    until("traces", 30, lambda: cluster.status().get("ledger", {}).get("in_traces", 0) > 300)
    agents.kill()
    spawn(FOLDER / "replay.log", "replay", later, "--to", cluster.to)
    assert not unmarked_after(cluster, 10), "the traces are unmarked before the hour has passed"
    return unmarked_after(cluster, MINUTES)


main(scene)
