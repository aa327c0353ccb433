"""A withdrawn token has ended. A restore ends all named tokens just so that none comes back.

Node 3 is down while a named operator's token is withdrawn. Then nodes 1 and 2 are lost, and node 3 goes on by
`abandon-missing`.

With --control node 3 is up during the withdrawal.
"""

import time

from lib.sandbox import CONTROL, main, say, write
from lib.secured import NODES, ask, cli, cluster, kill_node, must, soon, start_node, status, token


def scene():
    cluster(3)
    must("cluster", "tokens", "add", "leaver", "--operator", "--out", "leaver.credentials")
    secret = token("leaver.credentials")
    assert soon(lambda: ask("/api/v1/status", secret, 3)[0] == 200), "the token never worked"
    time.sleep(3)
    if not CONTROL:
        kill_node(3)
        time.sleep(3)
    say("withdraw:", must("cluster", "tokens", "withdraw", "leaver").strip())
    assert ask("/api/v1/status", secret, 1)[0] == 401, "the token was not withdrawn"
    time.sleep(3)
    for n in list(NODES):
        kill_node(n)
    start_node(3)
    time.sleep(8)
    said = must("cluster", "abandon-missing", "--accept-data-loss", limit=90)
    say("override:", said.strip())
    assert soon(status, 40), "the node does not serve"
    print(must("cluster", "tokens", "list"))
    read = ask("/api/v1/rules", secret, 3)[0]
    ordered = cli("cluster", "rules", "set", write("rules.toml", "capture = false\n"), by="leaver.credentials")[0] == 0
    is_told = "token" in said.lower()
    print(f"the withdrawn token reads with {read}, and its order is {'obeyed' if ordered else 'refused'}")
    return not (is_told or (read != 200 and not ordered))


main(scene)
