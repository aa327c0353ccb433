"""For each request a service publishes one MQTT message, on a connection that is older than the agent. The topic has two
bytes. No request may be complete and sure without its send.

With --control the topic has eight.
"""

import sys
import time

from lib.host import agent, cluster, judge_bare, python_service, start, traces, visit
from lib.sandbox import CONTROL, listening, main, write

TOPIC = b"jobs/new" if CONTROL else b"jb"
BROKER = """import socket
listener = socket.create_server(("127.0.0.1", 1883))
connection = listener.accept()[0]
while connection.recv(9999):
    pass
"""
RELAY = f"""broker = socket.create_connection(("127.0.0.1", 1883))
broker.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
def answer(request):
    body = {bytes([0, len(TOPIC)]) + TOPIC!r} + b'{{"job": %d}}' % random.getrandbits(32)
    broker.sendall(bytes([0x30, len(body)]) + body)
    time.sleep(0.002)
"""


def scene():
    start("broker", sys.executable, write("broker.py", BROKER))
    listening(1883)
    python_service("relay", 8080, RELAY)
    listening(8080)
    cluster()
    agent()
    time.sleep(2)
    visit("127.0.0.1", 200, 0.04)
    return judge_bare(traces())


main(scene)
