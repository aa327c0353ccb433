"""A subscriber of NATS, whose broker has no agent."""

import asyncio
import json

import nats
from stores import stores
from truth import SECRET, call, processing


async def main() -> None:
    bus = await nats.connect("nats", token=SECRET)
    subscription = await bus.subscribe("mail.sent")
    print("ready", flush=True)
    async for message in subscription.messages:
        reference = json.loads(message.data)["reference"]
        processing(reference, "mail.sent")
        with call(reference, "set"):
            stores.cache.set(f"mailed:{reference}", message.data, 60)


asyncio.run(main())
