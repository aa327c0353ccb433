"""A bad release fails three in ten checkouts before they call `payments`. The other seven go on calling it, but the
verdict says "its calls to payments have stopped".

With --control those checkouts fail after their call.
"""

import time

from lib.host import ask
from lib.sandbox import CONTROL, lines, main, write
from lib.services import cluster_and_agent, in_background, service

SHOP = """
def answer(request):
    if request.path != "/checkout":
        return 200
    fails = os.path.exists("released") and random.random() < 0.3
    if fails and not %s:
        return 500
    return 200 if call(8081, "/charges") == 200 and not fails else 500
"""
PAYMENTS = """
def answer(request):
    open("charges", "a").write("%f\\n" % time.time())
    time.sleep(0.02)
    return 200
"""


def scene():
    cluster_and_agent()
    service("payments", 8081, PAYMENTS)
    service("shop", 8080, SHOP % CONTROL)
    in_background("http://127.0.0.1:8080/products", 105, 20)
    in_background("http://127.0.0.1:8080/checkout", 105, 4)
    time.sleep(60)
    write("released")
    time.sleep(15)
    accused, wrong, _texts = 0, 0, set()
    for _ in range(10):
        finding = ask("failures", "--since", "30s")["finding"]
        calls = sum(float(line) > time.time() - 10 for line in lines("charges"))
        assert calls >= 10, calls
        accused += finding["mood"] == "failing"
        if "have stopped" in f"{finding['headline']} {finding['detail']}":
            wrong += 1
            last = f"with {calls} good calls in the last 10 s: shop {finding['headline']}"
        time.sleep(3)
    assert accused >= 3, accused
    if wrong:
        print(last)
    for incident in ask("incidents")["incidents"]:
        print("incident:", incident["headline"])
    print(f"{wrong} of {accused} verdicts say that calls which go on have stopped")
    return bool(wrong)


main(scene)
