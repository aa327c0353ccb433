"""Redis freezes. `shop` waits 0.5 s for it, and then answers without it, so every request is some hundred times slower.
The verdict says that there is "no harm to requests that can be seen", and the added time leaves that wait out.

With --control Redis runs on, and `shop` itself waits as long.
"""

import signal
import time

from lib.host import ask, reqpath, start
from lib.sandbox import CONTROL, lines, listening, main, write
from lib.services import cluster_and_agent, in_background, service

SHOP = """
import redis
cache = redis.Redis(socket_timeout=0.5, socket_connect_timeout=0.5, retry=redis.retry.Retry(redis.backoff.NoBackoff(), 0))
def answer(request):
    began = time.time()
    try:
        cache.get("product")
    except redis.RedisError:
        pass
    time.sleep(0.503 if os.path.exists("slow") else 0.003)
    open("took", "a").write("%f %f\\n" % (began, time.time() - began))
    return 200
"""


def scene():
    cache = start("cache", "redis-server", "--save", "")
    listening(6379)
    cluster_and_agent()
    service("shop", 8080, SHOP)
    traffic = in_background("http://127.0.0.1:8080/products", 110, 10)
    time.sleep(60)
    if CONTROL:
        write("slow")
    else:
        cache.send_signal(signal.SIGSTOP)
    onset, paged = time.time(), None
    while traffic.is_alive():
        if not paged and ask("incidents")["incidents"]:
            paged = time.time() - onset
        if time.time() - onset < 45:
            page = reqpath("failures", "--since", "30s")
        time.sleep(1)
    took = sorted(float(line.split()[1]) for line in lines("took") if float(line.split()[0]) > onset)
    assert len(took) > 300 and took[len(took) // 10] > 0.45, len(took)
    print(page)
    print(
        f"shop's own log: the median request took {took[len(took) // 2] * 1000:.0f} ms. "
        + (f"Paged after {paged:.0f} s." if paged else "No page.")
    )
    is_wrong = "no harm to requests" in page or page.startswith(("No request is", "Nothing new"))
    print(f"{int(is_wrong)} verdict denies the harm")
    return is_wrong


main(scene)
