"""A relay on Flask, for gunicorn's threads."""

import time
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from typing import Any

import flask
import grpc
import psycopg_pool
import redis
import urllib3
from shapes import CACHE_POOL, CALLEE, NAP, mark, nap_seconds, steps

CACHE = redis.Redis(connection_pool=redis.BlockingConnectionPool(**CACHE_POOL))
WIDE, NARROW = (urllib3.HTTPConnectionPool(CALLEE, 9000, maxsize=size, block=True) for size in (4000, 50))
HELPERS = ThreadPoolExecutor(200)
app = flask.Flask("relay")


@cache
def database() -> Any:
    url = f"postgres://shop@{CALLEE}/postgres?sslmode=disable"
    return psycopg_pool.ConnectionPool(url, max_size=20, open=True, kwargs={"autocommit": True})


@cache
def channel() -> grpc.Channel:
    return grpc.insecure_channel(f"{CALLEE}:50051")


def take(step: str, request: str, pool: urllib3.HTTPConnectionPool = WIDE) -> None:
    if step == NAP:
        time.sleep(nap_seconds())
    elif step == "fan":
        list(HELPERS.map(take, ["items"] * 20, [request] * 20))
    elif step == "cache":
        CACHE.get(mark(request))
    elif step == "database":
        with database().connection() as connection:
            connection.execute(f"SELECT '{mark(request)}'")
    elif step == "channel":
        channel().unary_unary("/shop.Prices/Get")(mark(request).encode())
    else:
        pool.request("GET", f"/{step}", headers={"X-Mark": mark(request)})


@app.get("/<shape>")
def serve(shape: str) -> str:
    for step in steps(shape):
        take(step, flask.request.headers["X-Mark"], NARROW if shape == "pool" else WIDE)
    return "ok"
