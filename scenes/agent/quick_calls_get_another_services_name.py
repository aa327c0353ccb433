"""Without probes, two services of a host call one server on new connections, and it answers at once.

Each call must have its own service's name. With --control the agent has its probes.
"""

import sys

from lib.host import agent, cluster, nginx, start, traces
from lib.sandbox import CONTROL, listening, main, write

CALLER = """import http.client, random, sys, time
for _ in range(600):
    connection = http.client.HTTPConnection("127.0.0.1", 9000)
    connection.request("GET", "/" + sys.argv[1])
    connection.getresponse().read()
    time.sleep(0.1 * (random.random() < 0.1))
    connection.close()
    time.sleep(random.uniform(0, 0.04))
"""


def scene():
    nginx("backend", 1, "server { listen 9000; return 200; }")
    listening(9000)
    cluster()
    agent(*[] if CONTROL else ["--no-probes"])
    for caller in [start(name, sys.executable, write(f"{name}.py", CALLER), name) for name in ("orders", "stock")]:
        caller.wait()
    calls = [span for it in traces() for span in it["spans"] if span["kind"] == "client"]
    assert len(calls) > 1000, len(calls)
    wrong = sum(it["service"] in ("orders", "stock") and it["method"] != "GET /" + it["service"] for it in calls)
    print(f"{wrong} of {len(calls)} calls have the other service's name")
    return wrong


main(scene)
