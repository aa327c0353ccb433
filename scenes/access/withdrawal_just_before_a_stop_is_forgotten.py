"""A withdrawn token must stay withdrawn when all data folders are put back on machines that have stayed up.

The nodes are stopped with SIGTERM as soon as `tokens withdraw` has returned. Up to four rounds, since it is a race.
With --control they are stopped 1 s later. Each round also sends an order with the token to another node at once.
"""

import shutil
import time

from lib.sandbox import CONTROL, main, say
from lib.secured import NODES, ask, cluster, must, soon, start_node, token

ALL, ROUNDS = (1, 2, 3), 4
ORDER = '{"order": "unmonitored", "add": [], "remove": []}'


def stop():
    for node in NODES.values():
        node.terminate()
    for node in NODES.values():
        node.wait()


def start():
    for n in ALL:
        start_node(n)
    assert soon(lambda: all(is_ready(n) for n in ALL), 60), "no cluster"


def is_ready(n):
    try:
        return ask("/ready", None, n)[0] == 200
    except OSError:
        return False


def order(secret, n):
    return ask("/api/operator", secret, n, "POST", ORDER, {"Content-Type": "application/json"})[0]


def scene():
    cluster(len(ALL))
    names, revived = [f"leaver-{it}" for it in range(ROUNDS)], 0
    for name in names:
        must("cluster", "tokens", "add", name, "--operator", "--out", f"{name}.credentials")
    stop()
    for n in ALL:
        shutil.copytree(f"c/node-{n}", f"copy-{n}")
    start()
    for name in names:
        secret = token(f"{name}.credentials")
        assert order(secret, 3) == 200, "the token never worked"
        must("cluster", "tokens", "withdraw", name)
        assert order(secret, 3) == 401, "an order passed after the withdrawal"
        time.sleep(CONTROL)
        stop()
        for n in ALL:
            shutil.rmtree(f"c/node-{n}")
            shutil.copytree(f"copy-{n}", f"c/node-{n}")
        start()
        time.sleep(1)
        codes = [order(secret, n) for n in ALL]
        say(f"after the folders were put back, {name}'s orders get {codes}")
        revived += 200 in codes
    print(f"{revived} of {ROUNDS} withdrawn tokens worked again")
    return revived > 0


main(scene, limit_s=150)
