"""Without probes, a service calls a port on which nothing has listened since the agent began, and is refused. A trace
that lacks that call must be incomplete or unsure.

With --control the agent has its probes.
"""

import collections

from lib.host import agent, cluster, host, is_sure, python_service, reqpath, spans_of, traces, users
from lib.sandbox import CONTROL, listening, main

RELAY = """def answer(request):
    try:
        http.client.HTTPConnection("127.0.0.1", 9999, timeout=2).request("GET", "/prices")
    except OSError:
        return 500
"""


def scene():
    python_service("relay", 8080, RELAY)
    listening(8080)
    cluster()
    agent(*[] if CONTROL else ["--no-probes"])
    users(20, 10).wait()
    everything = traces()
    found = [it for it in everything if spans_of(it, "relay", "server")]
    bare = [it for it in found if not spans_of(it, "relay", "client")]
    print(host())
    print(
        "the connects are of:",
        dict(collections.Counter(s["service"] for t in everything for s in t["spans"] if s["peer"].endswith(":9999"))),
    )
    print(
        "without their call:",
        dict(
            collections.Counter(
                (t["state"], round(t["confidence"], 1), *t.get("notes", []), t.get("first_failure_reason"))
                for t in bare
            )
        ),
    )
    print(reqpath("failures").splitlines()[0])
    assert len(found) > 100
    print(
        f"{len(bare)} of {len(found)} requests lack their refused connect; {sum(map(is_sure, bare))} of those are "
        "complete and rated 0.9 or more"
    )
    return sum(map(is_sure, bare)) > 0.1 * len(found)


main(scene)
