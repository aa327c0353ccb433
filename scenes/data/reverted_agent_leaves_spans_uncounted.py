"""While its node does not answer, an agent captures 100 calls. Its machine then goes back to a snapshot from before.

Their spans must be stored, or counted as dropped. With --control the agent is only killed.
"""

import signal
import time

from lib.sandbox import CONTROL, main, run
from lib.secured import NODES, Agent, cluster, serve, sure_status


def scene():
    cluster()
    serve("cart.py", 8080)
    agent = Agent("h1", "--no-probes", "--port", 8080)
    time.sleep(3)
    NODES[1].send_signal(signal.SIGSTOP)
    time.sleep(3)
    agent.child.send_signal(signal.SIGSTOP)
    run("cp -a spool-h1 snapshot")
    agent.child.send_signal(signal.SIGCONT)
    run("curl -s 'http://127.0.0.1:8080/orders?n=[1-100]'")
    time.sleep(1)
    agent.child.kill()
    agent.child.wait()
    if not CONTROL:
        run("rm -r spool-h1 && mv snapshot spool-h1")
    NODES[1].send_signal(signal.SIGCONT)
    Agent("h1", "--no-probes", "--port", 8080)
    time.sleep(20)
    ledger = sure_status()["ledger"]
    print(f"of 200 spans, {ledger['stored']} are stored and {ledger['dropped']} counted as dropped")
    return ledger["stored"] + ledger["dropped"] < 200


main(scene)
