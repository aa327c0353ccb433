"""A request with an id is stored. `search --id` must find it by each of five common log lines that hold that id.

With --control each line is the id alone.
"""

from lib.sandbox import CONTROL, main, run
from lib.secured import Agent, cli, cluster, serve, spans

ID = "7f3c9a52-4be1-4d0a-9c77-15e2d8a6b403"
LINES = [
    f"request {ID}: timeout",
    f"trace_id={ID}: failed",
    f"[{ID}] request 2 of 3 failed",
    f'{{"rid":"{ID}","request":"/a/v2"}}',
    f"GET /orders?request_id={ID}&y=1",
]


def is_found(text):
    return "GET /orders" in cli("search", "--id", text)[1].replace(text, "")


def scene():
    cluster()
    serve("cart.py", 8080)
    Agent("h1", "--no-probes")
    run(f"curl -s -H 'X-Request-Id: {ID}' http://127.0.0.1:8080/orders")
    assert spans() and is_found(ID), "the request is not found by its id"
    denied = [line for line in LINES if not is_found(ID if CONTROL else line)]
    print(*denied, f"{len(denied)} of {len(LINES)} lines find nothing", sep="\n")
    return denied


main(scene)
