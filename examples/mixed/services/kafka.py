"""The broker that librdkafka has for tests. It listens on the loopback, so its host forwards Kafka's port to it."""

import ctypes
import signal
import subprocess
from pathlib import Path

import confluent_kafka

bundled = Path(confluent_kafka.__file__).parent.with_name("confluent_kafka.libs")
library = ctypes.CDLL(str(next(bundled.glob("librdkafka*"))))
library.rd_kafka_new.restype = library.rd_kafka_mock_cluster_new.restype = ctypes.c_void_p
library.rd_kafka_mock_cluster_bootstraps.restype = ctypes.c_char_p
client = ctypes.c_void_p(library.rd_kafka_new(0, None, None, 0))
cluster = ctypes.c_void_p(library.rd_kafka_mock_cluster_new(client, 1))
for topic in [b"orders", b"events"]:
    library.rd_kafka_mock_topic_create(cluster, topic, 3, 1)
address = library.rd_kafka_mock_cluster_bootstraps(cluster).decode()
library.rd_kafka_mock_broker_set_host_port(cluster, 1, b"kafka", 9092)
Path("/proc/sys/net/ipv4/conf/eth0/route_localnet").write_text("1")
rule = f"table ip kafka {{ chain in {{ type nat hook prerouting priority -100; tcp dport 9092 dnat to {address}; }}; }}"
subprocess.run(["nft", rule], check=True)
print("ready", flush=True)
signal.pause()
