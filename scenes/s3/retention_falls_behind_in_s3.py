"""One node with a busy node's load keeps all traces for 48 s, in an S3 store that answers in 60 ms. There is no fault.
A trace may stay a twelfth too long. This allows 20 s more, for the planning.

With --control the store answers at once.
"""

import time

from lib.sandbox import CONTROL, FOLDER, REQPATH, S, Unjudged, main, until
from lib.sites import Rig

KEPT_S, SECONDS, STORE_MS = 48, 160, 0 if CONTROL else 60


def scene():
    cluster = Rig(FOLDER, "-", retention=(KEPT_S, 86400), store_ms=STORE_MS).up()
    to = ",".join(f"https://10.9.0.{n}:7700" for n in cluster.all)
    cluster.spawn(
        "load.log",
        REQPATH,
        "sim",
        "marrowgate",
        "--scale",
        0.1,
        "--load",
        0.25,
        "--seconds",
        SECONDS + 20,
        "--probes",
        "--labels",
        "--prompt-agents",
        "--to",
        to,
        "--credentials",
        FOLDER / "agent.credentials",
    )
    until("traces are stored", 60, lambda: cluster.json("status").get("ledger", {}).get("in_traces"))
    began, rows = time.time(), []
    while (at := time.time() - began) < SECONDS:
        if status := cluster.json("status"):
            storage, ledger = status["storage"], status["ledger"]
            age = (status["now_ns"] - storage["all_kept_since_ns"]) / S if storage["all_kept_since_ns"] else at
            rows.append((at, age, status["lag_ms"]))
            print(
                f"{at:4.0f} s: all traces of the last {age:4.0f} s are kept, in {storage['trace_bytes'] >> 20:4} MiB; "
                f"{storage['blobs']} blobs; {ledger['in_traces']} spans, {ledger['expired']} expired; lag "
                f"{status['lag_ms']} ms",
                flush=True,
            )
        time.sleep(10)
    later = [it for it in rows if it[0] > KEPT_S + 20]
    if len(later) < 4 or sorted(it[2] for it in later)[len(later) // 2] > 5000:
        raise Unjudged("the node cannot carry this load")
    (first_at, first_age, _), (at, age, _) = later[0], later[-1]
    print(
        f"with a retention of {KEPT_S} s, traces stay for {age:.0f} s, and that grows by "
        f"{(age - first_age) / (at - first_at):.2f} s a second"
    )
    return age > KEPT_S * 13 / 12 + 20


main(scene, SECONDS + 100)
