"""Takes mail from a list in Redis, and tells NATS of each."""

import asyncio
import json

import nats
import redis.asyncio
from truth import SECRET, call, processing


async def main() -> None:
    queue, bus = redis.asyncio.Redis(host="redis"), await nats.connect("nats", token=SECRET)
    print("ready", flush=True)
    while True:
        if popped := await queue.brpop(["emails"], 2):
            mail = json.loads(popped[1])
            reference = mail["reference"]
            processing(reference, "emails")
            with call(reference, "send mail.sent", is_awaited=False):
                await bus.publish("mail.sent", json.dumps(mail).encode(), headers={"token": SECRET})


asyncio.run(main())
