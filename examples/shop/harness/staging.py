"""Stages one incident on a stack of its own, inside the sandbox, and writes down what happened."""

import json
import resource
import shutil
import socket
import statistics
import sys
import time
from pathlib import Path

from . import links, sandbox, verdict
from .incidents import NOBODY, Incident, Step, arguments_of
from .recording import SPANS, TRUTH, Experience, Run
from .records import read_lines, spans_of, write_lines
from .sandbox import Process, run, wait_for
from .sharing import shared_values
from .stack import HOSTS, Stack
from .steps import CLUSTER, Agents, Stage
from .truth import PLAIN_PORTS, Evidence, Truth

WARM_UP_S = 3
# Under these, the customers have noticed nothing.
FAILED_SHARE_MIN, SLOWER_MIN = 0.005, 1.5


def experience(log: Path, from_ns: int, until_ns: int) -> Experience:
    """Of the visits that ended in this time."""
    rows = [line.split()[1:] for line in log.read_text().splitlines() if line.startswith("visit ")]
    visits = [(int(end) - int(start), int(status)) for start, end, _, status in rows if from_ns <= int(end) < until_ns]
    if not visits:
        return Experience(0, 1, 0)
    failed = sum(status == 0 or status >= 500 for _, status in visits)
    return Experience(len(visits), failed / len(visits), statistics.mean(took for took, _ in visits) / 1e6)


def why_void(incident: Incident, before: Experience, during: Experience) -> str:
    """On a machine that is short of CPU, a run may not be the one that was declared."""
    is_noticed = during.failed_share > before.failed_share + FAILED_SHARE_MIN
    is_noticed |= during.mean_ms > SLOWER_MIN * before.mean_ms
    if incident.culprit == NOBODY:
        return "customers suffered in a run that should be healthy" if is_noticed else ""
    return "" if is_noticed else "customers did not notice the incident"


def processor_ns(program: Process) -> list[int]:
    """How long the main threads of its processes have run, and have waited for a core."""
    counts = [Path(f"/proc/{pid}/schedstat").read_text().split() for pid in program.family()]
    return [sum(int(count[place]) for count in counts) for place in (0, 1)]


def machine_ticks() -> tuple[int, int]:
    """How long all cores have worked, and how long a hypervisor has kept them from it."""
    user, nice, system, _, _, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    return user + nice + system + irq + softirq, steal


def perform(stage: Stage, step: Step) -> None:
    getattr(stage, step["do"])(**arguments_of(step))


def play(incident: Incident, stage: Stage) -> int:
    """Gives the time of the onset, once the incident has lasted for its time."""
    stage.traffic()
    time.sleep(WARM_UP_S)
    for step in incident.always:
        perform(stage, step)
    onset = time.time() + incident.before_s
    for step in sorted(incident.steps, key=lambda step: step.get("at", 0)):
        time.sleep(max(0, onset + step.get("at", 0) - time.time()))
        perform(stage, step)
    time.sleep(max(0, onset + incident.during_s - time.time()))
    return int(onset * 1e9)


def start_taps(stack: Stack) -> list[Process]:
    ports = " or ".join(f"port {port}" for port in PLAIN_PORTS)
    taps = [(sandbox.SWITCH, "bridge0"), ("search", "lo")]
    return [
        stack.hosts[host].start_tcpdump(stack.folder / f"{at}.pcap", "-i", at, f"({ports}) and") for host, at in taps
    ]


def stage_incident(incident: Incident, program: Path, seed: int, out: Path, record: bool, score: bool) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    folder = sandbox.make_folder()
    try:
        Staging(incident, program, folder, record).run(seed, out, score).write(out)
    finally:
        (out / "logs").mkdir()
        for log in folder.glob("*.log"):
            lines = log.read_text(errors="replace").splitlines(keepends=True)
            told = [line for line in lines if not line.startswith(("call ", "seen ", "held ", "visit "))]
            (out / "logs" / log.name).write_text("".join(told[:200] + told[200:][-20:]))
        shutil.copy(folder / "hosts", out / "logs")


