"""Measures the tables of docs/reference/accuracy.md: each input is linked with `reconstruct --live` and scored.

Inputs are made once and kept in the work folder, and so are each program's scores. With `--against`, a figure that is
over 0.2 points lower than that program's is marked, and so is each broken promise about confidence.
"""

import argparse
import hashlib
import json
import re
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import shapes

Score = dict[str, Any]
EXAMPLES = Path(__file__).parent.parent / "examples/workloads"
EVIDENCE = r's/, ?"(req_bytes|resp_bytes|thread|end_thread|shares)": ?"?[0-9a-f]+"?//g'
SHARES = {
    "links": "inferred links",
    "slow phase": "inferred links: incident",
    "failed": "inferred links: failed",
    "busy": "inferred links: busy",
    "exact traces": "exact traces",
    "culprit": "first failure: service",
    "background": "background calls left alone",
}
MEAN_REQUEST_S = 0.6
WORKLOAD = """
seconds = {seconds}
cells = 1
domains = [{{ name = "plot", runtime = "{runtime}" }}]

[runtime.spread]
cores = 64
work_us = [{gap_us}, 0.7]
send_us = [40, 0.5]

[[service]]
name = "front"
users_per_s = {rate}
endpoint = [
  {{ method = "GET /chain", plan = [{{ call = ["a"] }}, {{ call = ["b"] }}, {{ call = ["c"] }}] }},
  {{ method = "GET /fan", plan = [{{ call = ["a", "b", "d"] }}, {{ call = ["c"] }}] }},
  {{ method = "GET /cache", plan = [{{ call = ["d"] }}, {{ call = ["b"], chance = 0.3 }}] }},
  {{ method = "GET /loop", plan = [{{ call = ["b"] }}, {{ call = ["c"], times = [1, 6] }}] }},
]
"""
CALLEE = """
[[service]]
name = "{name}"
runtime = "database"
no_agent = true
endpoint = [{{ method = "GET /{name}", plan = [{{ wait_ms = [185, 0.5] }}] }}]
"""


def gap_workload(runtime: str, at_once: int, gap_us: int) -> str:
    """One process with four plans."""
    rate = at_once / MEAN_REQUEST_S
    workload = WORKLOAD.format(seconds=max(20, round(2000 / rate)), runtime=runtime, gap_us=gap_us, rate=rate)
    return workload + "".join(CALLEE.format(name=name) for name in "abcd")


@dataclass(frozen=True)
class Input:
    name: str
    #: One of these four says where it comes from: arguments of `reqpath sim`, a shape or a gap in µs with so many
    #: requests at once, or a folder.
    sim: str = ""
    shape: tuple[str, int] | None = None
    gap: tuple[int, int] | None = None
    recording: Path | None = None
    keeps_evidence: bool = False


def simulated(is_quick: bool) -> Iterator[Input]:
    if is_quick:
        yield Input("busy-short", "busy --seconds 10")
        yield Input("incident-short", "incident --seconds 9 --incident 4..8")
        yield Input("marrowgate-short", "marrowgate --scale 0.02 --seconds 12")
        storm = "production --scale 0.02 --seconds 10 --incident 5..9"
        yield Input("production-short", storm)
        yield Input("production-short+evidence", storm + " --evidence", keeps_evidence=True)
        yield from (Input(f"{name}-100", shape=(name, 100)) for name in ("loop-12", "branches", "hedge", "window"))
        return
    yield Input("busy", "busy")
    yield Input("incident", "incident")
    yield Input("marrowgate", "marrowgate --scale 0.1 --seconds 10")
    storm = "production --scale 0.02 --seconds 30 --incident 10..25"
    yield Input("production", storm)
    yield Input("production+evidence", storm + " --evidence", keeps_evidence=True)
    yield Input("production+probes", storm + " --probes", keeps_evidence=True)
    yield Input("stack", f"{EXAMPLES}/stack.toml --seconds 30")
    yield Input("stack-overloaded", f"{EXAMPLES}/stack.toml --seconds 30 --burst 3 --load-during 0..5")
    yield Input("saturated-cold", f"{EXAMPLES}/saturated.toml")
    yield Input("saturated-warm", f"{EXAMPLES}/saturated.toml --seconds 9 --load 0.5 --load-during 0..4")
    yield Input("crowded", f"{EXAMPLES}/crowded.toml")
    for gap in (2500, 500), (4000, 500), (6000, 500), (12000, 500), (10000, 100):
        yield Input(f"gaps-{gap[0]}us-{gap[1]}", gap=gap)
    yield from (Input(f"{name}-{count}", shape=(name, count)) for name in shapes.SHAPES for count in (10, 100, 500))


def recorded(folders: list[Path]) -> Iterator[Input]:
    for folder in folders:
        yield Input(folder.name, recording=folder)
        if re.search(rb'"(thread|shares)": ?["1-9]', run("zstd", "-dcf", *folder.glob("spans.jsonl*")).stdout):
            yield Input(folder.name + "+evidence", recording=folder, keeps_evidence=True)


