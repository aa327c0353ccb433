"""A worker's mail API becomes slow, so the worker does about half of its messages, and its queue grows all the time.
The incident is declared over, with an all-clear, while that goes on.

With --control the worker is killed instead.
"""

import sys
import time

from lib.host import ask, reqpath, start
from lib.sandbox import CONTROL, listening, main, run, write
from lib.services import SERVER, cluster_and_agent, outside, service, users

MAIL = """
def answer(request):
    time.sleep(random.uniform(0.3, 0.6) if os.path.exists("slow") else 0.02)
    return 200
"""
WORKER = """
import redis, urllib.request
queue = redis.Redis()
while True:
    queue.brpop("jobs", 1) and urllib.request.urlopen("http://10.9.1.2:9001/mail").read()
"""
SHOP = """
import redis, uuid
queue = redis.Redis()
def answer(request):
    request.path == "/checkout" and queue.lpush("jobs", uuid.uuid4().hex)
    return 200
"""


def scene():
    start("redis", "redis-server", "--save", "")
    listening(6379)
    cluster_and_agent()
    outside("mail", 1, SERVER + MAIL + "http.server.ThreadingHTTPServer(('0.0.0.0', 9001), Handler).serve_forever()")
    service("shop", 8080, SHOP)
    worker = start("worker", sys.executable, write("worker.py", WORKER))
    users(215, products=15, checkout=4)
    time.sleep(60)
    if CONTROL:
        worker.kill()
    else:
        write("slow")
    time.sleep(140)
    print(reqpath("failures", "--since", "30s").split("MOST ADDED")[0], reqpath("incidents"), sep="")
    incidents = ask("incidents")["incidents"]
    assert incidents
    wrong, waiting = [it for it in incidents if it["until_ms"]], int(run("redis-cli llen jobs"))
    assert waiting > 150, waiting
    print(f"{waiting} messages wait, and more each second; {len(wrong)} of {len(incidents)} incidents have ended")
    return bool(wrong)


main(scene, has_outside=True)
