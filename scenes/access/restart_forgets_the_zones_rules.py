"""Sets "hold through an outage and a restart", and an agent bears the API server's loss.

The cluster has `capture = false` for the zone that a mock API server gives the agent's machine. The agent restarts
while that server answers 503.

With --control the server stays up.
"""

import time

from lib.kubernetes import IS_UP, agent, mock_api_server
from lib.sandbox import CONTROL, main, say
from lib.secured import cluster, must, rolled_out, serve, set_rules, soon, spans, visit


def scene():
    mock_api_server()
    cluster()
    serve("cards.py", 8080)
    visit(8080)
    first = agent("capturing")
    set_rules("capture = false\n", "zone=cards")
    assert soon(lambda: "turn the capture off" in first.said()), first.said()
    rolled_out()
    since = time.time_ns()
    IS_UP[0] = CONTROL
    first.stop()
    second = agent("reqpath:")
    say("the agent has restarted, and the API server", "is up" if IS_UP[0] else "answers 503")
    time.sleep(15)
    print(second.said(), must("agents"), must("agents", "--label", "zone=cards"), sep="\n")
    found = spans(since)
    print(f"{len(found)} spans were stored from a machine whose zone has `capture = false`")
    return found


main(scene)
