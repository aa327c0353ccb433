"""Twenty followers of `reqpath export` begin a quarter of a second apart. Their agent is then killed and started again.
Each must say that the export is partial.

With --control the agent stays away for 7 s.
"""

import os
import time

from lib.host import agent, ask, backend, cluster, start, users
from lib.sandbox import CONTROL, REQPATH, main, read, write


def scene():
    backend(port=8080)
    cluster()
    child = agent()
    users(45, 50)
    time.sleep(5)
    names = [f"follower{n}" for n in range(20)]
    for name in names:
        start(name, REQPATH, "export", "--out", name + ".jsonl", "--follow")
        time.sleep(0.25)
    time.sleep(6)
    for name in names:
        write(name + ".log")
    child.kill()
    child.wait()
    time.sleep(7 * CONTROL)
    agent()
    time.sleep(20)
    status, said = ask("status")["agents"][0], [read(name + ".log").strip() for name in names]
    assert status["gaps"] and all(os.path.getsize(name + ".jsonl") for name in names)
    print(
        "dropped:",
        status["ledger"]["dropped_by_reason"],
        "gaps in ms:",
        [(it["until_ns"] - it["from_ns"]) // 10**6 for it in status["gaps"]],
    )
    print("one said:", max(said)[:300])
    print(f"{said.count('')} of {len(names)} followers have said nothing of the gap")
    return "" in said


main(scene)