def run(*command: object) -> subprocess.CompletedProcess[bytes]:
    return subprocess.run(list(map(str, command)), check=True, capture_output=True)


def make(source: Input, seed: int, reqpath: Path, folder: Path) -> None:
    with tempfile.TemporaryDirectory(dir=folder.parent) as name:
        raw, made = source.recording or Path(name), Path(name, "made")
        if source.shape:
            shapes.generate(shapes.SHAPES[source.shape[0]], source.shape[1], seed, raw)
        elif source.gap:
            (raw / "gaps.toml").write_text(gap_workload("spread", source.gap[1], source.gap[0]))
            run(reqpath, "sim", raw / "gaps.toml", "--seed", seed, "--out", raw)
        elif source.sim:
            run(reqpath, "sim", *source.sim.split(), "--seed", seed, "--out", raw)
        made.mkdir()
        pack = 'zstd -dcf "$1" | LC_ALL=C sed -E "$2" | zstd -1 -o "$3"'
        for file, edit in ("spans.jsonl", "" if source.keeps_evidence else EVIDENCE), ("truth.jsonl", ""):
            run("bash", "-o", "pipefail", "-c", pack, "-", next(raw.glob(file + "*")), edit, made / f"{file}.zst")
        shutil.move(made, folder)


def score(reqpath: Path, scorer: Path, folder: Path) -> Score:
    with reqpath.open("rb") as program:
        kept = folder / f"{hashlib.file_digest(program, 'sha1').hexdigest()}.json"
    if not kept.exists():
        with tempfile.NamedTemporaryFile(dir=folder) as traces:
            linking = run(reqpath, "reconstruct", folder / "spans.jsonl.zst", "--live", "--out", traces.name)
            scoring = subprocess.run([scorer, "score", folder, traces.name, "--json"], capture_output=True, check=False)
        kept.write_text(json.dumps(json.loads(scoring.stdout) | {"warned": b"expected to be right" in linking.stderr}))
    result: Score = json.loads(kept.read_text())
    return result


def figures(result: Score, by_service: bool) -> dict[str, float]:
    shares = {label: result["shares"][name] for label, name in SHARES.items() if name in result["shares"]}
    return {label: it["percent"] for label, it in (shares | (result["services"] if by_service else {})).items()}


def measure(arguments: argparse.Namespace, source: Input, seed: int) -> str:
    folder = arguments.work / (source.name if source.recording else f"{source.name}.{seed}")
    if not folder.exists():
        make(source, seed, arguments.reqpath, folder)
    if arguments.inputs_only:
        return str(folder)
    result = score(arguments.reqpath, arguments.reqpath, folder)
    before = (
        figures(score(arguments.against, arguments.reqpath, folder), arguments.by_service) if arguments.against else {}
    )
    cells = []
    for label, percent in figures(result, arguments.by_service).items():
        change = percent - before.get(label, percent)
        cells.append(f"{label} {percent:.2f}" + f" ({change:+.2f}{' LOWER' * (change < -0.2)})" * (label in before))
    trace_error, worst = result["trace_calibration_error_percent"] or 0, result["sure_links_worst_window"]
    cells.append(f"rated sure {result['shares'].get('links rated sure', {}).get('percent', 0):.0f}")
    cells += [f"worst 5 s {worst[0]:.0f}" + " MISS" * (worst[0] < 80)] if worst else []
    cells.append(
        f"calibration {result['calibration_error_percent']}, of traces {trace_error}" + " MISS" * (trace_error > 5)
    )
    cells += ["warned"] * result["warned"] + [f"FAULT {fault}" for fault in result["faults"]]
    return f"{folder.name:30} " + " | ".join(cells)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reqpath", type=Path)
    parser.add_argument("--work", type=Path, required=True, help="a folder for inputs and scores")
    parser.add_argument("--against", type=Path, help="another build to compare with")
    parser.add_argument("--quick", action="store_true", help="a few short inputs")
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--recordings", nargs="+", type=Path, default=[], help="more folders of spans and truth")
    parser.add_argument("--only", default="", help="a regular expression for the inputs' names")
    parser.add_argument("--by-service", action="store_true")
    parser.add_argument("--inputs-only", action="store_true", help="make the inputs, and print their folders")
    parser.add_argument("--jobs", type=int, default=2)
    arguments = parser.parse_args()

    arguments.work.mkdir(parents=True, exist_ok=True)
    runs = [(source, seed) for source in simulated(arguments.quick) for seed in arguments.seeds]
    runs += [(source, 0) for source in recorded(arguments.recordings)]
    with ProcessPoolExecutor(arguments.jobs) as pool:
        for row in [pool.submit(measure, arguments, *it) for it in runs if re.search(arguments.only, it[0].name)]:
            print(row.result(), flush=True)


if __name__ == "__main__":
    main()
