"""A worker is down for a minute, comes back and clears its backlog in seconds. Its incident ends. Two minutes later it
gets a new one, which says that hundreds of messages are late, though none has waited since.

With --control the worker is never down.
"""

import sys
import time

from lib.host import ask, reqpath, start
from lib.sandbox import CONTROL, lines, listening, main, write
from lib.services import cluster_and_agent, service, users

WORKER = """
import redis, time, urllib.request
queue = redis.Redis()
while True:
    if job := queue.brpop("jobs", 1):
        urllib.request.urlopen("http://127.0.0.1:9001/mail").read()
        open("waits", "a").write("%f %f\\n" % (time.time(), time.time() - float(job[1])))
"""
SHOP = """
import redis
queue = redis.Redis()
def answer(request):
    if request.path == "/checkout":
        queue.lpush("jobs", repr(time.time()))
    return 200
"""


def scene():
    start("redis", "redis-server", "--save", "")
    listening(6379)
    cluster_and_agent()
    service("mail", 9001, "def answer(request):\n    time.sleep(0.01)\n    return 200")
    service("shop", 8080, SHOP)
    worker = start("worker", sys.executable, write("worker.py", WORKER))
    users(260, products=10, checkout=5)
    time.sleep(35)
    if not CONTROL:
        worker.kill()
    time.sleep(55 + -time.time() % 10)
    if not CONTROL:
        start("worker", sys.executable, "worker.py")
    back = time.time()
    time.sleep(150)
    waits = [float(line.split()[1]) for line in lines("waits") if float(line.split()[0]) > back + 15]
    assert len(waits) > 200 and max(waits) < 1, max(waits)
    print(reqpath("incidents"), end="")
    wrong = [it for it in ask("incidents")["incidents"] if it["service"] == "worker" and it["id"] / 1000 > back + 15]
    print(
        f"no message has waited over {max(waits):.2f} s since the worker caught up; it has had {len(wrong)} new "
        "incidents"
    )
    return bool(wrong)


main(scene)
