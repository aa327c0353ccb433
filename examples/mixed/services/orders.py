"""Flask, in three copies."""

import json
import os
import random
import ssl
import time
import urllib.request

import confluent_kafka
import flask
import grpc
from labels import print_label
from stores import shipments, stores
from truth import SECRET, call

app = flask.Flask("orders")
producer = confluent_kafka.Producer(
    {"bootstrap.servers": "kafka:9092", "compression.type": "lz4", "message.timeout.ms": 5000}
)
check_stock = grpc.insecure_channel("stock:50051").unary_unary("/shop.Stock/Check")
tls = ssl.create_default_context(cafile="authority.crt")
tls.load_cert_chain("orders.crt", "orders.key")
IS_BAD_RELEASE = "service.version=2" in os.environ["OTEL_RESOURCE_ATTRIBUTES"]


@app.get("/orders/<int:reference>")
def read_order(reference: int) -> dict[str, object]:
    with call(reference, "get"):
        stores.cache.get(f"order:{SECRET}:{reference}")
    with call(reference, "SELECT orders"):
        stores.sql.execute("SELECT id, note FROM orders WHERE reference = %s AND note <> %s", (reference, SECRET))
        number, note = stores.sql.fetchone()
    with call(reference, "find shipments"):
        shipment = shipments.find_one({"order": number, "note": {"$ne": SECRET}})
    with call(reference, "/shop.Stock/Check"):
        check_stock(SECRET.encode(), timeout=2, metadata=[("authorization", SECRET)])
    if IS_BAD_RELEASE:
        time.sleep(random.uniform(0.2, 0.4))
    return {"id": number, "note": note, "is_shipped": shipment is not None}


@app.post("/orders")
def place_order() -> dict[str, object]:
    reference, note = flask.request.get_json()["reference"], flask.request.get_json()["note"]
    # The resolver asks for both kinds of address.
    with call(reference, "rates.shop.internal", "rates.shop.internal", "GET /rates"):
        url = f"https://rates.shop.internal:8443/rates?key={SECRET}"
        with urllib.request.urlopen(url, timeout=4, context=tls) as answer:
            answer.read()
    with call(reference, "INSERT orders"):
        stores.sql.execute("INSERT INTO orders (reference, note) VALUES (%s, %s) RETURNING id", (reference, note))
        (number,) = stores.sql.fetchone()
    with call(reference, "insert shipments"):
        shipments.insert_one({"order": number, "note": note})
    with call(reference, "send labels"):
        print_label.apply_async((number, reference, note), retry=False)
    with call(reference, "send orders", is_awaited=False):
        event = json.dumps({"id": number, "reference": reference, "note": note})
        producer.produce("orders", event, key=f"{SECRET}-{number}", headers={"token": SECRET})
        producer.poll(0)
    return {"id": number}
