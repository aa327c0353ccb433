"""Carries ports of one host's loopback to another's in TLS: `tunnel.py enter|leave CERTIFICATE KEY PORT...`."""

import asyncio
import contextlib
import socket
import ssl
import sys
import threading
from functools import partial

END, CERTIFICATE, KEY, *PORTS = sys.argv[1:]
FIRST_TLS_PORT = 20_000
OUTWARD = ssl.create_default_context(cafile=CERTIFICATE)
INWARD = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
INWARD.load_cert_chain(CERTIFICATE, KEY)


async def copy(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
    with contextlib.suppress(OSError), contextlib.closing(sink):
        while data := await source.read(1 << 16):
            sink.write(data)
            await sink.drain()


async def carry(ports: tuple[int, str], reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    host, port, tls = ("servers", ports[0], OUTWARD) if END == "enter" else ("127.0.0.1", ports[1], None)
    answers, onward = await asyncio.open_connection(host, port, ssl=tls)
    await asyncio.gather(copy(reader, onward), copy(answers, writer))


def pass_queries_on() -> None:
    """DNS's datagrams stay in the clear."""
    near, far = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
    near.bind(("127.0.0.1", 53))
    while True:
        query, asker = near.recvfrom(4096)
        far.sendto(query, ("servers", 53))
        near.sendto(far.recv(4096), asker)


async def main() -> None:
    hosts, side, tls = (["127.0.0.1", "::1"], 1, None) if END == "enter" else (["servers"], 0, INWARD)
    pairs = enumerate(PORTS, FIRST_TLS_PORT)
    servers = [await asyncio.start_server(partial(carry, ports), hosts, ports[side], ssl=tls) for ports in pairs]
    if END == "enter":
        threading.Thread(target=pass_queries_on, daemon=True).start()
    print("ready", flush=True)
    await servers[0].serve_forever()


asyncio.run(main())
