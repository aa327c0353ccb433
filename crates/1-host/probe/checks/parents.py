"""Scores the links of one real runtime under 500 users. Nothing on the wire ties a call to its request."""

import argparse
import json
import os
import re
import sys
import time
from collections import Counter
from pathlib import Path

from common import REQPATH, Span, read_spans
from harness import sandbox
from harness.packets import read_streams
from harness.sandbox import Process, run, wait_for
from harness.truth import GRPC_PORT, grpc_messages
from relays import COMMANDS, Lab, served

MARK = re.compile(rb"mk[0-9a-f]{16}")
RULE = re.compile(r"^parents: (?!timing)\w+ +1 +relay$", re.MULTILINE)
# With --of-loop the agent says which calls count, so it must not get by on a few.
RIGHT_OF_ALL_MIN = 0.25
WARM_UPS_MAX = 5
SURE = 0.9
# Of all calls. Where timing has no signal, two runs of the matcher differ by this much.
NOISE = 0.01


def marks(spans: list[Span], pcap: Path) -> dict[str, Span]:
    streams, found = read_streams([pcap]), {}
    channels = [stream for (_, to), each in streams.items() if to.endswith(f":{GRPC_PORT}") for stream in each]
    messages = {id(stream): grpc_messages(stream.data) for stream in channels}
    for span in spans:
        ends = (span["local"], span["peer"]) if span["kind"] == "client" else (span["peer"], span["local"])
        for stream in streams.get(ends, []):
            start = stream.offset(span["seq"])
            request = stream.data[start : start + span.get("req_bytes", 0)]
            if mark := MARK.search(messages[id(stream)].get(start, b"") if id(stream) in messages else request):
                found[mark[0].decode()] = span
    return found


def true_parents(spans: list[Span], folder: Path, since_ns: int) -> dict[str, str]:
    """Of the calls of requests that began since then."""
    marked = marks(spans, folder / "truth.pcap")
    logged = re.findall(r"call (mk\w{16}) (mk\w{16})", (folder / "relay.log").read_text())
    sent = {mark.decode() for mark in MARK.findall((folder / "truth.pcap").read_bytes())}
    if lacking := [mark for pair in logged for mark in pair if mark in sent and mark not in marked]:
        sys.exit(f"{len(lacking)} calls have no span, such as {lacking[0]}")
    pairs = [(marked[request], marked[call]) for request, call in logged if {request, call} <= sent]
    return {call["id"]: request["id"] for request, call in pairs if request["start_ns"] >= since_ns}


def observed_parents(spans: list[Span]) -> dict[str, str]:
    """A call names its request, or the first call of a chain that a request may name in turn."""
    requests = {
        key: span["id"] for span in spans if span["kind"] == "server" for key in (span["id"], span.get("observed"))
    }
    firsts = {span["id"]: span.get("observed", span["id"]) for span in spans}
    return {call: requests[first] for call, first in firsts.items() if first in requests}


def start_cluster(folder: Path) -> Process:
    command = (REQPATH, "cluster", "up", "--nodes", 1, "--dir", folder / "cluster")
    return Process(folder / "cluster.log", *command).wait_to_say("ready")


def export(traces: Path) -> None:
    def is_settled() -> bool:
        ledger = json.loads(run(REQPATH, "status", "--json"))["ledger"]
        return bool(ledger["in_traces"] >= ledger["captured"])

    wait_for("the last traces", is_settled)
    run(REQPATH, "export", "--out", traces)


