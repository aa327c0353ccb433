"""Starts and ends a runtime's processes and agents, while those collect and load classes without a pause.

No request may fail, no service may crash, and no agent may: each must end as it is told to.
"""

import random
import signal
import sys
import time
from pathlib import Path

from common import REQPATH, expect
from harness import sandbox
from harness.sandbox import Process, wait_for
from relays import COMMANDS, Lab, served

SHAPES = ["chain", "loop", "fan", "wait", "joins", "latch"]
USERS = 20
AGENTS_FOR_EACH_START = 2


def start_agent(lab: Lab, number: int) -> tuple[Process, Path]:
    records = lab.folder / f"spans-{number % 2}.jsonl"
    records.unlink(missing_ok=True)
    return lab.relay.start_agent(REQPATH, "--out", records, log=f"agent-{number}"), records


def await_links(records: Path, since_bytes: int = 0) -> None:
    """So the probes are walking this process's heap, or following its threads."""
    wait_for("observed parents", lambda: b'"observed_by"' in records.read_bytes()[since_bytes:], 120)


def main() -> None:
    runtime, starts, dice = sys.argv[1], int(sys.argv[2]), random.Random(sys.argv[1])
    sandbox.enter()
    lab, churned, requests = Lab(sandbox.make_folder()), 0, 0
    COMMANDS[runtime].insert(0, "CHURN=1")
    lab.start_callees([], 5)
    # This one outlives every process. The others come and go within each.
    lasting_records = lab.folder / "lasting.jsonl"
    lasting = lab.relay.start_agent(REQPATH, "--out", lasting_records, log="lasting")
    for start in range(starts):
        since_bytes = lasting_records.stat().st_size if lasting_records.exists() else 0
        relay, users = lab.start_relay(runtime), lab.start_users(USERS, 3600, SHAPES)
        for number in range(AGENTS_FOR_EACH_START * start, AGENTS_FOR_EACH_START * (start + 1)):
            agent, records = start_agent(lab, number)
            wait_for("its file", records.exists)
            if number % 2:
                await_links(records)
            time.sleep(dice.uniform(0, 1))
            expect(agent.child.poll(), None, "the agent's exit status")
            agent.child.kill()
            agent.child.wait()
        await_links(lasting_records, since_bytes)
        users.child.terminate()
        requests += served(users)
        expect(relay.child.poll(), None, "the relay's exit status")
        churned += relay.log.read_text().count("churned\n")
        # It ends under load, so that its heap goes while the agent reads it.
        doomed = lab.start_users(USERS, 3600, SHAPES)
        time.sleep(dice.uniform(0.2, 1))
        relay.child.send_signal(signal.SIGKILL)
        expect(relay.child.wait(), -signal.SIGKILL, "the relay's exit status")
        doomed.child.kill()
        doomed.child.wait()
    expect(lasting.child.poll(), None, "the lasting agent's exit status")
    expect("panicked" in lasting.stop(), False, "a panic")
    expect(churned >= starts, True, "collections")
    print(f"{runtime}: {starts} starts, {churned} rounds of new classes and a full collection, {requests} requests")


if __name__ == "__main__":
    main()
