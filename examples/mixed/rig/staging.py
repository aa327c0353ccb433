"""One run on a stack of its own, inside the sandbox, with an agent on each host and a cluster of three nodes."""

import json
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from signal import SIGCONT, SIGSTOP

from harness import verdict
from harness.records import read_lines
from harness.sandbox import Process, run, wait_for

from . import leaks, pages, trees
from .faults import FAULTS, FURTHER_FAULTS, judge
from .stack import BROKERS, HOSTS, UNWATCHED, Stack, consumers_of

CLUSTER = "http://127.0.0.1:7700"
REQUESTS_PER_SECOND, MESSAGES_PER_SECOND = 20, 1000
# Their truth needs a lock around each send.
LIKE_PER_SECOND = 300
# Probes' rules and the matcher prove themselves on a process's first requests.
WARM_UP_S = 15
CALLS_MIN, MESSAGES_MIN = 0.97, 0.95
TREES_MAX = 1500


class Staging:
    def __init__(self, program: Path, folder: Path, hosts: list[str], agent_options: list[str]) -> None:
        self.program, self.folder, self.answers = program, folder, list[bytes]()
        self.cluster = Process(folder / "reqpath-cluster.log", program, "cluster", "up", "--dir", folder / "cluster")
        self.stack = Stack(hosts, folder)
        self.stack.start_all()
        self.cluster.wait_until(self.ledger)

        def start_agent(host: str) -> Process:
            options = ("--to", CLUSTER, "--spool", str(folder / "spools" / host), *agent_options)
            return self.stack.hosts[host].start_agent(program, *options, log="reqpath-agent")

        with ThreadPoolExecutor(len(hosts)) as pool:
            self.agents = list(pool.map(start_agent, [host for host in hosts if host not in UNWATCHED]))

    def ledger(self) -> dict[str, int]:
        status = run(self.program, "status", "--from", CLUSTER, "--json", check=False)
        return dict(json.loads(status)["ledger"]) if status else {}

    def get(self, path: str) -> bytes:
        with urllib.request.urlopen(f"{CLUSTER}/{path}", timeout=60) as answer:
            self.answers.append(body := bytes(answer.read()))
        return body

    def score(self, seconds: float) -> trees.Score:
        """Of the requests of the next seconds, after a warm-up. It ends the traffic."""
        time.sleep(WARM_UP_S)
        from_ns = time.time_ns()
        time.sleep(seconds)
        until_ns = time.time_ns()
        time.sleep(3)
        self.stack.running["users"].stop()
        time.sleep(2)
        with ThreadPoolExecutor(len(self.agents)) as pool:
            list(pool.map(Process.stop, self.agents))
        wait_for("the last traces", lambda: (counts := self.ledger()) and counts["in_traces"] == counts["captured"])
        run(self.program, "export", "--from", CLUSTER, "--out", self.folder / "traces.jsonl")
        return trees.score(self.folder, (from_ns, until_ns), self.exported(), self.tree, TREES_MAX)

    def exported(self) -> list[trees.Json]:
        return read_lines(self.folder / "traces.jsonl")

    def tree(self, id: str) -> trees.Json:
        return dict(json.loads(self.get(f"api/v1/traces/{id}/tree")))

    def spooled(self) -> list[bytes]:
        """A spool is emptied as the cluster answers, so that is held up for a moment."""
        nodes = self.cluster.family()
        run("kill", f"-{SIGSTOP}", *nodes)
        time.sleep(1)
        files = leaks.read_spools(self.folder)
        run("kill", f"-{SIGCONT}", *nodes)
        return files


def stage_calls(program: Path, folder: Path, options: list[str], seed: int, seconds: float) -> bool:
    tap = leaks.start_tap(folder)
    staging = Staging(program, folder, HOSTS, options)
    staging.stack.start_users("shop", REQUESTS_PER_SECOND, seed)
    time.sleep(3)
    spools = staging.spooled()
    result = staging.score(seconds)
    result.show()
    made = result.made.total()
    share, present = result.named.total() / made, (result.named.total() + result.nameless.total()) / made
    print(f"calls: {share:.2%} of {made} are in their request's tree under a useful name, and {present:.2%} at all")
    print(f"calls: {result.right_messages} of {result.messages} messages are right")

    for path in ["overview", "map", "traces?limit=100", "status", "instances"]:
        staging.get(f"api/v1/{path}")
    staging.get("metrics")
    are_pages_right = pages.are_right(CLUSTER, staging.exported(), staging.tree)
    tap.stop()
    with staging.cluster.frozen():
        problems = leaks.search_everywhere(folder, spools, staging.answers)
    print("\n".join(problems) or "calls: the secret is in no spool, shipment, file, log or answer")
    return share >= CALLS_MIN and not problems and are_pages_right


def stage_messages(program: Path, folder: Path, options: list[str], seed: int, seconds: float, queue: str) -> bool:
    hosts = ["app-1", *consumers_of(queue), "memcached", BROKERS[queue.partition("-")[0]]]
    staging = Staging(program, folder, hosts, options)
    staging.stack.start_events(queue)
    staging.stack.start_users("events", LIKE_PER_SECOND if queue.endswith("-alike") else MESSAGES_PER_SECOND, seed)
    result = staging.score(seconds)
    result.show()
    requests, _ = trees.read_logs(folder, 0, 2**63)
    per_second = len(requests) / (max(it.until_ns for it in requests) - min(it.from_ns for it in requests)) * 1e9
    # A message that was never processed is not right either.
    sent = max(result.made["app-1 send events"] * len(consumers_of(queue)), result.messages)
    share = result.right_messages / sent
    print(f"{queue}: {share:.2%} of {sent} sampled messages are right, at {per_second:.0f} a second")
    return share >= MESSAGES_MIN


def stage_fault(program: Path, folder: Path, options: list[str], seed: int, seconds: float, name: str) -> str:
    """The overview is asked about just the fault's seconds, after twice as many calm ones."""
    staging = Staging(program, folder, HOSTS, options)
    staging.stack.start_users("shop", REQUESTS_PER_SECOND, seed)
    time.sleep(2 * seconds + 10 - time.time() % 10)
    onset_ns = time.time_ns()
    fault = (FAULTS | FURTHER_FAULTS)[name]
    fault.strike(staging.stack)
    time.sleep(max(0, onset_ns / 1e9 + seconds + 5 - time.time()))
    overview = verdict.ask(CLUSTER, since=onset_ns, until=onset_ns + int(seconds * 1e9))
    (folder / "overview.json").write_text(json.dumps(overview))
    run(program, "export", "--from", CLUSTER, "--out", folder / "traces.jsonl")
    finding, grade = overview["finding"], judge(fault, overview)
    accused, place = (finding.get("place") or {}).get("service") or "", finding.get("confined_to") or ""
    print(f"{name:22} {grade + ('' if finding.get('sure', True) else '?'):7} {accused} {finding['headline']} {place}")
    return grade
