"""Python's drivers. `drivers.js` does the same with Node's."""

import asyncio
import contextlib
import sys
import time
from typing import Any

import confluent_kafka
import dns.message
import dns.query
import nats
import pika
import pymemcache
import pymongo

HOST = "127.0.0.1"
LARGE = b"CANARY" * 50_000


def mongodb() -> None:
    for compressors in [[], ["zlib"], ["snappy"], ["zstd"]]:
        with pymongo.MongoClient[Any](HOST, compressors=compressors) as client:
            shipments = client.shop.shipments
            shipments.drop()
            shipments.insert_many([{"_id": number, "note": "CANARY" * 5000} for number in range(3)])
            with contextlib.suppress(pymongo.errors.DuplicateKeyError):
                shipments.insert_one({"_id": 1})
            list(shipments.find({"note": {"$ne": "CANARY"}}, batch_size=2))
            with contextlib.suppress(pymongo.errors.OperationFailure):
                shipments.find_one({"$CANARY": 1})


def memcached() -> None:
    client = pymemcache.Client(HOST)
    client.set("CANARY", LARGE, noreply=False)
    client.set("other", "CANARY", noreply=True)
    client.get_many(["CANARY", "other", "none"])
    client.get("none")
    with contextlib.suppress(pymemcache.MemcacheClientError):
        client.incr("other", 1)


def amqp() -> None:
    with contextlib.suppress(pika.exceptions.ProbableAuthenticationError):
        pika.BlockingConnection(pika.URLParameters(f"amqp://guest:CANARY@{HOST}"))
    with pika.BlockingConnection(pika.ConnectionParameters(HOST)) as connection:
        plain, confirmed = connection.channel(), connection.channel()
        confirmed.confirm_delivery()
        plain.queue_declare("orders")
        for number, channel in enumerate([plain, confirmed] * 3):
            channel.basic_publish("", "orders", b"python %d" % number + LARGE[: 60_000 * number])
        for number, (delivery, _, _) in zip(range(6), plain.consume("orders"), strict=False):
            if number == 0:
                plain.basic_nack(delivery.delivery_tag, requeue=False)
            else:
                plain.basic_ack(delivery.delivery_tag)
        with contextlib.suppress(pika.exceptions.ChannelClosedByBroker):
            confirmed.basic_publish("missing", "CANARY", b"")


def kafka(port: str) -> None:
    settings = {"bootstrap.servers": f"{HOST}:{port}"}
    for compression in ["none", "lz4"]:
        producer = confluent_kafka.Producer({**settings, "compression.type": compression})
        for partition in range(2):
            producer.produce("orders", LARGE, b"CANARY", partition=partition)
        producer.flush()
    consumer = confluent_kafka.Consumer({**settings, "group.id": "CANARY", "auto.offset.reset": "earliest"})
    consumer.subscribe(["orders"])
    consumer.consume(4)
    consumer.close()


async def talk_nats() -> None:
    client = await nats.connect(HOST)

    async def answer(message: Any) -> None:
        if message.reply:
            await message.respond(b"CANARY")

    await client.subscribe("orders", cb=answer)
    await client.publish("orders", b"python" + LARGE, headers={"token": "CANARY"})
    await client.request("orders", b"python CANARY", timeout=20)
    with contextlib.suppress(nats.errors.NoRespondersError):
        await client.request("user.canary", b"", timeout=20)
    await client.jetstream().add_stream(name="jobs")
    await client.jetstream().publish("jobs", b"CANARY")
    await client.close()


def look_up() -> None:
    for name in ["rates.shop.internal", "canary77.shop.internal", "example.com"]:
        dns.query.udp(dns.message.make_query(name, "A"), HOST)
        dns.query.tcp(dns.message.make_query(name, "A"), HOST)


def broker() -> None:
    holder = confluent_kafka.Producer({"test.mock.num.brokers": 1})
    print(f"port={holder.list_topics('orders').brokers[1].port}", flush=True)
    time.sleep(3600)


if sys.argv[1] == "broker":
    broker()
mongodb()
memcached()
amqp()
kafka(sys.argv[1])
asyncio.run(talk_nats())
look_up()
