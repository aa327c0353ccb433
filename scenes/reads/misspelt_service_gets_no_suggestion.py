"""`reqpath service` must suggest `checkout` for the name `check`, as `reqpath route` does for a part of a route.

With --control it is a route that is asked for so.
"""

from lib.records import Process, Traffic, View, reqpath
from lib.sandbox import CONTROL, MS, S, main


def scene():
    traffic, checkout = Traffic(), Process("checkout")
    for at in range(0, 60 * S, S):
        traffic.request(checkout, "GET /basket", at, at + 20 * MS)
    words, meant = (["route", "checkout", "bask"], "GET /basket") if CONTROL else (["service", "check"], "checkout")
    print(said := reqpath(*words, "--from", f"127.0.0.1:{View(traffic).ports[0]}", needed=False).strip())
    return meant not in said


main(scene)
