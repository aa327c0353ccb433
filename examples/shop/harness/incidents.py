"""Reads the declarations of incidents, and refuses mistakes before anything is started."""

import fnmatch
import inspect
import sys
import tomllib
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from .stack import HOSTS, PROGRAMS, Setup, hosts_of
from .steps import Stage

NOBODY = "nobody"
STEPS = [name for name in vars(Stage) if not name.startswith("_")]
# Services whose handlers take orders.
FAULTY = {"web", "search", "catalog", "pricing", "orders", "checkout", "payments", "bank", "fraud", "risk", "inventory"}
Step = dict[str, Any]


@dataclass
class Incident:
    name: str
    file: Path
    about: str
    culprit: str
    setup: Setup
    always: list[Step] = field(default_factory=list)
    steps: list[Step] = field(default_factory=list)
    before_s: float = 24
    during_s: float = 20
    at_once: int = 0


def arguments_of(step: Step) -> Step:
    return {key: value for key, value in step.items() if key not in ("do", "at")}


def check(incident: Incident) -> None:
    if incident.culprit not in [NOBODY, *PROGRAMS]:
        raise ValueError(f"the culprit is none of {NOBODY}, {', '.join(PROGRAMS)}")
    if incident.setup.edge not in ("http", "https", "http2"):
        raise ValueError("the edge is none of http, https, http2")
    if strangers := set(incident.setup.unwatched) - set(HOSTS):
        raise ValueError(f"{', '.join(strangers)}: no such host")
    for step in incident.always + incident.steps:
        if step.get("do") not in STEPS:
            raise ValueError(f"a step's `do` is none of {', '.join(STEPS)}")
        inspect.signature(getattr(Stage, step["do"])).bind(None, **arguments_of(step))
        hosts_of(step.get("on", "all"))
        if step["do"] == "fault" and step["on"].partition("-")[0] not in FAULTY:
            raise ValueError(f"only {', '.join(sorted(FAULTY))} take a fault")
        if not -incident.before_s <= step.get("at", 0) < incident.during_s:
            raise ValueError("a step's `at` is outside the run")


def read(file: Path) -> list[Incident]:
    incidents, where = [], str(file)
    try:
        for name, table in tomllib.loads(file.read_text(encoding="utf-8-sig")).items():
            where = f"{file}: {name}"
            incidents.append(Incident(name, file.resolve(), **{**table, "setup": Setup(**table.get("setup", {}))}))
            check(incidents[-1])
    except (OSError, TypeError, ValueError, AttributeError) as error:
        sys.exit(f"{where}: {error}")
    return incidents


def pick(names: list[str], patterns: list[str]) -> list[str]:
    for pattern in patterns:
        if not fnmatch.filter(names, pattern):
            sys.exit(f"{pattern} is none of {', '.join(names)}")
    return [name for name in names if any(fnmatch.fnmatch(name, pattern) for pattern in patterns or ["*"])]
