"""`cluster tokens withdraw` ends a token, on all nodes.

A named operator begins a request to the rules' route, and sends a space every 5 s. The token is withdrawn. 70 s later
the holder sends the order itself: a shorter retention, and no rule at all.

With --control the request begins after the withdrawal.
"""

import json
import time

from lib.sandbox import CONTROL, lines, main, say
from lib.secured import ask, cluster, dial, must, sure_status, token

WAIT_S = 70


def begin(secret):
    connection = dial(1, 40)
    connection.putrequest("POST", "/api/operator/rules")
    for name, value in {
        "Authorization": f"Bearer {secret}",
        "Content-Type": "application/json",
        "Content-Length": "4096",
    }.items():
        connection.putheader(name, value)
    connection.endheaders(b" ")
    return connection


def scene():
    cluster(1, 'access_log = "access-{n}.jsonl"')
    must("cluster", "tokens", "add", "leaver", "--operator", "--out", "leaver.credentials")
    secret, kept = token("leaver.credentials"), lambda: sure_status()["retention"]["all_seconds"]
    before = kept()
    early = None if CONTROL else begin(secret)
    time.sleep(1)
    say("withdraw:", must("cluster", "tokens", "withdraw", "leaver").strip())
    assert ask("/api/v1/status", secret)[0] == 401, "the token was not withdrawn"
    connection, sent = early or begin(secret), 1
    try:
        for _ in range(WAIT_S // 5):
            time.sleep(5)
            connection.send(b" ")
            sent += 1
        order = {"order": "retain", "retention": {"all": "10m"}, "may_shorten": True}
        connection.send(json.dumps(order).encode().ljust(4096 - sent))
        answer = connection.getresponse()
        say("the order got", answer.status, answer.read().decode())
        assert answer.status not in (400, 422), "the order's form has changed"
    except OSError as cause:
        say("the node closed the connection:", cause)
    print(*[line for line in lines("c/access-1.jsonl") if "leaver" in line], sep="\n")
    after = kept()
    print(f"traces were kept for {before} s, and for {after} s after an order {WAIT_S} s past its token's withdrawal")
    return after != before


main(scene)
