"""A relay on asyncio: `aiohttp` on the plain loop, or `fastapi` on uvloop."""

import asyncio
import sys
from functools import cache
from typing import Any

import aiohttp
import asyncpg
import fastapi
import grpc
import redis.asyncio as redis
import urllib3
import uvicorn
from aiohttp import web
from shapes import CACHE_POOL, CALLEE, NAP, mark, nap_seconds, steps

BLOCKING = urllib3.HTTPConnectionPool(CALLEE, 9000, maxsize=50)
CACHE = redis.Redis(connection_pool=redis.BlockingConnectionPool(**CACHE_POOL))


@cache
def session(limit: int) -> aiohttp.ClientSession:
    return aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=limit, keepalive_timeout=60))


@cache
def database() -> Any:
    return asyncio.ensure_future(asyncpg.create_pool(f"postgres://shop@{CALLEE}/postgres", max_size=20, ssl=False))


@cache
def prices() -> Any:
    return grpc.aio.insecure_channel(f"{CALLEE}:50051").unary_unary("/shop.Prices/Get")


async def take(step: str, request: str, limit: int = 0) -> None:
    if step == NAP:
        await asyncio.sleep(nap_seconds())
    elif step == "fan":
        await asyncio.gather(*[take("items", request) for _ in range(20)])
    elif step == "cache":
        await CACHE.get(mark(request))
    elif step == "database":
        await (await database()).execute(f"SELECT '{mark(request)}'")
    elif step == "blocking":
        await asyncio.to_thread(lambda: BLOCKING.request("GET", "/stock", headers={"X-Mark": mark(request)}))
    elif step == "channel":
        await prices()(mark(request).encode())
    else:
        async with session(limit).get(f"http://{CALLEE}:9000/{step}", headers={"X-Mark": mark(request)}) as reply:
            await reply.read()


async def serve(shape: str, request: Any) -> str:
    for step in steps(shape):
        await take(step, request.headers["X-Mark"], 50 if shape == "pool" else 0)
    return "ok"


async def for_aiohttp(request: web.Request) -> web.Response:
    return web.Response(text=await serve(request.match_info["shape"], request))


async def for_fastapi(shape: str, request: fastapi.Request) -> str:
    return await serve(shape, request)


if sys.argv[1] == "aiohttp":
    site = web.Application()
    site.router.add_get("/{shape}", for_aiohttp)
    web.run_app(site, host="0.0.0.0", port=8000, backlog=4096, print=None, access_log=None)
else:
    api = fastapi.FastAPI()
    api.get("/{shape}")(for_fastapi)
    uvicorn.run(api, host="0.0.0.0", port=8000, loop="uvloop", log_level="error", timeout_keep_alive=60)
