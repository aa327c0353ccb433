"""In a container, a pool that is older than the agent leads to 127.0.0.6:50000, in a protocol with no reader.

Its calls must not be read backwards. With --control the port is 5000.
"""

import sys
import time

from lib.host import OWN_PROTOCOL, QUOTE, agent, cluster, other_namespace, pooled_relay, start, traces, visit
from lib.sandbox import CONTROL, main, run, write

PORT = 5000 if CONTROL else 50000


def scene():
    inside = other_namespace()
    run([*inside, "sh", "-c", "echo 32768 49999 > /proc/sys/net/ipv4/ip_local_port_range"])
    server = write("database.py", OWN_PROTOCOL.replace("0.0.0.0", "127.0.0.6"))
    start("database", *inside, sys.executable, server, PORT)
    time.sleep(1)
    pooled_relay(f"socket.create_connection(('127.0.0.6', {PORT}))", QUOTE, 8, inside)
    cluster()
    agent()
    time.sleep(3)
    visit("10.9.1.2", 300, 0.03)
    calls = [it for trace in traces() for it in trace["spans"] if it["method"] in ("TCP", "unreadable")]
    assert len(calls) > 100, len(calls)
    backwards = sum(it["local"].endswith(f":{PORT}") != (it["kind"] == "server") for it in calls)
    print(f"{backwards} of {len(calls)} spans are read backwards")
    return backwards > 30


main(scene)
