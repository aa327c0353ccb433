"""Holds each request's tree, as the cluster shows it, against the calls that the services logged for that request."""

import random
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

Json = dict[str, Any]
# An agent's clock may be this far from a program's.
SLACK_NS = 200_000
# The calls that proxies make for a route, which they do not log.
PASSED_ON = {"GET /orders/{id}": ["edge"], "POST /orders": ["edge"], "GET /track/{id}": ["edge", "track"]}
NAMELESS = {"TLS", "TCP", "unknown"}


class Call(NamedTuple):
    host: str
    from_ns: int
    until_ns: int
    name: str


class Request(NamedTuple):
    reference: str
    port: str
    from_ns: int
    until_ns: int
    name: str


@dataclass
class Score:
    """By each call's host and name."""

    made: Counter[str] = field(default_factory=Counter)
    named: Counter[str] = field(default_factory=Counter)
    nameless: Counter[str] = field(default_factory=Counter)
    foreign: Counter[str] = field(default_factory=Counter)
    # A message is right if its consumer and all of that one's calls are in the tree, and none for another message.
    messages: int = 0
    right_messages: int = 0

    def show(self) -> None:
        for call, made in sorted(self.made.items()):
            others = f"{self.nameless[call]} nameless, {self.foreign[call]} of other requests"
            print(f"  {call:36} {self.named[call]:5} of {made:5}; {others}")


def read_logs(folder: Path, from_ns: int, until_ns: int) -> tuple[list[Request], dict[str, list[Call]]]:
    requests, calls = [], defaultdict(list)
    for log in folder.glob("*.log"):
        for line in log.read_text(errors="replace").splitlines():
            # Celery puts words of its own before a task's output.
            match line[max(0, line.find("call ")) :].split():
                case ["call", reference, host, start, end, *name] if start.isdigit():
                    calls[reference].append(Call(host, int(start), int(end), " ".join(name)))
                case ["request", reference, port, start, end, _, *name] if from_ns <= int(start) < until_ns:
                    requests.append(Request(reference, port, int(start), int(end), " ".join(name)))
    return requests, calls


def score(folder: Path, times_ns: tuple[int, int], traces: list[Json], tree: Callable[[str], Json], most: int) -> Score:
    requests, calls = read_logs(folder, *times_ns)
    requests = random.Random(0).sample(requests, min(most, len(requests)))
    roots = defaultdict(list)
    for trace in traces:
        root = next(span for span in trace["spans"] if span["parent"] is None)
        if root["kind"] == "server" and root["local"].endswith((":443", ":8081")):
            roots[root["peer"].rpartition(":")[2]].append((root["raw_start_ns"], trace["trace_id"]))

    def spans_of(request: Request) -> list[Json]:
        found = [id for at_ns, id in roots[request.port] if request.from_ns - SLACK_NS <= at_ns <= request.until_ns]
        return list(tree(found[0])["spans"]) if found else []

    result, scored = Score(), {(call.host, call.name) for made in calls.values() for call in made}
    with ThreadPoolExecutor(4) as pool:
        for request, spans in zip(requests, pool.map(spans_of, requests), strict=True):
            proxies = PASSED_ON.get(request.name, [])
            made = calls[request.reference] + [Call(host, *request[2:]) for host in proxies]
            left = [span for span in spans if span["kind"] == "client" or span.get("exchange") == "process"]
            missed = [call for call in made if not take(call, left, result)]
            foreign = [it for it in left if (it["host"], it["method"]) in scored]
            result.foreign.update(f"{it['host']} {it['method']}" for it in foreign)
            # The user's own call has only its server's side.
            take(Call(spans[0]["host"] if spans else "", *request[2:]), spans[:1], result, "users")
            for host in (call.host for call in made if call.name.startswith("process ")):
                result.messages += 1
                has_foreign = any(it["host"] == host and it["kind"] == "client" for it in foreign)
                result.right_messages += all(call.host != host for call in missed) and not has_foreign
    return result


def take(call: Call, spans: list[Json], result: Score, caller: str = "") -> bool:
    """Takes the call's span out of the list."""
    key = f"{caller or call.host} {call.name}"
    result.made[key] += 1
    for names, count in [({call.name}, result.named), (NAMELESS, result.nameless)]:
        for span in spans:
            is_then = call.from_ns - SLACK_NS <= int(span["raw_start_ns"]) <= call.until_ns + SLACK_NS
            if span["host"] == call.host and span["method"] in names and is_then:
                spans.remove(span)
                count[key] += 1
                return True
    return False
