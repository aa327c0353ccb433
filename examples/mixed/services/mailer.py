"""A Kafka consumer, which passes each order on through a list in Redis."""

import json

import confluent_kafka
from stores import stores
from truth import SECRET, call, processing

settings = {"bootstrap.servers": "kafka:9092", "group.id": SECRET, "fetch.wait.max.ms": 100}
consumer = confluent_kafka.Consumer(settings)
consumer.assign([confluent_kafka.TopicPartition("orders", index, 0) for index in range(3)])
print("ready", flush=True)
while True:
    message = consumer.poll(1)
    if not message or message.error():
        continue
    order = json.loads(message.value() or "")
    processing(order["reference"], "orders")
    # These two hold no value of the message.
    with call(order["reference"], "BEGIN", "UPDATE orders", "COMMIT"):
        stores.sql.execute("BEGIN")
        stores.sql.execute("UPDATE orders SET is_mailed = true WHERE id = %s", (order["id"],))
        stores.sql.execute("COMMIT")
    with call(order["reference"], "send emails"):
        stores.redis.lpush("emails", json.dumps(order | {"to": f"{SECRET}@example.com"}))