class Staging:
    def __init__(self, incident: Incident, program: Path, folder: Path, record: bool) -> None:
        self.incident, self.program, self.folder = incident, program, folder
        cluster = Process(folder / "cluster.log", program, "cluster", "up", "--dir", folder / "cluster")
        self.stack = Stack(incident.setup, folder)
        self.addresses = {socket.gethostbyname(host): host for host in [*HOSTS, "customers"]}
        self.taps = start_taps(self.stack) if record else []
        self.stack.start_all()
        cluster.wait_until(self.ledger)
        self.agents = Agents(self.stack, program, folder if record else None)
        self.agents.start(HOSTS)

    def ledger(self) -> dict[str, int]:
        status = run(self.program, "status", "--from", CLUSTER, "--json", check=False)
        return dict(json.loads(status)["ledger"]) if status else {}

    def export(self) -> list[dict[str, object]]:
        run(self.program, "export", "--from", CLUSTER, "--out", self.folder / "traces")
        return read_lines(self.folder / "traces")

    def run(self, seed: int, out: Path, score: bool) -> Run:
        incident, stage = self.incident, Stage(self.stack, self.agents)
        customers = self.stack.start_customers(f"{seed} {incident.name}")
        began_ns, used_ns = time.time_ns(), processor_ns(self.stack.running["web"])[0] if score else 0
        ticks = machine_ticks()
        onset_ns = play(incident, stage)
        worked, stolen = (now - then for now, then in zip(machine_ticks(), ticks))
        # The question is asked while the incident and the traffic go on.
        asked_ns = time.time_ns()
        overviews = verdict.ask(CLUSTER, since=onset_ns), verdict.ask(CLUSTER)
        before = experience(customers.log, onset_ns - int(incident.before_s / 2 * 1e9), onset_ns)
        during = experience(customers.log, onset_ns, asked_ns)
        running_ns, waiting_ns = processor_ns(self.stack.running["web"]) if score else (1, 0)
        if self.taps:
            stage.traffic(0, 0, 0, 0)
            time.sleep(min(incident.setup.timeout_s, 8) + 1)
        self.agents.stop(HOSTS)
        if score:
            wait_for("the last traces", lambda: (counts := self.ledger()) and counts["in_traces"] == counts["captured"])
        traces = self.export()
        names = verdict.names_in(spans_of(traces), self.addresses)
        about = incident.name, incident.about, incident.culprit, seed
        result = Run(*about, onset_ns, asked_ns, before, during, *overviews, names, why_void(incident, before, during))
        if self.taps:
            evidence = self.keep(result, out, score)
            if score:
                result.core_wait = waiting_ns / running_ns + stolen / worked
                result.core_use = (running_ns - used_ns) * (1 + stolen / worked) / (asked_ns - began_ns)
                truth = Truth(evidence, spans_of(traces))
                missed = truth.missed(onset_ns, asked_ns)
                result.live_score = links.score(traces, truth.rows(), missed, onset_ns, asked_ns)
        return result

    def keep(self, result: Run, out: Path, score: bool) -> Evidence:
        for tap in self.taps:
            if "\n0 packets dropped by kernel" not in tap.stop():
                sys.exit("the recording of the truth lost packets")
        spans = [span for file in self.folder.glob("*.jsonl") for span in read_lines(file)]
        evidence = Evidence(self.folder, self.addresses)
        truth = Truth(evidence, spans)
        rows = truth.rows()
        write_lines(out / SPANS, truth.spans)
        write_lines(out / TRUTH, rows)
        result.names = verdict.names_in(spans, self.addresses)
        result.missed = dict(truth.missed(result.onset_ns, result.asked_ns))
        result.at_once = links.requests_at_once(spans, "web", result.onset_ns, result.asked_ns)
        if result.at_once < self.incident.at_once:
            result.void = f"web held fewer than {self.incident.at_once} requests at once"
        if score:
            result.slow_reaction_ms = links.slow_reaction_ms(spans, rows, "web")
            result.shared_values = shared_values(evidence, spans, rows)
        return evidence
