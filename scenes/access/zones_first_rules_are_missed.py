"""While an agent is stopped, its zone gets its first set of rules, with `capture = false`. The agent starts again while
the API server answers 503. From 5 s later on, it must capture nothing.

With --control that server stays up.
"""

import time

from lib.kubernetes import IS_UP, agent, mock_api_server
from lib.sandbox import CONTROL, main
from lib.secured import cluster, must, serve, set_rules, soon, spans, visit


def scene():
    mock_api_server()
    cluster()
    serve("cards.py", 8080)
    visit(8080)
    first = agent("capturing")
    assert soon(lambda: "m1" in must("agents", "--label", "zone=cards")), "the agent has not learned its zone"
    assert spans(), "nothing was captured"
    first.stop()
    set_rules("capture = false\n", "zone=cards")
    IS_UP[0] = CONTROL
    second = agent("reqpath:")
    time.sleep(5)
    since = time.time_ns()
    time.sleep(8)
    found = spans(since)
    assert second.child.poll() is None, second.said()
    print(f"{len(found)} spans were stored from a machine whose zone has `capture = false`")
    return found


main(scene)
