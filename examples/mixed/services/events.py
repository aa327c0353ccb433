"""A message for each request, through any one kind of queue: Flask as `events:app`, and its consumer as a script."""

import asyncio
import json
import os
import threading
from collections.abc import Callable, Iterator
from functools import cache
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
KAFKA = {"bootstrap.servers": "kafka:9092"}


def open_channel() -> Any:
    channel = pika.BlockingConnection(pika.URLParameters(f"amqp://shop:{SECRET}@rabbitmq/%2F")).channel()
    channel.queue_declare("events")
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
        return lambda body: channel_of(threading.get_ident()).basic_publish("", "events", body)
    if QUEUE == "list":
        return lambda body: stores.redis.rpush("events", body)
    return lambda body: stores.redis.xadd("events", {"body": body}, maxlen=100_000)


@app.post("/events/<int:reference>")
def record(reference: int) -> str:
    with call(reference, "get"):
        stores.cache.get("settings")
    with call(reference, "send events", is_awaited=False):
        sender()(json.dumps({"number": reference ^ MASK, "note": SECRET}).encode())
    return "ok"


def received() -> Iterator[bytes]:
    if QUEUE == "kafka":
        consumer = confluent_kafka.Consumer(KAFKA | {"group.id": "events", "fetch.wait.max.ms": "20"})
        consumer.assign([confluent_kafka.TopicPartition("events", index, 0) for index in range(3)])
        while True:
            yield from (message.value() or b"" for message in consumer.consume(100, 0.02) if not message.error())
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
        for delivery, _, body in channel.consume("events"):
            yield body
            channel.basic_ack(delivery.delivery_tag)
    while QUEUE == "list":
        yield from (stores.redis.blpop("events", 1) or [])[1:]
    stores.redis.xgroup_create("events", "counters", mkstream=True)
    while True:
        for _, entries in stores.redis.xreadgroup("counters", "one", {"events": ">"}, 100, 1000, noack=True):
            yield from (fields[b"body"] for _, fields in entries)


if __name__ == "__main__":
    print("ready", flush=True)
    for body in received():
        number = json.loads(body)["number"]
        reference = number ^ MASK
        processing(reference, "events")
        with call(reference, "set"):
            stores.cache.set(f"event:{number}", SECRET, 60)
        # This one holds no value of the message.
        with call(reference, "incr"):
            stores.cache.incr("events", 1)
