"""A rolled-out rule renames a healthy Celery worker. A critical incident then says that it no longer processes its
messages.

With --control the rule that is rolled out fits no process.
"""

import os
import sys
import time

from lib.host import ask, reqpath, start
from lib.sandbox import CONTROL, lines, listening, main, until, write
from lib.services import cluster_and_agent, get, in_background, service

TASKS = """
import celery, urllib.request
app = celery.Celery("tasks", broker="redis://127.0.0.1:6379/0")
app.conf.update(worker_enable_remote_control=False, task_ignore_result=True)
@app.task
def receipt(order):
    urllib.request.urlopen("http://127.0.0.1:8081/mail").read()
    open("done", "a").write(order + "\\n")
"""
SHOP = """
import tasks, uuid
def answer(request):
    order = uuid.uuid4().hex
    tasks.receipt.delay(order)
    open("sent", "a").write(order + "\\n")
    return 200
"""


def scene():
    write("tasks.py", TASKS)
    start("redis", "redis-server", "--save", "")
    listening(6379)
    cluster_and_agent()
    service("mail", 8081, "def answer(request):\n    time.sleep(0.02)\n    return 200")
    service("shop", 8080, SHOP)
    celery = "-m celery -A tasks worker -c 2 --without-gossip --without-mingle --without-heartbeat"
    start("worker", sys.executable, *celery.split(), C_FORCE_ROOT="1")
    until(
        "the worker", 60, lambda: get("http://127.0.0.1:8080/orders") and not time.sleep(1) and os.path.exists("done")
    )
    traffic = in_background("http://127.0.0.1:8080/orders", 110, 5)
    time.sleep(60)
    assert not ask("incidents")["incidents"]
    write(
        "rules.toml", '[[service]]\nname = "receipts"\ncommand = "%s"\n' % ("nothing-runs-this" if CONTROL else "tasks")
    )
    print(reqpath("cluster", "rules", "set", "rules.toml"), end="")
    traffic.join()
    time.sleep(10)
    sent, done, incidents = len(lines("sent")), len(lines("done")), ask("incidents")["incidents"]
    assert sent == done > 300, (sent, done)
    for incident in incidents:
        print(f"{incident['severity']}: {incident['headline']}. {incident['detail']}")
    print(f"all {done} messages were processed; {len(incidents)} incidents")
    return bool(incidents)


main(scene)
