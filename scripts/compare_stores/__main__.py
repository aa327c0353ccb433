"""Loads a Parquet export into ClickHouse and Jaeger, and prints their cost beside what measure_store prints for ours.

Usage: python scripts/compare_stores SPANS.parquet [JAEGER_ALL_IN_ONE], with duckdb and chdb installed.
"""

import argparse
import tempfile
from pathlib import Path

import clickhouse
import jaeger
from common import Spans

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("parquet", type=Path)
parser.add_argument("jaeger", type=Path, nargs="?", help="the jaeger-all-in-one program, from conda-forge")
parser.add_argument("--port", type=int, default=9300, help="Jaeger takes ten loopback ports from this one")
arguments = parser.parse_args()

spans = Spans.read(arguments.parquet)
for layout in clickhouse.LAYOUTS:
    with tempfile.TemporaryDirectory() as folder:
        clickhouse.measure(spans, layout, Path(folder))
if arguments.jaeger:
    with tempfile.TemporaryDirectory() as folder:
        jaeger.measure(spans, arguments.jaeger, arguments.port, Path(folder))
