"""A worker waits in BRPOP on a quick Redis. `service` and `labels` give Redis's only instance a 99th percentile of
about a second, where the service's own row has under a few milliseconds.

With --control the worker asks with RPOP, and sleeps between.
"""

import sys
import time

from lib.host import reqpath, start
from lib.sandbox import CONTROL, listening, main, write
from lib.services import cluster_and_agent, load, service

WORKER = """
import redis, time
queue = redis.Redis()
for _ in range(100):
    queue.rpop("jobs") or time.sleep(1) if %s else queue.brpop("jobs", 1)
"""


def scene():
    start("redis", "redis-server", "--save", "")
    listening(6379)
    cluster_and_agent()
    service(
        "shop", 8080, "import redis\ncache = redis.Redis()\ndef answer(request):\n    cache.get('a')\n    return 200"
    )
    start("worker", sys.executable, write("worker.py", WORKER % CONTROL))
    load("http://127.0.0.1:8080/orders", 30, 20)
    time.sleep(5)
    page = reqpath("service", "redis")
    print(page, reqpath("labels", "--service", "redis", "--by", "host"), sep="\n")

    def p99_ms(name):
        number, unit = next(line for line in page.splitlines() if line.startswith(name + " ")).split()[-2:]
        return float(number) * {"ns": 1e-6, "µs": 1e-3, "ms": 1, "s": 1e3}[unit]

    whole, instance = p99_ms("redis"), p99_ms("redis-1")
    print(f"99th percentile: {whole:.3g} ms for the service, {instance:.3g} ms for its only instance")
    return instance > 10 * whole


main(scene)
