"""Fits the weights by which the matcher rates links and requests, or judges them. Needs numpy.

Each folder is one input's signs for one engine, from the link crate's `replay` example with `--features signs` and `--signs`.
"""

import argparse
import json
import re
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]
SOURCES = Path(__file__).parent.parent / "crates/2-trace/link/src"
WEIGHTS = {"search": SOURCES / "belief/rating/weights.rs", "flow": SOURCES / "flow/weights.rs"}
WAYS, UNITS = 8, 16
SURE, TINY = 0.9, 1e-3
#: An input gives this many times the square root of its links, and so many of its traces.
LINKS_KEPT, TRACES_KEPT = 40, 4000
#: An input whose traces have a larger calibration error gets more weight.
ERROR_MAX = 0.035
#: An input in which the engine rated fewer links is left out.
LINKS_MIN = 1000
ROUNDS, STEPS, BATCH = 8, 2500, 1024
LINK_STEPS, DECAY = 16_000, 1e-4


@dataclass
class Input:
    name: str
    instances: list[str]
    #: The first columns are the instance, the second at which it began, its confidence, and whether it is right.
    #: The next is its true trace.
    requests: Array
    #: After the same first four: whether it has a true parent, and the row of the request that it was given.
    calls: Array
    request_signs: int
    #: A request is no surer than its one path, where its signs give that.
    has_paths: bool

    @staticmethod
    def read(folder: Path) -> "Input":
        of_process, of_own, of_whole, of_link = map(len, sign_names(folder))
        of_request = of_process + of_own
        requests = np.fromfile(folder / "requests.f32", np.float32).reshape(-1, 5 + of_request + of_whole)
        calls = np.fromfile(folder / "calls.f32", np.float32).reshape(-1, 6 + of_link)
        instances = (folder / "instances.txt").read_text().splitlines()
        return Input(folder.name, instances, requests, calls, of_request, "path" in sign_names(folder)[2])

    @property
    def links(self) -> Array:
        return self.calls[self.calls[:, 5] >= 0]

    def link_signs(self, links: Array) -> Array:
        return np.hstack([self.requests[links[:, 5].astype(int), 5 : 5 + self.request_signs], links[:, 6:]])

    def whole_signs(self, confidences: Array) -> tuple[Array, Array]:
        """The first of their own rests on the least sure link, and each request's ceiling is returned too."""
        links, signs = self.links, self.requests[:, 5:].copy()
        rows, least = links[:, 5].astype(int), np.ones(len(signs), np.float32)
        np.minimum.at(least, rows, confidences)
        signs[:, self.request_signs] = np.log(1 / np.clip(least, TINY, 1 - TINY) - 1)
        if not self.has_paths:
            return signs, least
        path, pathless = signs[:, self.request_signs + 1 : self.request_signs + 3].T
        return signs, np.minimum(least, np.maximum(pathless, 1 / (1 + np.exp(path))))


def sign_names(folder: Path) -> list[list[str]]:
    return [line.split() for line in (folder / "signs.txt").read_text().splitlines()]


def probability(signs: Array, weights: Array) -> Array:
    """The last row of the weights is their base."""
    result: Array = 1 / (1 + np.exp(np.clip(signs @ weights[:-1] + weights[-1], -30, 15)).sum(axis=1))
    return result


def confidence(signs: Array, weights: Array) -> Array:
    """Of links. The last two rows of the weights are the units' base and shifts, and the last sign but one is distrust."""
    sums = signs @ weights[:-2] + weights[-2]
    result: Array = 1 / (1 + np.exp(signs[:, -2] + sums / np.sqrt(1 + sums**2) @ weights[-1]))
    return result


class Adam:
    def __init__(self, weights: Array) -> None:
        self.weights, self.slope, self.variance = weights, np.zeros_like(weights), np.zeros_like(weights)

    def step(self, gradient: Array, rate: float) -> None:
        self.slope += 0.1 * (gradient - self.slope)
        self.variance += 0.01 * (gradient**2 - self.variance)
        self.weights -= rate * self.slope / (np.sqrt(self.variance) + 1e-8)


def calibration_error(said: Array, right: Array) -> float:
    return float(np.abs(np.bincount(np.minimum(said * 10, 9).astype(int), said - right)).sum() / len(said))


