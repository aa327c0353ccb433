"""Checkout: FastAPI under uvicorn's workers. It calls fraud by HTTP/2 in TLS, and payments by HTTP/1 in TLS."""

import asyncio
import os
import random
import ssl
from typing import Annotated

import httpx
from fastapi import FastAPI, Header, HTTPException
from redis.asyncio import Redis
from redis.exceptions import RedisError
from staging import TIMEOUT_S, StagedError, new_mark, strike

app = FastAPI()
cache = Redis(host="redis", socket_timeout=TIMEOUT_S)


def make_client(url: str, http2: bool = False) -> httpx.AsyncClient:
    trust = ssl.create_default_context(cafile=os.environ["CERTIFICATES"])
    limits = httpx.Limits(max_connections=200, max_keepalive_connections=200)
    return httpx.AsyncClient(base_url=url, verify=trust, http2=http2, timeout=TIMEOUT_S, limits=limits)


fraud = make_client("https://fraud:8443", http2=True)
payments = make_client("https://payments:8443")
inventory = make_client("http://lb:8080")


@app.get("/healthz")
async def health() -> str:
    return "ok"


@app.post("/checkouts/{cart}")
async def check_out(cart: str, x_mark: Annotated[str, Header()]) -> dict[str, bool]:
    async def post(client: httpx.AsyncClient, path: str) -> None:
        answer = await client.post(path, json={"currency": "EUR"}, headers={"X-Mark": new_mark(x_mark)})
        answer.raise_for_status()

    try:
        await asyncio.sleep(strike("/checkouts", after=False))
        await cache.exists(f"paid:{cart}", new_mark(x_mark))
        await asyncio.gather(post(fraud, "/screenings"), post(inventory, f"/reservations/{random.getrandbits(40)}"))
        await post(payments, "/charges")
        await asyncio.sleep(strike("/checkouts", after=True))
    except StagedError as error:
        raise HTTPException(error.status) from error
    except (httpx.HTTPError, RedisError) as error:
        raise HTTPException(502, type(error).__name__) from error
    return {"paid": True}
