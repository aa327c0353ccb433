"""Sends requests at random times, each about an order of its own, and logs `request REFERENCE PORT FROM UNTIL STATUS NAME`."""

import asyncio
import json
import random
import ssl
import sys
import time

from truth import SECRET

KIND, PER_SECOND, SEED = sys.argv[1], float(sys.argv[2]), sys.argv[3]
TIMEOUT_S = 10
# The stores begin with an order for each of these, and new orders have the later ones.
KNOWN = range(1_000_000, 1_200_000)
Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]
idle: list[Connection] = []
tls = ssl.create_default_context(cafile="authority.crt")


async def request(reference: int, verb: str, route: str) -> None:
    from_ns, port, status = time.time_ns(), 0, 0
    body = json.dumps({"reference": reference, "note": f"{SECRET} at the door"}) if verb == "POST" else ""
    headers = f"Host: edge\r\nCookie: id={SECRET}\r\nContent-Type: application/json\r\nContent-Length: {len(body)}"
    try:
        async with asyncio.timeout(TIMEOUT_S):
            address = ("app-1", 8081) if KIND == "events" else ("edge", 443)
            connecting = asyncio.open_connection
            reader, writer = idle.pop(0) if idle else await connecting(*address, ssl=None if KIND == "events" else tls)
            port = writer.get_extra_info("sockname")[1]
            path = route.replace("{id}", str(reference))
            writer.write(f"{verb} {path}?key={SECRET} HTTP/1.1\r\n{headers}\r\n\r\n{body}".encode())
            head = (await reader.readuntil(b"\r\n\r\n")).lower()
            if b"content-length:" in head:
                await reader.readexactly(int(head.split(b"content-length:")[1].split()[0]))
            else:
                await reader.readuntil(b"0\r\n\r\n")
            status = int(head.split()[1])
            if b"connection: close" in head:
                writer.close()
            else:
                idle.append((reader, writer))
    except (OSError, EOFError):
        pass
    print("request", reference, port, from_ns, time.time_ns(), status, verb, route, flush=True)


async def main() -> None:
    chance, running = random.Random(SEED), set()
    pages = [("GET", "/orders/{id}")] * 2 + [("POST", "/orders")] * 2 + [("GET", "/track/{id}")]
    due = time.monotonic()
    print("ready", flush=True)
    for reference in chance.sample(KNOWN, len(KNOWN)):
        due += chance.expovariate(PER_SECOND)
        await asyncio.sleep(max(0, due - time.monotonic()))
        verb, route = ("POST", "/events/{id}") if KIND == "events" else chance.choice(pages)
        task = asyncio.create_task(request(reference + len(KNOWN) * (verb == "POST"), verb, route))
        running.add(task)
        task.add_done_callback(running.discard)


asyncio.run(main())
