"""With the file that every host has, one ships failures as the live host `bank`, and fetches the rules for its labels.

With --control it has the reader's file.
"""

import json
import time

from lib.sandbox import CONTROL, REQPATH, main, write
from lib.secured import Agent, ask, cluster, set_rules, spans, start, token, urls


def scene():
    cluster()
    Agent("bank", "--no-probes", "--label", "zone=cards")
    set_rules('words = ["initech"]\n', "zone=cards")
    file = "c/reader.credentials" if CONTROL else "c/agent.credentials"
    write(
        "forged.jsonl",
        "".join(
            json.dumps(
                {
                    "id": f"{n:016x}",
                    "host": "bank",
                    "service": "ledger",
                    "instance": "ledger-1",
                    "kind": "server",
                    "method": "GET /orders",
                    "start_ns": 10**18 + n * 10**7,
                    "end_ns": 10**18 + n * 10**7 + 10**6,
                    "local": "192.0.2.1:80",
                    "peer": f"192.0.2.2:{20000 + n}",
                    "seq": n,
                    "status": 500,
                    "error": True,
                }
            )
            + "\n"
            for n in range(1, 101)
        ),
    )
    start("replay", REQPATH, "replay", "forged.jsonl", "--to", urls(), "--credentials", file)
    check_in = json.dumps({"host": "other", "labels": {"zone": "cards"}})
    has_rules = (
        "initech" in ask("/api/agent", token(file), 1, "POST", check_in, {"Content-Type": "application/json"})[1]
    )
    time.sleep(10)
    forged = sum(it["host"] == "bank" and it["service"] == "ledger" for it in spans())
    print(
        f"{forged} of 100 forged spans are stored as the host's own; another zone's rules were "
        f"{'sent' if has_rules else 'refused'}"
    )
    return forged


main(scene)
