"""`{trace_id}` in a link to the logs "is the id that its SDK or header gave it", and `traces/ID` takes a B3 id.

A request has a B3 id of 16 digits.

With --control it has 32.
"""

from lib.sandbox import CONTROL, main, run
from lib.secured import Agent, ask, cluster, must, serve, spans, token

ID = "7bf92f3577b34da6" * CONTROL + "463ac35c9f6413ad"


def scene():
    cluster()
    serve("cart.py", 8080)
    Agent()
    must("cluster", "link-logs", "https://logs.invalid/?q={trace_id}")
    run(
        [
            "curl",
            "-s",
            "-H",
            f"X-B3-TraceId: {ID}",
            "-H",
            "X-B3-SpanId: a2fb4a1d1a96d312",
            "http://127.0.0.1:8080/orders",
        ]
    )
    assert spans(), "nothing was captured"
    print(shown := must("trace", ID))
    sought = shown.split("https://logs.invalid/?q=")[1].split()[0]
    answer = ask(f"/api/v1/traces/{ID}", token("c/reader.credentials"))[0]
    print(f"the header gave {ID}, the link seeks {sought}, and traces/ID answers {answer}")
    return not (sought == ID and answer == 200)


main(scene)
