"""Follows one order, and the services that it met, into the UI's pages in a browser."""

import json
import os
import subprocess
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from .trees import Json

UI = Path(__file__).resolve().parents[3] / "crates/3-serve/api/ui"
# Each by the host that serves it, in the order of the page.
STEPS = [("postgres", "INSERT orders"), ("kafka", "send orders"), ("mailer", "process orders")]
MARKS = {"connect", "handshake", "unread", "stall"}


def are_right(url: str, traces: list[Json], tree: Callable[[str], Json]) -> bool:
    def steps_of(trace: Json) -> list[Json]:
        return [it for it in trace["spans"] if it["kind"] == "server" and (it["host"], it["method"]) in STEPS]

    orders = ((trace["trace_id"], steps_of(tree(trace["trace_id"]))) for trace in reversed(traces) if steps_of(trace))
    id, steps = next(it for it in orders if sorted((span["host"], span["method"]) for span in it[1]) == sorted(STEPS))
    spans = [span for trace in traces for span in trace["spans"] if span["kind"] == "server"]
    served = Counter(it["service"] for it in spans if it.get("exchange") not in MARKS)
    expected = {
        "url": url,
        "trace": id,
        "rows": [f"{span['service']} {span['method']}" for span in steps],
        "served": {span["service"]: served[span["service"]] for span in steps},
    }
    environment = os.environ | {"EXPECTED": json.dumps(expected)}
    return subprocess.call(["node", "--test-reporter=spec", "tests/mixed-stack.js"], cwd=UI, env=environment) == 0
