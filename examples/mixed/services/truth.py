"""The log of which request each call was made for. A request is known by its order's reference."""

import os
import time
from collections.abc import Iterator
from contextlib import contextmanager

# It is in every payload, and must be found nowhere in reqpath.
SECRET = "CANARY7"
# A client's own thread sends it within this time.
SENT_WITHIN_NS = 5 * 10**9


def log(reference: object, name: str, from_ns: int, until_ns: int) -> None:
    """In one write, since workers share the file."""
    os.write(1, f"call {reference} {os.environ['HOST']} {from_ns} {until_ns} {name}\n".encode())


@contextmanager
def call(reference: object, *names: str, is_awaited: bool = True) -> Iterator[None]:
    from_ns = time.time_ns()
    try:
        yield
    finally:
        for name in names:
            log(reference, name, from_ns, time.time_ns() + (0 if is_awaited else SENT_WITHIN_NS))


def processing(reference: object, queue: str) -> None:
    log(reference, f"process {queue}", 0, time.time_ns())
