"""What the Python relays do for a request. Each call has a new random mark, and only the log says whose it is."""

import os
import random
import time

CALLEE = "198.18.0.3"
CACHE_POOL = {"host": CALLEE, "max_connections": 50, "timeout": 99, "socket_timeout": 99, "socket_connect_timeout": 99}
NAP = "nap"
STEPS = {
    "none": [],
    "one": ["orders"],
    "chain": ["users", "orders", "prices"],
    "pool": ["users", "orders", "prices"],
    "fan": ["fan"],
    "wait": ["users", NAP, "orders"],
    "waits": ["users", NAP, "orders", NAP, "prices"],
    "cache": ["cache", "users", "cache", "orders"],
    "database": ["database", "users", "database", "orders"],
    "blocking": ["users", "blocking", "orders"],
    "channel": ["channel", "channel"],
}


def steps(shape: str) -> list[str]:
    return ["items"] * random.randint(1, 40) if shape == "loop" else STEPS[shape]


def nap_seconds() -> float:
    return random.uniform(0.05, 0.15)


def mark(request: str) -> str:
    end = time.perf_counter() + random.random() * 2e-4
    while time.perf_counter() < end:
        pass
    mark = f"mk{random.getrandbits(64):016x}"
    os.write(1, f"call {request} {mark}\n".encode())
    return mark
