"""Spans and traces as files, and which of the shop's services a span belongs to."""

import gzip
import json
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from .packets import Ends
from .stack import PROGRAMS, SEARCH_APP_PORT

Span = dict[str, Any]
Trace = dict[str, Any]
SERVICE_OF = {program: service for service, programs in PROGRAMS.items() for program in programs}


def read_lines(file: Path) -> list[Any]:
    with gzip.open(file) if file.suffix == ".gz" else file.open("rb") as lines:
        return [json.loads(line) for line in lines]


def write_lines(file: Path, rows: Iterable[object]) -> None:
    text = "".join(json.dumps(row, separators=(",", ":")) + "\n" for row in rows).encode()
    file.write_bytes(gzip.compress(text, 3) if file.suffix == ".gz" else text)


def spans_of(traces: list[Trace]) -> list[Span]:
    """With their times as they were recorded."""
    spans = (span for trace in traces for span in trace["spans"])
    return [span | {"start_ns": span["raw_start_ns"], "end_ns": span["raw_end_ns"]} for span in spans]


def ends(span: Span) -> Ends:
    """The client's, then the server's."""
    return (span["local"], span["peer"]) if span["kind"] == "client" else (span["peer"], span["local"])


def port_of(endpoint: str) -> int:
    return int(endpoint.rpartition(":")[2])


def service_at(host: str, kind: str, server_port: int) -> str:
    """Whatever the agent named it."""
    if host == "search" and (kind == "client") == (server_port == SEARCH_APP_PORT):
        return "sidecar"
    return SERVICE_OF[host]


def service_of(span: Span) -> str:
    return service_at(span["host"], span["kind"], port_of(ends(span)[1]))
