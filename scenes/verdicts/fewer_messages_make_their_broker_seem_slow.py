"""A broker pushes messages in STOMP, which has no reader, and a consumer acknowledges each. Then they become fewer.

Nothing is slower, so the broker's page must show no slow requests. With --control the rate stays.
"""

import sys
import time

from lib.host import agent, ask, cluster, start
from lib.sandbox import CONTROL, listening, main, write

BROKER = f"""import random, socket, time
consumer = socket.create_server(("127.0.0.1", 61613)).accept()[0]
consumer.recv(999)
slows = time.time() + {10**6 if CONTROL else 20}
for number in range(10**6):
    time.sleep(random.uniform(0.5, 1.5) * (0.02 if time.time() < slows else 0.3))
    consumer.sendall(b"MESSAGE\\nack:%d\\n\\n%s\\0" % (number, b"x" * random.randrange(20, 900)))
    consumer.recv(999)
"""
CONSUMER = r"""import random, socket, time
broker = socket.create_connection(("127.0.0.1", 61613))
broker.sendall(b"SUBSCRIBE\nid:1\ndestination:/queue/mail\nack:client\n\n\0")
while message := broker.recv(9999):
    time.sleep(random.uniform(0.002, 0.02))
    broker.sendall(b"ACK\nid:%s\nnote:%s\n\n\0" % (message.split(b"\n")[1][4:], b"x" * random.randrange(60)))
"""


def scene():
    start("broker", sys.executable, write("broker.py", BROKER))
    listening(61613)
    cluster()
    agent()
    start("consumer", sys.executable, write("consumer.py", CONSUMER))
    time.sleep(45)
    requests = ask("service", "broker", "--since", "15s")["requests"]
    median_ms = (requests["traffic"]["p50_ns"] or 0) / 1e6 if requests else 0
    print(f"the broker's requests take {median_ms:.0f} ms at the median")
    return median_ms > 100


main(scene)
