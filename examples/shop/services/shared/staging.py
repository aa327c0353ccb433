"""What the scoreboard adds to a Python service: the log of who called whom, and faults on demand."""

import json
import os
import random
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import lru_cache
from pathlib import Path
from typing import Any

TIMEOUT_S = float(os.environ["TIMEOUT_S"])
THREADS = int(os.environ["THREADS"])


class StagedError(Exception):
    def __init__(self, status: int) -> None:
        self.status = status


def log(*words: object) -> None:
    """In one write, since workers share the file."""
    os.write(1, (" ".join(map(str, words)) + "\n").encode())


def new_mark(parent: str) -> str:
    mark = f"mk{os.urandom(16).hex()}"
    log("call", parent, mark)
    return mark


@lru_cache(maxsize=1)
def read_orders(_tick: int) -> dict[str, Any]:
    return dict(json.loads(Path(os.environ["ORDERS"]).read_text()))


def orders() -> dict[str, Any]:
    return read_orders(int(time.monotonic() * 5))


def strike(route: str, after: bool) -> float:
    """Burns CPU or fails if so ordered, and gives the seconds to wait."""
    fault = orders()
    if fault.get("after", False) != after or fault.get("route", "") not in route or route == "/healthz":
        return 0
    if random.random() >= fault.get("share", 0):
        return 0
    until = time.thread_time() + fault["burn_ms"] / 1000
    while time.thread_time() < until:
        pass
    if fault["status"]:
        raise StagedError(fault["status"])
    return float(fault["delay_ms"] / 1000 * random.lognormvariate(0, 0.5))


@contextmanager
def staged(route: str) -> Iterator[None]:
    if seconds := strike(route, after=False):
        time.sleep(seconds)
    yield
    if seconds := strike(route, after=True):
        time.sleep(seconds)
