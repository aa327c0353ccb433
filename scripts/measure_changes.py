"""Alters recorded processes in mid-run, as a deploy might, and measures the points of links that this costs.

Each change is linked with `reconstruct --live`, and compared with a run in which things had always been as they end up.
"""

import argparse
import json
import random
import re
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Record = dict[str, Any]
SECOND_NS = 1_000_000_000
HINTS = ("req_bytes", "resp_bytes", "thread", "end_thread")


@dataclass
class Request:
    span: Record
    #: In order of start.
    calls: list[Record] = field(default_factory=list)


@dataclass
class Process:
    requests: list[Request]
    #: The calls whose request is not recorded, if they have one.
    others: list[Record]
    start_ns: int
    #: Its methods in alphabetical order, and the commonest.
    methods: list[str]
    main_method: str
    rng: random.Random


def lines(path: Path) -> Iterator[Record]:
    with path.open() as file:
        yield from map(json.loads, file)


def load(folder: Path, instances: str) -> list[Process]:
    parents = {line["id"]: line.get("parent") for line in lines(folder / "truth.jsonl")}
    by_instance: dict[tuple[str, str], list[Record]] = defaultdict(list)
    for span in lines(folder / "spans.jsonl"):
        if re.search(instances, span["instance"]):
            by_instance[span["host"], span["instance"]].append({key: span[key] for key in span if key not in HINTS})
    processes = []
    for spans in by_instance.values():
        spans.sort(key=lambda span: span["start_ns"])
        requests = {span["id"]: Request(span) for span in spans if span["kind"] == "server"}
        others: list[Record] = []
        for call in (span for span in spans if span["kind"] == "client"):
            parent = requests.get(parents.get(call["id"]))
            (parent.calls if parent else others).append(call)
        counts = Counter(request.span["method"] for request in requests.values())
        if any(request.calls for request in requests.values()):
            start_ns, main_method = spans[0]["start_ns"], counts.most_common(1)[0][0]
            processes.append(
                Process([*requests.values()], others, start_ns, sorted(counts), main_method, random.Random(1))
            )
    return processes


# Each edit alters one request. It keeps every time that it can, so that the process's pauses and queues stay real.
Edit = Callable[[Request, Process], None]


def keep(request: Request, process: Process) -> None:
    pass


def rotate(places: int) -> Edit:
    def edit(request: Request, process: Process) -> None:
        place = process.methods.index(request.span["method"]) + places
        request.span["method"] = process.methods[place % len(process.methods)]

    return edit


def in_main_chain(edit: Edit) -> Edit:
    """Applies an edit only to the commonest method, where its first two calls follow one another."""

    def guarded(request: Request, process: Process) -> None:
        calls = request.calls
        is_chain = len(calls) > 1 and (calls[0].get("end_ns") or sys.maxsize) < calls[1]["start_ns"]
        if request.span["method"] == process.main_method and is_chain:
            edit(request, process)

    return guarded


@in_main_chain
def drop_first_call(request: Request, process: Process) -> None:
    request.span["start_ns"] = request.calls.pop(0)["end_ns"]


@in_main_chain
def change_callee(request: Request, process: Process) -> None:
    request.calls[1]["method"] += "/v2"


@in_main_chain
def swap_calls(request: Request, process: Process) -> None:
    first, second = request.calls[:2]
    for key in ("method", "local", "peer", "seq"):
        first[key], second[key] = second[key], first[key]


@in_main_chain
def fan_out(request: Request, process: Process) -> None:
    if not any(call.get("error") for call in request.calls):
        for previous, call in zip(request.calls, request.calls[1:]):
            call["start_ns"] = previous["start_ns"] + process.rng.randrange(20_000, 90_000)


def exact_threads(request: Request, process: Process) -> None:
    thread = process.rng.randrange(100, 1_000_000)
    for span in [request.span, *request.calls]:
        span["thread"] = thread


def pooled_threads(request: Request, process: Process) -> None:
    for span in [request.span, *request.calls]:
        span["thread"] = process.rng.randrange(1, 5)


def new_instance(request: Request, process: Process) -> None:
    for span in [request.span, *request.calls]:
        span["instance"] += "-new"


def new_service(request: Request, process: Process) -> None:
    """It has no model to borrow, so it starts cold."""
    new_instance(request, process)
    for span in [request.span, *request.calls]:
        span["service"] += "-new"


def new_version(request: Request, process: Process) -> None:
    rotate(2)(request, process)
    new_instance(request, process)


def milliseconds(request: Request, process: Process) -> None:
    for span in [request.span, *request.calls]:
        for key in ("start_ns", "end_ns"):
            if span.get(key) is not None:
                span[key] -= span[key] % 1_000_000


@dataclass
class Change:
    before: Edit
    after: Edit
    #: What the run that it is compared with has throughout.
    steady: Edit = keep
    #: The calls judged, in seconds from the change.
    judged_s: tuple[float, float] = (10, float("inf"))


