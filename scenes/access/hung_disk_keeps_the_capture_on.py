"""An agent whose disk hangs goes on shipping, and applies a change within seconds.

strace holds each of the agent's syncs for 100 s. The operator then turns its capture off.

With --control no sync is held.
"""

import time

from lib.sandbox import CONTROL, main, read
from lib.secured import Agent, cluster, must, rolled_out, serve, set_rules, soon, spans, start, visit


def scene():
    cluster()
    serve("cart.py", 8080)
    visit(8080)
    agent = Agent("h1", "--no-probes", "--port", 8080)
    rolled_out()
    hold = [] if CONTROL else ["-e", "inject=fsync,fdatasync:delay_enter=100s"]
    start("strace", "strace", "-f", "-p", agent.child.pid, "-e", "trace=fsync,fdatasync", *hold)
    assert soon(lambda: "sync(" in read("strace.log")), "strace is not attached"
    time.sleep(5)
    set_rules("capture = false\n")
    time.sleep(20)
    since = time.time_ns()
    time.sleep(25)
    print(agent.said(), must("agents"), sep="\n")
    found = spans(since)
    print(f"{len(found)} spans were stored that began over 20 s after `capture = false`")
    return found


main(scene)
