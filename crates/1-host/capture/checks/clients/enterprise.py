"""Real clients of SQL Server, Cassandra, Thrift and MQTT. `mocks.py` and Mosquitto serve them."""

import contextlib
import queue
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import paho.mqtt.client as mqtt
import pymssql
import pytds
from cassandra import InvalidRequest
from cassandra.auth import PlainTextAuthProvider
from cassandra.cluster import Cluster
from cassandra.query import BatchStatement
from mocks import CASSANDRA, HOST, SQL_SERVER, THRIFT, load_schema
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties
from thriftpy2.protocol import TMultiplexedProtocolFactory
from thriftpy2.rpc import client_context
from thriftpy2.thrift import TApplicationException

MQTT = 1883
# In a file all clients of one address are one process, so a consumer would seem to make the other clients' calls.
IDLE_CONSUMER, WORKER = "127.0.0.2", "127.0.0.3"
PATIENCE_S = 60


def sql_server() -> None:
    """FreeTDS encrypts its login and writes values into the statement. python-tds sends them as parameters."""
    connections = [
        pymssql.connect(HOST, "CANARY", "CANARY", port=str(SQL_SERVER), autocommit=True),
        pytds.connect(HOST, user="CANARY", password="CANARY", port=SQL_SERVER, autocommit=True),
    ]
    for connection in connections:
        cursor = connection.cursor()
        cursor.execute("SELECT [note] FROM [dbo].[orders] WHERE name = %s", ("CANARY" * 900,))
        assert len(cursor.fetchall()) == 3
        with contextlib.suppress(pymssql.IntegrityError, pytds.IntegrityError):
            cursor.execute("INSERT INTO carts (name) VALUES (%s)", ("CANARY",))
            raise AssertionError("it was not refused")
        cursor.callproc("dbo.get_order", ("CANARY",))
        connection.close()


def cassandra() -> None:
    for version, compression in [(4, False), (4, "lz4"), (5, False), (5, "lz4")]:
        cluster = Cluster(
            [HOST],
            port=CASSANDRA,
            protocol_version=version,
            compression=compression,
            auth_provider=PlainTextAuthProvider("CANARY", "CANARY"),
            schema_metadata_enabled=False,
            token_metadata_enabled=False,
            connect_timeout=PATIENCE_S,
            control_connection_timeout=PATIENCE_S,
        )
        with cluster, cluster.connect() as session:
            session.default_timeout = PATIENCE_S
            asked = [session.execute_async("SELECT note FROM shop.orders WHERE name = %s", ["CANARY"]) for _ in "ab"]
            assert all(len(answer.result().one().note) > 1 << 17 for answer in asked)
            insert, batch = session.prepare("INSERT INTO shop.carts (name) VALUES (?)"), BatchStatement()
            session.execute(insert, ["CANARY" * 30_000])
            session.execute(batch.add(insert, ["CANARY"]))
            with contextlib.suppress(InvalidRequest):
                session.execute("DELETE FROM shop.missing WHERE name = 'CANARY'")
                raise AssertionError("it was not refused")


def thrift() -> None:
    schema = load_schema()
    for port, (protocol, transport) in THRIFT.items():
        factories = {"proto_factory": TMultiplexedProtocolFactory(protocol, "Rates"), "trans_factory": transport}
        with client_context(schema.Rates, HOST, port, socket_timeout=1000 * PATIENCE_S, **factories) as rates:
            rates.note("CANARY")
            stops = [schema.Stop("CANARY" * 50, True, {7: [0.5], -9: []}) for _ in range(300)]
            assert rates.quote(stops) == stops
            with contextlib.suppress(schema.Refusal):
                rates.book("CANARY")
            with contextlib.suppress(TApplicationException):
                rates.cancel()


def mqtt_client(version: mqtt.MQTTProtocolVersion, events: "queue.Queue[Any]", address: str = HOST) -> mqtt.Client:
    client = mqtt.Client(mqtt.CallbackAPIVersion.VERSION2, protocol=version)
    client.on_connect = client.on_subscribe = client.on_message = lambda *event: events.put(event)
    client.username_pw_set("shop", "CANARY")
    client.connect(HOST, MQTT, bind_address=address)
    client.loop_start()
    events.get(timeout=PATIENCE_S)
    return client


def messages() -> None:
    """Each version publishes to a subscriber of the other."""
    for own, other in [(mqtt.MQTTv311, mqtt.MQTTv5), (mqtt.MQTTv5, mqtt.MQTTv311)]:
        events: queue.Queue[Any] = queue.Queue()
        producer, consumer = mqtt_client(own, events), mqtt_client(other, events, IDLE_CONSUMER)
        consumer.subscribe([("orders", 2), ("ready", 0)])
        events.get(timeout=PATIENCE_S)
        alias = Properties(PacketTypes.PUBLISH)
        alias.TopicAlias = 1
        for quality in range(3):
            topic, properties = ("" if quality else "orders", alias) if own == mqtt.MQTTv5 else ("orders", None)
            producer.publish(topic, f"CANARY {own} {quality}", quality, properties=properties).wait_for_publish()
            events.get(timeout=PATIENCE_S)
        producer.publish("admin", "CANARY", 1).wait_for_publish()
        # The consumer's last acknowledgement has left once it has taken another message.
        producer.publish("ready", "CANARY")
        events.get(timeout=PATIENCE_S)
        for client in (producer, consumer):
            client.disconnect()
            client.loop_stop()


def work() -> None:
    """A worker acknowledges its one message, and then makes a call for it."""
    events: queue.Queue[Any] = queue.Queue()
    producer, worker = mqtt_client(mqtt.MQTTv5, events), mqtt_client(mqtt.MQTTv5, events, WORKER)
    worker.manual_ack_set(True)
    worker.subscribe("jobs", 1)
    events.get(timeout=PATIENCE_S)
    producer.publish("jobs", "CANARY", 1).wait_for_publish()
    *_, job = events.get(timeout=PATIENCE_S)
    worker.ack(job.mid, job.qos)
    worker.publish("results", "", 1).wait_for_publish()
    for client in (producer, worker):
        client.disconnect()
        client.loop_stop()


if __name__ == "__main__":
    talks: list[Callable[[], None]] = [sql_server, cassandra, thrift, messages, work]
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda talk: talk(), talks))