def fit(signs: Array, right: Array, start: Array, stress: Callable[[Array | None], Array]) -> Array:
    """Minimises the log loss by Adam. Before each round, `stress` weighs the rows by the last round's probabilities.

    It starts from earlier weights. Ways that those leave empty start at random.
    """
    rng = np.random.default_rng(0)
    mean, spread = signs.mean(axis=0), signs.std(axis=0) + 1e-3
    scaled = np.hstack([(signs - mean) / spread, np.ones((len(signs), 1))]).astype(np.float32)
    weights = (0.3 * rng.random((scaled.shape[1], WAYS)) ** 4).astype(np.float32)
    weights[-1] = -5
    is_used = start[:-1].any(axis=0)
    weights[:, is_used] = np.vstack([start[:-1] * spread[:, None], start[-1] + mean @ start[:-1]])[:, is_used]
    adam, said = Adam(weights), None
    for turn in range(ROUNDS):
        chances = stress(said)
        for step, rows in enumerate(rng.choice(len(signs), (STEPS, BATCH), p=chances / chances.sum())):
            odds = np.exp(np.clip(scaled[rows] @ weights, -30, 15))
            total = odds.sum(axis=1)
            gradient = scaled[rows].T @ (odds * ((right[rows] - 1 / (1 + total)) / total / BATCH)[:, None])
            gradient[:-1] += 5e-5
            adam.step(gradient, 0.03 * (1 - step / STEPS) / (1 + turn / 4))
            weights[:-1] = np.maximum(weights[:-1], 0)
        said = probability(scaled[:, :-1], weights)
    plain = np.round(weights[:-1] / spread[:, None], 2)
    return np.vstack([plain, np.round(weights[-1] - mean @ plain, 2)]).astype(np.float32)


def fit_links(folders: list[Path]) -> Array:
    """Minimises the log loss. Weights decay, so that a link keeps its trust where the inputs say nothing."""
    rng, parts = np.random.default_rng(0), []
    for source in map(Input.read, folders):
        links = rng.permutation(source.links)[: int(LINKS_KEPT * len(source.links) ** 0.5)]
        parts.append((source.link_signs(links), links[:, 3]))
    signs, right = (np.concatenate([part[column] for part in parts]) for column in (0, 1))
    mean, spread = signs.mean(axis=0), np.maximum(signs.std(axis=0), 0.3)
    scaled = np.hstack([(signs - mean) / spread, np.ones((len(signs), 1))]).astype(np.float32)
    weights = np.vstack([rng.normal(0, 0.1, (scaled.shape[1], UNITS)), np.zeros(UNITS)]).astype(np.float32)
    adam = Adam(weights)
    for step in range(LINK_STEPS):
        rows = rng.integers(len(signs), size=BATCH)
        sums = scaled[rows] @ weights[:-1]
        squash = 1 / np.sqrt(1 + sums**2)
        excess = (right[rows] - 1 / (1 + np.exp(signs[rows, -2] + sums * squash @ weights[-1]))) / BATCH
        gradient = np.vstack([scaled[rows].T @ (excess[:, None] * weights[-1] * squash**3), excess @ (sums * squash)])
        adam.step(gradient + DECAY * weights, 0.01 * (1 - step / LINK_STEPS))
    plain = np.round(weights[:-2] / spread[:, None], 2)
    return np.round(np.vstack([plain, weights[-2] - mean @ plain, weights[-1]]), 2).astype(np.float32)


def of_traces(trace: Array, said: Array, right: Array) -> tuple[Array, Array]:
    """A trace is exact if all its requests are."""
    return np.exp(np.bincount(trace, np.log(said + 1e-30))), np.bincount(trace, 1 - right) == 0


def fit_requests(folders: list[Path], link_weights: Array, start: Array) -> Array:
    rng, parts = np.random.default_rng(0), []
    for source in map(Input.read, folders):
        signs, ceiling = source.whole_signs(confidence(source.link_signs(source.links), link_weights))
        _, trace = np.unique(source.requests[:, 4], return_inverse=True)
        kept = (rng.random(trace.max() + 1) < TRACES_KEPT / trace.max())[trace]
        parts.append(
            (signs[kept], source.requests[kept, 3], ceiling[kept], np.unique(trace[kept], return_inverse=True)[1])
        )
    sizes = np.array([len(part[1]) for part in parts])
    weights = np.array([(len(part[3]) / part[3].max()) ** 0.6 for part in parts]) / sizes

    def stress(said: Array | None) -> Array:
        for place, own in enumerate([] if said is None else np.split(said, np.cumsum(sizes)[:-1])):
            _, right, ceiling, trace = parts[place]
            error = calibration_error(*of_traces(trace, np.minimum(own, ceiling), right))
            weights[place] *= np.clip(error / ERROR_MAX, 1, 3) ** 0.5
        return np.repeat(weights, sizes)

    signs, right = (np.concatenate([part[column] for part in parts]) for column in (0, 1))
    fitted = fit(signs, right, start, stress)

    def trace_error(weights: Array) -> float:
        rated = (
            of_traces(trace, np.minimum(probability(own, weights), top), exact) for own, exact, top, trace in parts
        )
        return sum(calibration_error(*it) ** 2 * len(part[1]) ** 0.5 for it, part in zip(rated, parts))

    # A trace multiplies many small risks, which the log loss hardly feels. So their slope and level are set by traces.
    base = np.eye(len(fitted), dtype=np.float32)[:, -1:]
    tilted = (
        np.round(slope * fitted + shift * base, 2)
        for slope in np.arange(1, 1.5, 0.1)
        for shift in (-0.1, 0.1, 0.3, 0.5)
    )
    return min([fitted, *tilted], key=trace_error)


