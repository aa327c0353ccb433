"""Plots accuracy against concurrency and against the spread of gaps, beside greedy matching.

usage: plot_accuracy.py REQPATH OUT.svg
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

import matplotlib.pyplot as plt
from measure_accuracy import gap_workload

CONCURRENCIES = [1, 5, 20, 100, 500, 1000, 2000]
MEDIAN_GAPS_US = [50, 150, 400, 1000, 2500, 6000]
MATCHERS = {"belief": "reqpath", "greedy": "greedy"}


def percents_right(reqpath: str, runtime: str, concurrency: int, gap_us: int) -> dict[str, float]:
    """Simulates one process, and links it from times and methods alone with each matcher."""

    def run(*arguments: str | Path) -> str:
        return subprocess.run([reqpath, *arguments], check=True, capture_output=True, text=True).stdout

    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        spans, traces = folder / "spans.jsonl", folder / "traces.jsonl"
        (folder / "workload.toml").write_text(gap_workload(runtime, concurrency, gap_us))
        run("sim", folder / "workload.toml", "--seed", "301", "--out", folder)
        records = (json.loads(line) | {"req_bytes": 0, "resp_bytes": 0} for line in spans.read_text().splitlines())
        spans.write_text("".join(json.dumps(record) + "\n" for record in records))
        percents = {}
        for matcher in MATCHERS:
            run("reconstruct", spans, "--matcher", matcher, "--out", traces)
            score = json.loads(run("score", folder, traces, "--json"))
            percents[matcher] = score["shares"]["inferred links"]["percent"]
    print(runtime, concurrency, gap_us, percents, flush=True)
    return percents


def main(reqpath: str, out: str) -> None:
    plt.rcParams["svg.fonttype"] = "none"
    figure = plt.figure(figsize=(10, 4), layout="constrained")
    panels = [
        ("Requests at once (Go runtime)", CONCURRENCIES, [("go", count, 100) for count in CONCURRENCIES]),
        ("Median gap in µs (500 at once, no order)", MEDIAN_GAPS_US, [("spread", 500, gap) for gap in MEDIAN_GAPS_US]),
    ]
    for place, (label, values, settings) in enumerate(panels, start=1):
        axes = figure.add_subplot(1, len(panels), place)
        results = [percents_right(reqpath, *setting) for setting in settings]
        for matcher, name in MATCHERS.items():
            axes.plot(values, [result[matcher] for result in results], marker="o", label=name)
        axes.axhline(90, color="grey", linestyle=":", label="promised")
        axes.set(xscale="log", xlabel=label, ylabel="Inferred links right, %", ylim=(0, 102))
        axes.set_xticks(values, [str(value) for value in values], fontsize="small")
        axes.minorticks_off()
        axes.legend(loc="lower left")
    figure.savefig(out, metadata={"Date": None})


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(*sys.argv[1:])
