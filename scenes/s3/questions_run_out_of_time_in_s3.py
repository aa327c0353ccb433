"""One node with a busy node's load stores 130 s of traces in an S3 store that answers in 35 ms. There is no fault.
Ordinary questions about that time should not say that stored traces are out of reach.

With --control the store answers at once.
"""

import time
from urllib.parse import urlencode

import orjson

from lib.sandbox import CONTROL, FOLDER, REQPATH, main, until
from lib.sites import Rig

SECONDS, STORE_MS = 130, 0 if CONTROL else 35


def scene():
    cluster = Rig(FOLDER, "-", store_ms=STORE_MS).up()
    load = cluster.spawn(
        "load.log",
        REQPATH,
        "sim",
        "marrowgate",
        "--scale",
        0.1,
        "--load",
        0.25,
        "--seconds",
        SECONDS,
        "--probes",
        "--labels",
        "--prompt-agents",
        "--to",
        "https://10.9.0.1:7700",
        "--credentials",
        FOLDER / "agent.credentials",
    )
    until("the load has ended", SECONDS + 60, lambda: load.poll() is not None)
    cluster.settle()
    service = cluster.json("map", timeout_s=20)["services"][0]["name"]
    metric = lambda q: "/api/v1/query?" + urlencode({"q": q})
    questions = {
        "the overview": "/api/v1/overview",
        "a service's page": f"/api/v1/services/{service}",
        "the overview of a zone": "/api/v1/overview?label=zone%3Dzone-a",
        "the newest traces": "/api/v1/traces",
        "the slowest traces": "/api/v1/traces?order=slowest",
        "failed traces": "/api/v1/traces?failed=true",
        "a search with no match": metric("{ span.http.response.status_code = 418 }"),
        "slow against usual": "/api/v1/compare?by=slow",
        "errors by service": metric("{ status = error } | rate() by (resource.service.name)"),
        "p99 of a service": metric(f'{{ resource.service.name = "{service}" }} | quantile_over_time(duration, 0.99)'),
        "Tempo's rate": "/tempo/api/metrics/query_range?"
        + urlencode({"q": "{} | rate()", "start": int(time.time()) - 900, "end": int(time.time())}),
    }
    failed = 0
    for name, path in questions.items():
        began = time.time()
        code, _, body = cluster.get(1, path, 30)
        why = (
            [
                it
                for it in orjson.loads(body).get("coverage", {}).get("partial_because", [])
                if "out of reach" in it and "estimated" not in it
            ]
            if code == 200
            else body[:150]
        )
        is_failed = code == 503 or code == 200 and bool(why)
        failed += is_failed
        print(
            f"{'FAILS' if is_failed else 'good '} {name}: {code} after {time.time() - began:.1f} s {why or ''}",
            flush=True,
        )
    print(f"with the store {STORE_MS} ms away, {failed} of {len(questions)} questions find stored traces out of reach")
    return failed


main(scene)
