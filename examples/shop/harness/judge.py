"""Compares the cluster's traces with the truth."""

import socket
from collections import defaultdict
from dataclasses import dataclass
from typing import Any

from .truth import TLS_PORT, Span, Truth, ends, port_of

Trace = dict[str, Any]
CALLERS = ["edge", "storefront", "catalog", "payments"]


@dataclass
class Share:
    right: int = 0
    total: int = 0

    def add(self, is_right: bool) -> None:
        self.right += is_right
        self.total += 1

    def __float__(self) -> float:
        return self.right / max(self.total, 1)

    def __str__(self) -> str:
        return f"{float(self):7.2%} of {self.total}"


@dataclass
class Phase:
    name: str
    from_ns: int
    until_ns: int

    def holds(self, span: Span) -> bool:
        return bool(self.from_ns <= span["raw_start_ns"] < self.until_ns)


def link_shares(spans: list[Span], truth: Truth, visits: set[str]) -> dict[str, Share]:
    """Every call of these visits counts, so one with no span or no parent is wrong."""
    marks = truth.marks(spans)
    found = {(span["kind"], marks[span["id"]]): marks.get(span["parent"]) for span in spans if span["id"] in marks}
    callers = {socket.gethostbyname(name): name for name in CALLERS}
    calls = [(callers[address], port, mark) for address, port, mark in truth.calls() if address in callers]
    calls += [("storefront", TLS_PORT, mark) for logged in truth.tls.values() for mark in logged]
    shares: dict[str, Share] = defaultdict(Share)
    for caller, port, mark in calls:
        if mark.partition(".")[0] in visits:
            is_right = found.get(("client", mark)) == mark.rpartition(".")[0]
            shares[f"calls from {caller}"].add(is_right)
            if port == TLS_PORT:
                shares["calls from storefront over TLS"].add(is_right)
            # The storefront's only calls to this port go to the proxy, which has no agent.
            if (caller, port) != ("storefront", 8080):
                shares["joins over TLS" if port == TLS_PORT else "joins"].add(found.get(("server", mark)) == mark)
    return dict(sorted(shares.items()))


def requests_at_once(spans: list[Span], phase: Phase) -> float:
    """The storefront's mean over the phase."""
    served = [span for span in spans if (span["host"], span["kind"]) == ("storefront", "server") and span["raw_end_ns"]]
    overlaps = (min(span["raw_end_ns"], phase.until_ns) - max(span["raw_start_ns"], phase.from_ns) for span in served)
    return float(sum(overlap for overlap in overlaps if overlap > 0) / (phase.until_ns - phase.from_ns))


def blame_share(traces: list[Trace], phase: Phase, broken_port: int) -> Share:
    """Of the customers' requests that failed, those whose first failure is a call to the broken back end."""
    share = Share()
    for trace in traces:
        by_id = {span["id"]: span for span in trace["spans"]}
        for span in trace["spans"]:
            if (span["host"], span["kind"]) == ("edge", "server") and span["error"] and phase.holds(span):
                first = by_id.get(trace["first_failure"])
                share.add(first is not None and port_of(ends(first)[1]) == broken_port)
    return share
