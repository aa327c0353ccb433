"""A server on a port, or a client of one.

A client makes the requests of each line of its input at once, and then says `done`. The word `connect` has it use new
connections from then on. Every message holds the secret. A server's `/report` makes a call with its request's padding.
"""

import asyncio
import os
import random
import ssl
import sys
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

import aiohttp
import httpx
import urllib3
import uvloop
from aiohttp import web

MODE, SERVER = sys.argv[1:]
SECRET, BACKEND = os.environ["SECRET"], os.environ["BACKEND"]
LARGE, HEADERS = SECRET * 10000, {"Authorization": f"Bearer {SECRET}"}
TRUST = ssl.create_default_context(cafile="server.crt")
KEYS = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
KEYS.load_cert_chain("server.crt", "server.key")
POOL = urllib3.PoolManager(maxsize=500, ssl_context=TRUST)


def parts(path: str) -> tuple[str, str, str | None]:
    url = f"https://{SERVER}{path}"
    return ("POST", url, LARGE) if path == "/upload" else ("GET", f"{url}?token={SECRET}", None)


def answer(path: str) -> tuple[int, bytes]:
    return 503 if path == "/broken" else 200, (LARGE if path == "/export" else SECRET).encode()


class Handler(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def do_GET(self) -> None:
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if (path := self.path.split("?")[0]) == "/report":
            POOL.request("GET", f"{BACKEND}/stock", headers={"X-Padding": self.headers["X-Padding"]})
        status, body = answer(path)
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_POST = do_GET


def serve_threads() -> None:
    ThreadingHTTPServer.request_queue_size = 500
    server = ThreadingHTTPServer(("", int(SERVER)), Handler)
    server.socket = KEYS.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
    server.serve_forever()


async def serve_tasks() -> None:
    backend = aiohttp.ClientSession()

    async def handle(request: web.BaseRequest) -> web.Response:
        await request.read()
        if request.path == "/report":
            headers = {"X-Padding": request.headers["X-Padding"]}
            await (await backend.get(f"{BACKEND}/stock", headers=headers, ssl=TRUST)).read()
        status, body = answer(request.path)
        return web.Response(status=status, body=body)

    server = await asyncio.get_running_loop().create_server(web.Server(handle), "0.0.0.0", int(SERVER), ssl=KEYS)
    await server.serve_forever()


async def with_urllib3(pool: Any, method: str, url: str, body: str | None) -> None:
    await asyncio.to_thread(pool.request, method, url, body=body, headers=HEADERS, retries=False)


async def with_httpx(client: Any, method: str, url: str, body: str | None) -> None:
    await client.request(method, url, content=body, headers=HEADERS)


CLIENTS: dict[str, tuple[Callable[[], Any], Callable[..., Awaitable[None]]]] = {
    "threads": (lambda: urllib3.PoolManager(maxsize=50, ssl_context=TRUST), with_urllib3),
    "tasks": (
        lambda: httpx.AsyncClient(verify=TRUST, timeout=60, limits=httpx.Limits(keepalive_expiry=60)),
        with_httpx,
    ),
}


async def ask() -> None:
    (connect, request), clients = CLIENTS[MODE], []
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(20))
    while words := (await asyncio.to_thread(sys.stdin.readline)).split():
        clients += [connect() for word in words if word == "connect"]
        await asyncio.gather(*[request(clients[-1], *parts(path)) for path in words if path != "connect"])
        print("done", flush=True)


async def load(requests: int) -> None:
    """Thirty users each ask for so many reports."""

    async def use(session: aiohttp.ClientSession) -> None:
        for _ in range(requests):
            headers = {"X-Padding": "x" * random.randint(1, 500)}
            await (
                await session.get(f"https://{SERVER}/report", headers=headers, ssl=TRUST, raise_for_status=True)
            ).read()

    async with aiohttp.ClientSession() as session:
        await asyncio.gather(*[use(session) for _ in range(30)])


if MODE == "serve-threads":
    serve_threads()
elif MODE.startswith("load-"):
    uvloop.run(load(int(MODE.removeprefix("load-"))))
else:
    uvloop.run(serve_tasks() if MODE == "serve-tasks" else ask())