def score(title: str, records: Path, since_ns: int) -> Counter[str]:
    """Of the live cluster's traces, if there are no records."""
    traces, warnings = records.with_suffix(".traces.jsonl"), ""
    if records.exists():
        linker = Process(records.with_suffix(".log"), REQPATH, "reconstruct", records, "--out", traces)
        linker.child.wait()
        warnings = linker.log.read_text()
    else:
        export(traces)
    linked = {span["id"]: span for line in traces.read_text().splitlines() for span in json.loads(line)["spans"]}
    spans = read_spans(records) if records.exists() else list(linked.values())
    truth, observed = true_parents(spans, records.parent, since_ns), observed_parents(spans)
    rows = (json.dumps({"id": call, "parent": request}) + "\n" for call, request in truth.items())
    records.with_suffix(".truth.jsonl").write_text("".join(rows))
    counts: Counter[str] = Counter()
    by_route: dict[str, Counter[str]] = {}
    of_loop: Counter[str] = Counter()
    for call, request in truth.items():
        is_right, is_sure = linked[call]["parent"] == request, linked[call].get("confidence", 0) >= SURE
        counts.update({"right": is_right, "sure": is_sure, "surely wrong": is_sure and not is_right})
        of_route = by_route.setdefault(linked[request]["method"], Counter())
        of_route.update({"calls": 1, "right": is_right, "observed": call in observed})
        # A span names its writer unless the probes saw the process's first thread write it, or saw nothing.
        if "thread" not in linked[call]:
            of_loop.update({"calls of the loop": 1, "right of the loop": is_right})
        if records.exists():
            counts.update({"observed": call in observed, "wrongly observed": observed.get(call, request) != request})
    shares = ", ".join(f"{100 * count / len(truth):.2f}% {what}" for what, count in counts.items())
    is_flagged = "warning: only about" in warnings
    print(f"{title}: {len(truth)} calls, {shares}{', flagged' * is_flagged}", flush=True)
    for what in ("right", "observed"):
        each = (f"{route} {100 * it[what] / it['calls']:.1f}%" for route, it in sorted(by_route.items()))
        print(f"    {what}:", *each, flush=True)
    return counts + of_loop + Counter(calls=len(truth), flagged=is_flagged)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("runtime", choices=COMMANDS, metavar="runtime", help="one of those in relays.py")
    parser.add_argument("load", choices=["paced", "saturated"], help="a slow callee, or a fast one and one core")
    parser.add_argument("shapes", type=lambda text: text.split(","), help="of which each request draws one")
    parser.add_argument("--seconds", type=float, default=8)
    parser.add_argument("--warm-up", type=float, default=2, help="seconds with a few users, which are not scored")
    parser.add_argument("--settle", type=float, default=0, help="seconds with all users, which are not scored either")
    parser.add_argument("--right", type=float, default=0, help="the percentage of links that must be right")
    parser.add_argument("--of-loop", action="store_true", help="count that among the calls that the first thread wrote")
    parser.add_argument("--cluster", action="store_true", help="link in a live cluster")
    parser.add_argument("--against-packets", action="store_true", help="also run an agent without probes, and compare")
    parser.add_argument("--no-probes", action="store_true", help="use packets alone")
    parser.add_argument("--callee-ms", type=float, default=150, help="of a paced one")
    parser.add_argument("--core", type=int, default=0, help="which of this script's cores a saturated relay gets")
    parser.add_argument("--warm-until", default="observed", help="a word of the records, such as a rule's name")
    parser.add_argument("--users", type=int, default=500)
    parser.add_argument("--sure", type=float, default=95, help="the percentage of sure links that must be right")
    parser.add_argument("--hindrance", help="what the agent must say that it needs to follow the runtime")
    parser.add_argument("--keep", type=Path, help="a new folder for the records and the truth")
    options = parser.parse_args()
    sandbox.enter(own_loopback=True)
    lab = Lab(folder := sandbox.make_folder(options.keep))
    records = folder / "spans.jsonl"
    if options.cluster:
        start_cluster(folder)
    recorder = lab.relay.start_tcpdump(folder / "truth.pcap", "-i", "eth0")
    if options.load == "paced":
        lab.start(options.runtime, options.shapes, options.callee_ms)
    else:
        lab.start(options.runtime, options.shapes, 5, "taskset", "-c", sorted(os.sched_getaffinity(0))[options.core])
    output = ["--to", "127.0.0.1:7700"] if options.cluster else ["--out", str(records)]
    agent = lab.relay.start_agent(REQPATH, *output, *["--no-probes"] * options.no_probes)
    if options.against_packets:
        rival = lab.relay.start_agent(REQPATH, "--out", folder / "packets.jsonl", "--no-probes", log="rival")
    # A busy machine can take seconds to place the uprobes.
    for _ in range(WARM_UPS_MAX if options.of_loop or options.right and not options.against_packets else 1):
        served(lab.start_users(50, options.warm_up, options.shapes))
        if options.no_probes:
            break
        if RULE.search(run(REQPATH, "status")) if options.cluster else f'"{options.warm_until}"' in records.read_text():
            break
    since_ns = time.time_ns() + int(1e9 * options.settle)
    served(lab.start_users(options.users, options.settle + options.seconds, options.shapes))
    status = run(REQPATH, "status") if options.cluster else ""
    summary = agent.stop()
    if options.against_packets:
        rival.stop()
    recorder.stop()

    title = f"{options.runtime} {options.load} {','.join(options.shapes)}"
    counts, faults = score(title, records, since_ns), re.findall(".*(?:probing|following|lost_probe_events).*", summary)
    if options.hindrance:
        others = [fault for fault in faults if options.hindrance not in fault]
        faults = others if others != faults else [*faults, f"the agent does not say that it needs {options.hindrance}"]
    if status and options.right >= 99 and not RULE.search(status):
        faults.append(f"the status does not name the rule:\n{status}")
    calls, right = (counts[what + " of the loop" * options.of_loop] for what in ("calls", "right"))
    if options.of_loop:
        print(f"{title}: the loop wrote {calls} calls, and {right} of them are right", flush=True)
    if calls < 500 or 100 * right < options.right * calls:
        faults.append(f"at least 500 calls are needed, and {options.right}% of them must be right")
    if options.of_loop and counts["right"] < RIGHT_OF_ALL_MIN * counts["calls"]:
        faults.append(f"{RIGHT_OF_ALL_MIN:.0%} of all calls must be right")
    if counts["surely wrong"] > max((1 - options.sure / 100) * counts["sure"], 0.001 * counts["calls"]):
        faults.append(f"sure links must be {options.sure:g}% right")
    if options.against_packets:
        plain = score(f"{title}, without probes", folder / "packets.jsonl", since_ns)
        if any(counts[what] < plain[what] - NOISE * counts["calls"] for what in ("right", "sure")):
            faults.append("probes must leave no fewer links right or sure")
        if counts["right"] < 0.9 * counts["calls"] and not counts["flagged"]:
            faults.append("an instance under 90% must be flagged")
    if faults:
        sys.exit("\n".join(f"{title}: FAILED: {fault}" for fault in faults))


if __name__ == "__main__":
    main()
