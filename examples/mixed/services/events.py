"""A message for each request, through any one kind of queue: Flask as `events:app`, and its consumer as a script.

A variant may follow the queue's name:

- `anonymous`: a message holds no value of its request;
- `groups`: two services each get every message;
- `redelivered`: some messages are given back after their work, and come again;
- `alike`: all have one body.
"""

import asyncio
import fcntl
import json
import os
import random
import threading
from collections.abc import Callable, Iterator
from functools import cache
from pathlib import Path
from typing import Any

import confluent_kafka
import flask
import nats
import pika
from stores import stores
from truth import SECRET, call, processing

app = flask.Flask("events")
QUEUE, _, VARIANT = os.environ["QUEUE"].partition("-")
# It makes the message's number one that its request never held.
MASK = 0x5A5A5A5 if VARIANT == "anonymous" else 0
GROUP = os.environ["HOST"]
REDELIVERED_ONE_IN = 10
# Like messages' references, in the order of the queue.
ORDER = Path("order.txt")
KAFKA = {"bootstrap.servers": "kafka:9092"}


def open_channel() -> Any:
    channel = pika.BlockingConnection(pika.URLParameters(f"amqp://shop:{SECRET}@rabbitmq/%2F")).channel()
    channel.queue_declare("events")
    channel.exchange_declare("events", "fanout")
    if VARIANT == "alike":
        channel.confirm_delivery()
    return channel


@cache
def sender() -> Callable[[bytes], object]:
    """Kafka's and NATS's clients send from a thread of their own, in batches."""
    if QUEUE == "kafka":
        producer = confluent_kafka.Producer(KAFKA | {"compression.type": "zstd", "linger.ms": "20"})

        def produce(body: bytes) -> None:
            producer.produce("events", body)
            producer.poll(0)

        return produce
    if QUEUE == "nats":
        loop = asyncio.new_event_loop()
        bus = loop.run_until_complete(nats.connect("nats", token=SECRET))
        threading.Thread(target=loop.run_forever, daemon=True).start()
        return lambda body: asyncio.run_coroutine_threadsafe(bus.publish("events", body), loop)
    if QUEUE == "amqp":
        channel_of = cache(lambda _thread: open_channel())
        exchange = "events" if VARIANT == "groups" else ""
        return lambda body: channel_of(threading.get_ident()).basic_publish(exchange, "events", body)
    if QUEUE == "list":
        return lambda body: stores.redis.rpush("events", body)
    return lambda body: stores.redis.xadd("events", {"body": body}, maxlen=100_000)


@app.post("/events/<int:reference>")
def record(reference: int) -> str:
    with call(reference, "get"):
        stores.cache.get("settings")
    with call(reference, "send events", is_awaited=False):
        if VARIANT == "alike":
            with ORDER.open("a") as order:
                fcntl.flock(order, fcntl.LOCK_EX)
                print(reference, file=order, flush=True)
                sender()(json.dumps({"note": SECRET}).encode())
        else:
            sender()(json.dumps({"number": reference ^ MASK, "note": SECRET}).encode())
    return "ok"


def is_given_back() -> bool:
    return VARIANT == "redelivered" and random.randrange(REDELIVERED_ONE_IN) == 0


def received() -> Iterator[bytes]:
    if QUEUE == "kafka":
        consumer = confluent_kafka.Consumer(KAFKA | {"group.id": GROUP, "fetch.wait.max.ms": "20"})
        consumer.assign([confluent_kafka.TopicPartition("events", index, 0) for index in range(3)])
        while True:
            messages: list[Any] = [message for message in consumer.consume(100, 0.02) if not message.error()]
            yield from (message.value() for message in messages)
            if messages and is_given_back():
                consumer.seek(confluent_kafka.TopicPartition("events", messages[0].partition(), messages[0].offset()))
    if QUEUE == "nats":
        loop = asyncio.new_event_loop()
        subscription = loop.run_until_complete(
            loop.run_until_complete(nats.connect("nats", token=SECRET)).subscribe("events")
        )
        while True:
            yield loop.run_until_complete(subscription.next_msg(timeout=None)).data
    if QUEUE == "amqp":
        channel = open_channel()
        channel.basic_qos(prefetch_count=100)
        queue = channel.queue_declare(GROUP if VARIANT == "groups" else "events").method.queue
        channel.queue_bind(queue, "events")
        for delivery, _, body in channel.consume(queue):
            yield body
            (channel.basic_nack if is_given_back() else channel.basic_ack)(delivery.delivery_tag)
    while QUEUE == "list":
        yield from (stores.redis.blpop("events", 1) or [])[1:]
    stores.redis.xgroup_create("events", GROUP, mkstream=True)
    while True:
        is_kept = is_given_back()
        for _, entries in stores.redis.xreadgroup(GROUP, "one", {"events": ">"}, 100, 1000, noack=not is_kept):
            yield from (fields[b"body"] for _, fields in entries)
            if is_kept:
                claimed = stores.redis.xclaim("events", GROUP, "two", 0, [id for id, _ in entries])
                yield from (fields[b"body"] for _, fields in claimed)


if __name__ == "__main__":
    print("ready", flush=True)
    ORDER.touch()
    references = ORDER.open()
    for body in received():
        number = int(references.readline()) if VARIANT == "alike" else json.loads(body)["number"]
        reference = number ^ MASK
        processing(reference, "events")
        with call(reference, "set"):
            stores.cache.set(f"event:{number}", SECRET, 60)
        # This one holds no value of the message.
        with call(reference, "incr"):
            stores.cache.incr("events", 1)
