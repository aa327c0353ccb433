"""What the checks of `deploy/` share."""

import time
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")
BEGAN = time.monotonic()


def eventually(what: str, attempt: Callable[[], T | None], seconds: float = 120) -> T:
    """Gives the first answer that is true, and says when it came."""
    deadline = time.monotonic() + seconds
    while True:
        try:
            if answer := attempt():
                print(f"{time.monotonic() - BEGAN:5.1f} s: {what}")
                return answer
            cause: object = answer
        except (OSError, AssertionError) as error:
            cause = error
        assert time.monotonic() < deadline, f"still waiting until {what}: {cause}"
        time.sleep(0.3)
