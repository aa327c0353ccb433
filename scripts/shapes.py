"""Generates the records of one process for each shape of request.

It shares nothing with `reqpath sim`. Requests arrive at random and never wait for each other, so there is no order or
shared lag to go by.
"""

import itertools
import json
import random
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

EPOCH_NS = 1_800_000_000 * 10**9
REQUESTS_MIN = 1500
SECONDS_MIN = 12


@dataclass
class Request:
    """Times are in milliseconds from its arrival."""

    rng: random.Random
    calls: list[tuple[str, float, float, bool]] = field(default_factory=list)

    def about(self, median: float, spread: float = 0.5) -> float:
        return median * self.rng.lognormvariate(0, spread)

    def react(self, at: float) -> float:
        return at + self.about(0.12)

    def send(self, method: str, at: float, latency: float = 60, has_failed: bool = False) -> float:
        """Returns when the call ends."""
        self.calls.append((method, at, at + self.about(latency), has_failed))
        return self.calls[-1][2]

    def chain(self, methods: list[str], at: float = 0) -> float:
        for method in methods:
            at = self.send(method, self.react(at))
        return at

    def burst(self, count: int, at: float) -> list[float]:
        """Returns the times at which so many calls leave, one right after another."""
        return list(itertools.accumulate((self.about(0.025) for _ in range(count - 1)), initial=self.react(at)))


# Each shape makes a request's calls, and returns the time of its response.
Shape = Callable[[Request], float]


def chain(length: int) -> Shape:
    return lambda request: request.react(request.chain([f"stage-{place}" for place in range(length)]))


def loop(turns_max: int) -> Shape:
    return lambda request: request.react(request.chain(["list"] + ["row"] * request.rng.randint(1, turns_max)))


def fan_out(methods: list[str]) -> Shape:
    def shape(request: Request) -> float:
        starts = request.burst(len(methods), request.chain(["auth"]))
        return request.react(request.chain(["merge"], max(map(request.send, methods, starts))))

    return shape


def gaps(draw: Callable[[Request], float]) -> Shape:
    def shape(request: Request) -> float:
        at = draw(request)
        for method in ("auth", "price", "tax"):
            at = request.send(method, at) + draw(request)
        return at

    return shape


def branches(request: Request) -> float:
    plans = [["user", "avatar", "badge"], ["feed", "ads"], ["cart", "price"]]
    starts = request.burst(len(plans), 0)
    return request.react(max(request.chain(plan[1:], request.send(plan[0], at)) for plan, at in zip(plans, starts)))


def window(request: Request) -> float:
    """Ten calls, three at a time."""
    ends = [request.send("item", at) for at in request.burst(3, request.chain(["list"]))]
    for _ in range(7):
        ends.sort()
        ends[0] = request.chain(["item"], ends[0])
    return request.react(max(ends))


def hedge(is_cancelled: bool) -> Shape:
    def shape(request: Request) -> float:
        start = request.react(request.chain(["auth"]))
        end = request.send("read", start)
        if end > (second_start := request.react(start + 80)):
            end = min(end, request.send("read", second_start))
            if is_cancelled:
                method, loser_start, _, _ = loser = max(request.calls[-2:], key=lambda call: call[2])
                end += request.about(0.03)
                request.calls[request.calls.index(loser)] = (method, loser_start, end, True)
        return request.react(request.chain(["render"], end))

    return shape


def retries(request: Request) -> float:
    at = request.react(request.chain(["auth"]))
    for attempt in range(3):
        if request.rng.random() < 0.8:
            break
        at = request.react(request.send("charge", at, 20, has_failed=True) + 25 * 2**attempt)
    return request.react(request.chain(["receipt"], request.send("charge", at)))


def fire_and_forget(request: Request) -> float:
    audit_at, response_at = request.burst(2, request.chain(["auth", "save"]))
    request.send("audit", audit_at)
    return response_at


SHAPES: dict[str, Shape] = {
    "chain-3": chain(3),
    "chain-30": chain(30),
    "loop-12": loop(12),
    "loop-40": loop(40),
    "fan-out-50": fan_out([f"region-{place}" for place in range(50)]),
    "shards-20": fan_out(["shard"] * 20),
    "branches": branches,
    "window": window,
    "hedge": hedge(is_cancelled=False),
    "hedge-cancelled": hedge(is_cancelled=True),
    "retries": retries,
    "fire-and-forget": fire_and_forget,
    "delay-5ms": gaps(lambda request: request.react(5)),
    "delay-50ms": gaps(lambda request: request.react(50)),
    "gaps-1ms": gaps(lambda request: request.about(1)),
    "gaps-0-2ms": gaps(lambda request: request.rng.uniform(0, 2)),
}


def generate(shape: Shape, at_once: int, seed: int, folder: Path) -> None:
    """Writes `spans.jsonl` and `truth.jsonl`."""
    rng = random.Random(seed)
    apart_ms = sum(shape(Request(rng)) for _ in range(500)) / 500 / at_once
    with (folder / "spans.jsonl").open("w") as spans, (folder / "truth.jsonl").open("w") as truth:

        def write(kind: str, method: str, start_ms: float, end_ms: float, has_failed: bool, parent: str | None) -> str:
            span_id, port = f"{rng.getrandbits(64):016x}", rng.randrange(20_000, 60_000)
            ports = (80, port) if kind == "server" else (port, 80)
            record = {"id": span_id, "host": "h", "service": "s", "instance": "s-1", "kind": kind}
            record |= {"method": f"GET /{method}", "local": f"192.0.2.1:{ports[0]}", "peer": f"192.0.2.2:{ports[1]}"}
            times = {"start_ns": EPOCH_NS + int(start_ms * 1e6), "end_ns": EPOCH_NS + int(end_ms * 1e6)}
            outcome = {"seq": rng.getrandbits(32), "status": 0 if has_failed else 200, "error": has_failed}
            print(json.dumps(record | times | outcome), file=spans)
            print(json.dumps({"id": span_id, "parent": parent}), file=truth)
            return span_id

        at = 0.0
        for _ in range(max(REQUESTS_MIN, int(SECONDS_MIN * 1000 / apart_ms))):
            at, request = at + rng.expovariate(1 / apart_ms), Request(rng)
            parent = write("server", "page", at, at + shape(request), False, None)
            for method, start, end, has_failed in request.calls:
                write("client", method, at + start, at + end, has_failed, parent)
