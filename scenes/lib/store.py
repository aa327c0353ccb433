"""MinIO behind a proxy that gives it the delay of a remote store, and can refuse a node."""

import asyncio
import random
import urllib.request
from contextlib import suppress
from pathlib import Path

from lib.sandbox import until

KEY, SECRET, PORT, INNER_PORT = "reqpath", "only-for-this-test", 9000, 9001
TABLE = f"""
[blobs.s3]
endpoint = "http://10.9.0.254:{PORT}"
bucket = "traces"
access_key_id = "{KEY}"
secret_access_key = "{SECRET}"
allow_http = true
"""
REFUSAL = b"<Error><Code>InvalidAccessKeyId</Code></Error>"


def is_up():
    with suppress(OSError):
        return urllib.request.urlopen(f"http://127.0.0.1:{INNER_PORT}/minio/health/cluster", timeout=2).status == 200


async def message(stream, has_body=True):
    head, body = await stream.readuntil(b"\r\n\r\n"), b""
    if has_body and b"transfer-encoding: chunked" in head.lower():
        size = 1
        while size:
            size = int(line := await stream.readline(), 16)
            body += line + await stream.readexactly(size + 2)
    elif has_body:
        body = await stream.readexactly(int(head.lower().partition(b"\ncontent-length:")[2].partition(b"\r")[0] or 0))
    return head, body


class Store:
    def __init__(self, rig, delay_ms):
        self.delay_ms, self.tasks = delay_ms, set()
        Path("store/traces").mkdir(parents=True)
        env = {"MINIO_ROOT_USER": KEY, "MINIO_ROOT_PASSWORD": SECRET, "MINIO_BROWSER": "off", "MINIO_UPDATE": "off"}
        words = ["minio", "server", "store", "--address", f"127.0.0.1:{INNER_PORT}"]
        rig.spawn("minio.log", *words, HOME=str(rig.folder), **env)
        until("the store is up", 40, is_up)
        rig.fork(lambda: asyncio.run(self.proxy()))

    def refuse(self, n):
        """Node n's requests get 403 from now on, as when its key is withdrawn."""
        Path(f"refused-10.9.0.{n}").touch()

    async def proxy(self):
        server = await asyncio.start_server(self.relay, "10.9.0.254", PORT, backlog=4096, limit=1 << 20)
        await server.serve_forever()

    async def relay(self, inward, outward):
        self.tasks.add(asyncio.current_task())
        refused = Path("refused-" + outward.get_extra_info("peername")[0])
        answers, requests = await asyncio.open_connection("127.0.0.1", INNER_PORT, limit=1 << 20)
        with suppress(OSError, asyncio.IncompleteReadError):
            while True:
                head, body = await message(inward)
                await asyncio.sleep(self.delay_ms / 1000 * random.lognormvariate(0, 0.4))
                if refused.exists():
                    outward.write(b"HTTP/1.1 403 Forbidden\r\nConnection: close\r\n")
                    outward.write(b"Content-Length: %d\r\n\r\n%s" % (len(REFUSAL), REFUSAL))
                    break
                requests.write(head + body)
                outward.write(b"".join(await message(answers, not head.startswith(b"HEAD "))))
        self.tasks.discard(asyncio.current_task())
        outward.close()
        requests.close()
