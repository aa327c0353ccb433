"""A worker calls a mail API that has no agent. That becomes slow, so the worker's queue grows. The entry service's
requests take 20 ms in place of 3 meanwhile, as on a busy machine. The verdict puts the late messages down to that
service, which it takes "to lie behind" the mail API.

With --control the entry service keeps its speed.
"""

import sys
import time

from lib.host import ask, start
from lib.sandbox import CONTROL, listening, main, write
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
    time.sleep(0.02 if os.path.exists("busy") else 0.003)
    return 200
"""


def scene():
    start("redis", "redis-server", "--save", "")
    listening(6379)
    cluster_and_agent()
    outside("mail", 1, SERVER + MAIL + "http.server.ThreadingHTTPServer(('0.0.0.0', 9001), Handler).serve_forever()")
    service("shop", 8080, SHOP)
    start("worker", sys.executable, write("worker.py", WORKER))
    users(175, products=15, checkout=4)
    time.sleep(60)
    write("slow")
    if not CONTROL:
        write("busy")
    time.sleep(35)
    late = []
    for _ in range(35):
        finding = ask("failures", "--since", "30s")["finding"]
        late += [finding] * ("messages" in finding["headline"])
        time.sleep(2)
    assert late
    wrong = [it for it in late if (it["place"] or {}).get("service") == "shop"]
    print((wrong or late)[-1]["place"], (wrong or late)[-1]["headline"])
    print(f"{len(wrong)} of {len(late)} verdicts on the late messages name shop")
    return bool(wrong)


main(scene, has_outside=True)
