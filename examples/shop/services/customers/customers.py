"""Sends requests at random times, whether or not earlier ones were answered, and logs how each went.

Arguments: `http`, `https` or `http2`, and a seed. The orders give the rates.
"""

import asyncio
import contextlib
import os
import random
import ssl
import sys
import time
from collections.abc import Callable, Coroutine

import aiohttp
import httpx
from staging import TIMEOUT_S, log, new_mark, orders

PAGES = {"products": 35, "orders": 15, "cart": 15, "checkout": 12, "search": 10, "home": 8, "categories": 5}
PROBED = ["web:8080", "catalog:8080", "orders:8080", "checkout:8080", "search:8080"]
PATIENCE_S = 3 * TIMEOUT_S
ERRORS = (aiohttp.ClientError, httpx.HTTPError, TimeoutError)


class Customers:
    def __init__(self, protocol: str, seed: str) -> None:
        self.url = "http://edge" if protocol == "http" else "https://edge"
        self.http1 = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0, ssl=trust()))
        browsers = range(8 if protocol == "http2" else 0)
        self.http2 = [httpx.AsyncClient(http2=True, verify=trust(), timeout=None) for _ in browsers]
        self.draw = random.Random(seed)

    async def fetch(self, method: str, path: str, seconds: float) -> int:
        """The status, or 0 if the customer left without a whole answer."""
        headers = {"Cookie": f"sid={self.draw.randrange(300_000, 320_000)}", "X-Mark": new_mark("-")}
        with contextlib.suppress(*ERRORS):
            async with asyncio.timeout(seconds):
                if self.http2:
                    browser = self.draw.choice(self.http2)
                    return (await browser.request(method, self.url + path, headers=headers)).status_code
                async with self.http1.request(method, self.url + path, headers=headers) as answer:
                    await answer.read()
                    return answer.status
        return 0

    async def visit(self) -> None:
        (page,) = self.draw.choices(list(PAGES), list(PAGES.values()))
        # A few items are on everyone's screen.
        item = 100_000 + self.draw.randrange(10 if self.draw.random() < 0.05 else 20_000) + 1
        path = f"/{page}" if page in ("home", "cart") else f"/{page}/{item}"
        began = time.time_ns()
        status = await self.fetch("POST" if page == "checkout" else "GET", path, PATIENCE_S)
        log("visit", began, time.time_ns(), page, status)

    async def poll(self) -> None:
        await self.fetch("GET", "/updates", 30)

    async def watch(self) -> None:
        await self.fetch("GET", "/events", self.draw.uniform(1, 8))

    async def probe(self) -> None:
        """As an orchestrator does: straight to a service, on a new connection."""
        url = f"http://{self.draw.choice(PROBED)}/healthz"
        with contextlib.suppress(*ERRORS):
            async with asyncio.timeout(1), self.http1.get(url, headers={"Connection": "close"}) as answer:
                await answer.read()

    async def repeat(self, rate: str, act: Callable[[], Coroutine[None, None, None]]) -> None:
        due = time.monotonic()
        async with asyncio.TaskGroup() as acts:
            while True:
                per_second = orders().get(rate, 0)
                due += self.draw.expovariate(per_second) if per_second else 0.1
                await asyncio.sleep(due - time.monotonic())
                if per_second:
                    acts.create_task(act())


def trust() -> ssl.SSLContext:
    return ssl.create_default_context(cafile=os.environ["CERTIFICATES"])


async def main(protocol: str, seed: str) -> None:
    customers = Customers(protocol, seed)
    acts = {"visits": customers.visit, "polls": customers.poll, "streams": customers.watch, "probes": customers.probe}
    log("ready")
    await asyncio.gather(*(customers.repeat(rate, act) for rate, act in acts.items()))


asyncio.run(main(*sys.argv[1:]))