CHANGES = {
    "rotate-1": Change(keep, rotate(1)),
    "rotate-2": Change(keep, rotate(2)),
    "rotate-3": Change(keep, rotate(3)),
    "gain-call": Change(drop_first_call, keep),
    "lose-call": Change(keep, drop_first_call, drop_first_call),
    "change-callee": Change(keep, change_callee),
    "swap-calls": Change(swap_calls, keep),
    "chain-to-fan-out": Change(keep, fan_out, fan_out),
    "fan-out-to-chain": Change(fan_out, keep),
    "cold-start": Change(keep, new_service),
    "new-instance": Change(keep, new_instance, judged_s=(0, 1)),
    "new-version": Change(keep, new_version),
    "pooled-threads": Change(pooled_threads, pooled_threads),
    "threads-turn": Change(exact_threads, pooled_threads, judged_s=(0, 1)),
    "milliseconds": Change(milliseconds, milliseconds),
}

#: By process: for each call that has a request, the second at which it began and whether it was linked rightly.
Outcome = dict[str, list[tuple[float, bool]]]


def link(arguments: argparse.Namespace, name: str, is_steady: bool) -> Outcome:
    change, processes = CHANGES[name], load(arguments.folder, arguments.instances)
    instances = [process.requests[0].span["instance"] for process in processes]
    spans = []
    for process in processes:
        for request in process.requests:
            is_after = request.span["start_ns"] >= process.start_ns + arguments.at * SECOND_NS
            (change.steady if is_steady else change.after if is_after else change.before)(request, process)
            spans += [request.span, *request.calls]
        if change.after is milliseconds and not is_steady:
            milliseconds(Request(process.requests[0].span, process.others), process)
        spans += process.others
    parents = {}
    with tempfile.TemporaryDirectory() as folder:
        records, traces = Path(folder, "spans.jsonl"), Path(folder, "traces.jsonl")
        records.write_text("".join(json.dumps(span) + "\n" for span in spans))
        command = [arguments.reqpath, "reconstruct", records, "--live", "--out", traces]
        subprocess.run(command, check=True, capture_output=True)
        for trace in lines(traces):
            parents.update({span["id"]: span["parent"] or trace.get("caused_by") for span in trace["spans"]})
    outcome: Outcome = defaultdict(list)
    for instance, process in zip(instances, processes):
        for request in process.requests:
            for call in request.calls:
                second = (call["start_ns"] - process.start_ns) / SECOND_NS - arguments.at
                outcome[instance].append((second, parents.get(call["id"]) == request.span["id"]))
    return outcome


def percent_right(calls: list[tuple[float, bool]], judged_s: tuple[float, float]) -> float:
    judged = [is_right for second, is_right in calls if judged_s[0] <= second < judged_s[1]]
    if not judged:
        sys.exit(f"a process makes no call {judged_s[0]} s after the change: the run is too short")
    return 100 * sum(judged) / len(judged)


def print_seconds(arguments: argparse.Namespace) -> None:
    """For changes that the records already hold, such as an incident."""
    outcome = link(arguments, "cold-start", is_steady=True)
    calls = [(second + arguments.at, is_right) for calls in outcome.values() for second, is_right in calls]
    for second in sorted({int(second) for second, _ in calls}):
        print(f"second {second:3} {percent_right(calls, (second, second + 1)):5.1f}%")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reqpath")
    parser.add_argument("folder", type=Path, help="holds spans.jsonl and truth.jsonl")
    parser.add_argument("--changes", nargs="+", choices=CHANGES, default=list(CHANGES))
    parser.add_argument("--instances", default="", help="a regular expression for the instances to keep")
    parser.add_argument("--at", type=float, default=12, help="the second of the change")
    parser.add_argument("--loss-max", type=float, default=100, help="fail if an instance loses more points")
    parser.add_argument("--jobs", type=int, default=2)
    parser.add_argument("--by-second", action="store_true", help="change nothing, and judge each second apart")
    arguments = parser.parse_args()
    if arguments.by_second:
        print_seconds(arguments)
        return

    steady_names = {CHANGES[name].steady: name for name in arguments.changes}
    worst = 0.0
    with ProcessPoolExecutor(arguments.jobs) as pool:
        steady_runs = {edit: pool.submit(link, arguments, name, True) for edit, name in steady_names.items()}
        runs = {name: pool.submit(link, arguments, name, False) for name in arguments.changes}
        for name, run in runs.items():
            change, cells = CHANGES[name], []
            for instance, calls in sorted(run.result().items()):
                percent = percent_right(calls, change.judged_s)
                loss = percent_right(steady_runs[change.steady].result()[instance], change.judged_s) - percent
                worst = max(worst, loss)
                cells.append(f"{instance} {percent:.1f}%, lost {loss:.1f}")
            print(f"{name:17}", " | ".join(cells), flush=True)
    if worst > arguments.loss_max:
        sys.exit(f"an instance lost {worst:.1f} points, and at most {arguments.loss_max} are allowed")


if __name__ == "__main__":
    main()
