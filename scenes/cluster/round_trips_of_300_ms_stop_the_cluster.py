"""Three nodes in three sites, 300 ms apart and with no loss, carry a light load for 70 s.

A request needs only a few round trips, so nine in ten must be in time, and every span must be stored.

With --control the round trips are 100 ms.
"""

from lib.runs import Run
from lib.sandbox import CONTROL, FOLDER, lines, main, until
from lib.sites import Rig

ROUND_TRIP_MS, SECONDS = 100 if CONTROL else 300, 70


def scene():
    rig = Rig(FOLDER, "abc", round_trip_ms=ROUND_TRIP_MS)
    rig.start(*rig.all)
    until("a node answers", 90, lambda: rig.json("status?partial=true"))
    run = Run(rig, SECONDS).finish()
    run.print()
    late, count = run.late(15, SECONDS - 12)
    stored, sent = sum(len(it["spans"]) for it in rig.export()), len(lines("load.jsonl"))
    print(f"at {ROUND_TRIP_MS} ms, {late} of {count} requests are late, and {stored} of {sent} spans are in traces")
    return late > count / 10 or stored != sent


main(scene, 450)