def judge(source: Input, link_weights: Array, whole_weights: Array) -> str:
    links = source.links
    said, right, instance = confidence(source.link_signs(links), link_weights), links[:, 3], links[:, 0].astype(int)
    calls = np.bincount(instance)
    is_good = (np.bincount(instance, right) > 0.97 * calls) & (calls > 500)
    timid = (is_good & (np.bincount(instance, said >= SURE) < 0.9 * calls)).sum()
    signs, ceiling = source.whole_signs(said)
    whole, exact = np.minimum(probability(signs, whole_weights), ceiling), source.requests[:, 3]
    _, trace = np.unique(source.requests[:, 4], return_inverse=True)
    of_trace, is_exact = of_traces(trace, whole, exact)
    return (
        f"{source.name:36} links {right.mean():6.1%} said {said.mean():6.1%} error {calibration_error(said, right):5.1%}"
        f" | requests {exact.mean():6.1%} said {whole.mean():6.1%} error {calibration_error(whole, exact):5.1%}"
        f" | traces {is_exact.mean():6.1%} said {of_trace.mean():6.1%} error {calibration_error(of_trace, is_exact):5.1%}"
        f" | timid {timid} of {is_good.sum()}"
    )


def write_weights(file: Path, names: list[list[str]], link_weights: Array, whole_weights: Array) -> None:
    def row(weights: Array) -> str:
        return "[" + ", ".join(f"{weight + 0:.2f}" for weight in weights) + "]"

    def table(name: str, signs: list[str], weights: Array) -> str:
        rows = "".join(f"    {row(weights)}, // {sign}\n" for sign, weights in zip(signs, weights))
        width = "UNITS" if name.startswith("LINK") else "WAYS"
        return f"pub const {name}: [[f32; {width}]; {len(signs)}] = [\n{rows}];\n"

    parts = ["//! Written by `scripts/fit_ratings.py`. Each column is a unit, or a way of being wrong.\n"]
    parts += ["#![allow(clippy::approx_constant)]\n", "use crate::rating::odds::{LogOdds, Sums, UNITS, Units, WAYS};\n"]
    for kind, own, weights in ("LINK", names[3], link_weights), ("WHOLE", names[2], whole_weights):
        tables = zip(
            ["PROCESS", "REQUEST", kind], [*names[:2], own], np.split(weights, np.cumsum([*map(len, names[:2])]))
        )
        parts += [table(f"{kind}_BY_{source}", signs, rows) for source, signs, rows in tables]
        if kind == "LINK":
            parts += [f"pub const LINK_BASE: Units = Sums({row(weights[-2])});\n"]
            parts += [f"pub const LINK_SHIFTS: [f32; UNITS] = {row(weights[-1])};\n"]
    parts += [f"pub const WHOLE_BASE: LogOdds = Sums({row(whole_weights[-1])});\n"]
    file.write_text("\n".join(parts))


def read_weights(file: Path) -> tuple[Array, Array]:
    first, second = file.read_text().split("WHOLE_BY_PROCESS")
    link, whole = ([json.loads(row) for row in re.findall(r"\[[-0-9., ]+\]", part)] for part in (first, second))
    return np.array(link, np.float32), np.array(whole, np.float32)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("engine", choices=WEIGHTS)
    parser.add_argument("folders", nargs="+", type=Path)
    parser.add_argument("--judge", action="store_true", help="keep the present weights")
    parser.add_argument("--requests", action="store_true", help="only refine those of requests")
    parser.add_argument("--links", action="store_true", help="only fit those of links")
    arguments = parser.parse_args()
    arguments.folders = [it for it in arguments.folders if len(Input.read(it).links) >= LINKS_MIN]
    names, file = sign_names(arguments.folders[0]), WEIGHTS[arguments.engine]
    if not arguments.judge:
        link_weights, whole_weights = read_weights(file)
        if not arguments.requests:
            link_weights = fit_links(arguments.folders)
        if not arguments.links:
            whole_weights = fit_requests(arguments.folders, link_weights, whole_weights)
        write_weights(file, names, link_weights, whole_weights)
    for source in map(Input.read, arguments.folders):
        print(judge(source, *read_weights(file)), flush=True)


if __name__ == "__main__":
    main()
