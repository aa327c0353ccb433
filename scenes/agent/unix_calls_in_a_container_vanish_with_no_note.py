"""Without probes, a service in a container asks Redis over a Unix socket for each request. A trace that lacks that call
must be incomplete or unsure.

With --control both run on the host.
"""

import time

from lib.host import agent, cluster, judge_bare, other_namespace, python_service, start, traces, visit
from lib.sandbox import CONTROL, main

RELAY = """own = threading.local()
def answer(request):
    if not hasattr(own, "redis"):
        own.redis = socket.socket(socket.AF_UNIX)
        own.redis.connect("redis.sock")
    own.redis.sendall(b"*2\\r\\n$3\\r\\nGET\\r\\n$1\\r\\na\\r\\n")
    assert own.redis.recv(99) == b"$-1\\r\\n"
"""


def scene():
    inside = other_namespace()
    start("redis", "redis-server", "--port", 0, "--unixsocket", "redis.sock", "--save", "")
    python_service("relay", 8080, RELAY, [] if CONTROL else inside)
    cluster()
    time.sleep(2)
    agent("--no-probes")
    since_ns = time.time_ns() + 3 * 10**9
    visit("10.9.1.1" if CONTROL else "10.9.1.2", 300, 0.05)
    return judge_bare(traces(), since_ns) > 25


main(scene)
