"""Measures how many links timing could give at best, by an oracle that is told nearly all of the truth.

For each step of each plan in turn, the oracle knows every other link, which calls belong to the step, and the true
distributions of the gaps before and after it, for each quarter of a second or each 40 requests. It also knows the true
distribution of how far out of turn a call leaves. An exact assignment then gives the step's calls to its requests.
Below 90%, gaps and order hold too little. Above it, a matcher that is told less may still be unable to get there.
"""

import argparse
import json
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray
from scipy.ndimage import gaussian_filter1d
from scipy.optimize import linear_sum_assignment

Record = dict[str, Any]
Array = NDArray[np.float64]
PERIOD_NS = 250e6
PERIOD_REQUESTS_MIN = 40
#: Requests are assigned in blocks of this many, and each block is told which calls are its own.
BLOCK = 1500
IMPOSSIBLE = -1e6
BINS = 400


@dataclass
class Move:
    """One call, with the events of its request on either side."""

    trigger_ns: int
    start_ns: int
    end_ns: int
    #: The request's first message after the call's return, and whether that return was the last before it.
    next_ns: int
    sets_off_next: bool
    #: The places of its trigger and of itself in their connections, which order the messages of one packet.
    trigger_seq: int
    seq: int


def moves_of(request: Record, calls: list[Record]) -> Iterator[tuple[tuple[str, str, int], Move]]:
    calls.sort(key=lambda call: (call["start_ns"], call["seq"]))
    outputs = [call["start_ns"] for call in calls] + [request["end_ns"]]
    ends = [call["end_ns"] for call in calls]
    made: Counter[str] = Counter()
    for place, call in enumerate(calls):
        start, end = call["start_ns"], call["end_ns"]
        sent = [(it["start_ns"], it["seq"]) for it in [request, *calls[:place]]]
        trigger, trigger_seq = max(sent + [(it["end_ns"], it["seq"]) for it in calls if it["end_ns"] < start])
        following = min((it for it in outputs if it >= end), default=2**62)
        is_last = following < 2**62 and end == max(it for it in ends if it <= following)
        made[call["method"]] += 1
        move = Move(trigger, start, end, following, is_last, trigger_seq, call["seq"])
        yield (request["method"], call["method"], made[call["method"]]), move


def log_density(values: Array, truth: Array, scale: float, smoothing: float) -> Array:
    """By a smoothed histogram of the true values, whose bins widen in proportion from `scale` on."""

    def bins(it: Array) -> NDArray[np.intp]:
        return np.array(np.clip(BINS / 2 + 12 * np.arcsinh(it / scale), 0, BINS - 1), dtype=np.intp)

    counts = gaussian_filter1d(np.bincount(bins(truth), minlength=BINS).astype(float), smoothing) + 1e-4
    logs: Array = np.log(counts / counts.sum() / np.cosh((np.arange(BINS) - BINS / 2) / 12))
    return logs[bins(values)]


def right_links(moves: list[Move]) -> list[int]:
    """By the gaps alone, and with the order too. Rows are requests and columns calls, so the truth is the diagonal."""
    origin = moves[0].trigger_ns
    columns = [[it.trigger_ns, it.start_ns, it.end_ns, it.next_ns] for it in moves]
    trigger, start, end, following = (np.array(columns) - origin).T.astype(float)
    sets_off = np.array([it.sets_off_next for it in moves])
    before, after = start - trigger[:, None], following[:, None] - end
    score = np.where((before < 0) | (after < 0), IMPOSSIBLE, 0.0)
    first = 0
    while first < len(moves):
        last = max(first + PERIOD_REQUESTS_MIN, int(np.searchsorted(trigger, trigger[first] + PERIOD_NS)))
        rows = np.arange(first, len(moves) if last + PERIOD_REQUESTS_MIN > len(moves) else last)
        score[rows] += log_density(before[rows], before[rows, rows], 1e4, 3)
        for alike in (rows[sets_off[rows]], rows[~sets_off[rows]]):
            score[alike] += log_density(after[alike], after[alike, alike], 1e4, 3)
        first = rows[-1] + 1
    turns = np.argsort(np.lexsort(([it.seq for it in moves], start)))
    overtaken = (turns - np.arange(len(moves))[:, None]).astype(float)
    ordered = score + log_density(overtaken, np.diag(overtaken), 1.0, 1)
    shuffle = np.random.default_rng(1).permutation(len(moves))
    picks = (shuffle[linear_sum_assignment(it[:, shuffle], maximize=True)[1]] for it in (score, ordered))
    return [int((it == np.arange(len(moves))).sum()) for it in picks]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="with spans.jsonl and truth.jsonl")
    parser.add_argument("instances", nargs="+", help="parts of their names")
    parser.add_argument("--seconds", nargs=2, type=float, default=[0, 1e9], help="only requests that began then")
    arguments = parser.parse_args()
    with open(arguments.folder / "spans.jsonl") as lines:
        chosen = (json.loads(line) for line in lines if any(part in line for part in arguments.instances))
        spans = {
            it["id"]: it for it in chosen if it["end_ns"] and any(p in it["instance"] for p in arguments.instances)
        }
    calls = defaultdict(list)
    with open(arguments.folder / "truth.jsonl") as lines:
        for link in map(json.loads, lines):
            if link["parent"] in spans and spans.get(link["id"], {}).get("kind") == "client":
                calls[link["parent"]].append(spans[link["id"]])
    origin = min(span["start_ns"] for span in spans.values())
    steps: dict[str, dict[tuple[str, str, int], list[Move]]] = defaultdict(lambda: defaultdict(list))
    for parent, own in calls.items():
        request = spans[parent]
        if arguments.seconds[0] <= (request["start_ns"] - origin) / 1e9 < arguments.seconds[1]:
            for step, move in moves_of(request, own):
                steps[f"{request['host']}/{request['instance']}"][step].append(move)
    for instance, by_step in sorted(steps.items()):
        right, links = np.zeros(2), 0
        for moves in by_step.values():
            moves.sort(key=lambda move: (move.trigger_ns, move.trigger_seq))
            right += np.sum([right_links(moves[at : at + BLOCK]) for at in range(0, len(moves), BLOCK)], axis=0)
            links += len(moves)
        print(f"{instance}: {links} links, {right[0] / links:.1%} by gaps, {right[1] / links:.1%} with order")


if __name__ == "__main__":
    main()
