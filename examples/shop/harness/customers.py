"""Sends requests at random times, whether or not earlier ones were answered. Arguments: rate, seconds, seed."""

import asyncio
import collections
import random
import re
import sys
import time

PAGES = {"GET /products": 48, "GET /search": 24, "POST /checkout": 16, "GET /orders": 12}

idle: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []
statuses: collections.Counter[str] = collections.Counter()


async def visit(page: str, item: int, mark: int) -> None:
    try:
        reader, writer = idle.pop() if idle else await asyncio.open_connection("edge", 80)
        headers = f"Host: shop\r\nX-Visit: visit={mark:016x}\r\nContent-Length: 0"
        writer.write(f"{page}/{item} HTTP/1.1\r\n{headers}\r\n\r\n".encode())
        head = (await reader.readuntil(b"\r\n\r\n")).lower()
        length = re.search(rb"content-length: (\d+)", head)
        await (reader.readexactly(int(length[1])) if length else reader.readuntil(b"\r\n0\r\n\r\n"))
    except (OSError, asyncio.IncompleteReadError) as error:
        statuses[type(error).__name__] += 1
        return
    statuses[head[9:12].decode()] += 1
    if b"connection: close" in head:
        writer.close()
    else:
        idle.append((reader, writer))


async def main(rate: float, seconds: float, seed: str) -> None:
    draw, due = random.Random(seed), time.monotonic()
    deadline = due + seconds
    async with asyncio.TaskGroup() as visits:
        while (due := due + draw.expovariate(rate)) < deadline:
            await asyncio.sleep(due - time.monotonic())
            page = draw.choices(list(PAGES), list(PAGES.values()))[0]
            # A few products are far more popular than the rest, so the cache both hits and misses.
            item = int(10_000 ** draw.random()) if "products" in page else draw.randint(1, 10_000)
            visits.create_task(visit(page, item, draw.getrandbits(64)))
    print(", ".join(f"{count} answered {status}" for status, count in sorted(statuses.items())))


if __name__ == "__main__":
    asyncio.run(main(float(sys.argv[1]), float(sys.argv[2]), sys.argv[3]))
