"""`tornado` with its own client, `sanic` or `quart` with aiohttp's, or `django` on waitress's threads with requests."""

import asyncio
import sys
import time
from functools import cache
from typing import Any

import aiohttp
import django.conf
import django.core.wsgi
import django.http
import django.urls
import hypercorn.asyncio
import quart
import requests
import sanic
import tornado.httpclient
import tornado.web
import waitress
from shapes import CALLEE, NAP, mark, nap_seconds, steps

FRAMEWORK = sys.argv[1]
BLOCKING = requests.Session()
BLOCKING.mount("http://", requests.adapters.HTTPAdapter(pool_maxsize=4000))


@cache
def client() -> Any:
    if FRAMEWORK == "tornado":
        return tornado.httpclient.AsyncHTTPClient(max_clients=20000)
    return aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0, keepalive_timeout=60))


async def get(path: str, request: str) -> None:
    url, headers = f"http://{CALLEE}:9000/{path}", {"X-Mark": mark(request)}
    if FRAMEWORK == "tornado":
        await client().fetch(url, headers=headers, connect_timeout=99, request_timeout=99)
    else:
        await (await client().get(url, headers=headers)).read()


async def serve(shape: str, request: str) -> str:
    for step in steps(shape):
        if step == "fan":
            async with asyncio.TaskGroup() as group:
                for _ in range(20):
                    group.create_task(get("items", request))
        else:
            await asyncio.wait_for(asyncio.sleep(nap_seconds()) if step == NAP else get(step, request), 99)
    return "ok"


class ForTornado(tornado.web.RequestHandler):
    async def get(self, shape: str) -> None:
        self.write(await serve(shape, self.request.headers["X-Mark"]))


async def for_sanic(request: Any, shape: str) -> Any:
    return sanic.text(await serve(shape, request.headers["X-Mark"]))


async def for_quart(shape: str) -> str:
    return await serve(shape, quart.request.headers["X-Mark"])


def for_django(request: Any, shape: str) -> Any:
    for step in steps(shape):
        if step == NAP:
            time.sleep(nap_seconds())
        else:
            BLOCKING.get(f"http://{CALLEE}:9000/{step}", headers={"X-Mark": mark(request.headers["X-Mark"])})
    return django.http.HttpResponse("ok", headers={"Content-Length": "2"})


async def run_tornado() -> None:
    tornado.web.Application([("/(.*)", ForTornado)]).listen(8000, "0.0.0.0", backlog=4096)
    await asyncio.Event().wait()


if FRAMEWORK == "tornado":
    asyncio.run(run_tornado())
elif FRAMEWORK == "sanic":
    app = sanic.Sanic("relay")
    app.config.RESPONSE_TIMEOUT = 120
    app.add_route(for_sanic, "/<shape>")
    app.run("0.0.0.0", 8000, single_process=True, access_log=False, backlog=4096, motd=False)
elif FRAMEWORK == "quart":
    site = quart.Quart("relay")
    site.get("/<shape>")(for_quart)
    settings = {"bind": "0.0.0.0:8000", "backlog": 4096, "keep_alive_timeout": 60, "keep_alive_max_requests": 1e9}
    asyncio.run(hypercorn.asyncio.serve(site, hypercorn.Config.from_mapping(settings)))
else:
    django.conf.settings.configure(ROOT_URLCONF=__name__, ALLOWED_HOSTS=["*"])
    urlpatterns = [django.urls.path("<shape>", for_django)]
    options = {"threads": 512, "connection_limit": 4000, "backlog": 4096, "asyncore_use_poll": True}
    waitress.serve(django.core.wsgi.get_wsgi_application(), listen="0.0.0.0:8000", **options)
