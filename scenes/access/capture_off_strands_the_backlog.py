""" "A host whose capture is off counts as stopped", and a switch loses no span.

An agent's link is slow, so it has a backlog. The operator turns its capture off, and the link then recovers.

With --control the link is never slow.
"""

from lib.sandbox import CONTROL, main, run, say
from lib.secured import RELAY, Agent, cluster, must, relay, rolled_out, serve, set_rules, soon, sure_status

IS_SLOW = [not CONTROL]


def scene():
    cluster()
    relay(lambda is_upward: 20_000 * (is_upward and IS_SLOW[0]))
    serve("cart.py", 8080)
    agent = Agent("h1", "--no-probes", "--port", 8080, to=RELAY)
    rolled_out()
    said = run("h2load --h1 -c 4 --rps 500 -D 12 http://127.0.0.1:8080/orders")
    due = 2 * int(said.split(" succeeded")[0].split()[-1])
    set_rules("capture = false\n")
    assert soon(lambda: "turn the capture off" in agent.said(), 60), agent.said()
    IS_SLOW[0] = False
    say("the link is fast")
    soon(lambda: sure_status()["ledger"]["stored"] >= due and sure_status()["agents"][0]["state"] == "stopped", 60)
    print(agent.said(), must("agents"), must("status"), must("failures"), sep="\n")
    ledger, state = sure_status()["ledger"], sure_status()["agents"][0]["state"]
    say(ledger)
    waiting = due - ledger["stored"] - ledger["dropped"]
    print(f"a minute later {waiting} of {due} spans are neither stored nor dropped, and the host is `{state}`")
    return not (waiting <= 0 and state == "stopped")


main(scene)
