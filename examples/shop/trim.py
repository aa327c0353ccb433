#!/usr/bin/env python3
"""Cuts a recording of `run.py links --keep` down to the requests of a few services, with their calls."""

import argparse
import json
import lzma
from pathlib import Path

from harness import links, recording
from harness.records import read_lines, service_of


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", type=Path)
    parser.add_argument("out", type=Path)
    parser.add_argument("services", nargs="+")
    parser.add_argument("--seconds", type=float, default=15, help="keep what began until this long after the onset")
    options = parser.parse_args()

    onset_ns = recording.Run.read(options.run).onset_ns
    until_ns = onset_ns + int(options.seconds * 1e9)
    spans = [span for span in read_lines(options.run / recording.SPANS) if service_of(span) in options.services]
    ended = [span for span in spans if span["kind"] == "server" and span["end_ns"]]
    parents: dict[str, str | None] = {span["id"]: None for span in ended if span["start_ns"] < until_ns}
    calls = {span["id"] for span in spans if span["kind"] == "client"}
    truth = read_lines(options.run / recording.TRUTH)
    parents |= {row["id"]: row["parent"] for row in truth if row["id"] in calls and row["parent"] in parents}
    parents |= {row["id"]: row["parent"] for row in truth if row["id"] in parents and row["parent"] in parents}
    spans = [span for span in spans if span["id"] in parents]

    options.out.mkdir(parents=True)
    for name, rows in ("spans", spans), ("truth", [{"id": id, "parent": parent} for id, parent in parents.items()]):
        text = "".join(json.dumps(row, separators=(",", ":")) + "\n" for row in rows)
        (options.out / f"{name}.jsonl.xz").write_bytes(lzma.compress(text.encode(), preset=9))
    for service in options.services:
        print(f"{service}: {links.requests_at_once(spans, service, onset_ns, until_ns):.0f} requests at once")


if __name__ == "__main__":
    main()
