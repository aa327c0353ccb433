"""A worker processes a queue's messages. Its route's page must have an entry point, and no request that is unexplained.

With --control the worker is called over HTTP.
"""

from lib.records import Process, Traffic, View
from lib.sandbox import CONTROL, MS, S, main


def scene():
    traffic, web, broker, worker = Traffic(), Process("web"), Process("broker"), Process("worker")
    method = "POST /mail" if CONTROL else "process mail"
    for at in range(0, 300 * S, S):
        request = traffic.request(web, "POST /orders", at, at + 20 * MS)
        if CONTROL:
            traffic.call(web, worker, method, at + 2 * MS, at + 9 * MS, request)
            continue
        message = {"protocol": "amqp", "status": 0, "message_key": traffic.hex(12)}
        traffic.call(web, broker, "send mail", at + 2 * MS, at + 3 * MS, request, False, exchange="send", **message)
        ends = f"{worker.ip}:40000", f"{broker.ip}:{broker.port}"
        traffic.record(
            worker, "server", method, at + 5 * MS, at + 50 * MS, *ends, at // S, exchange="process", **message
        )
    page = View(traffic).need("/api/v1/services/worker/route", method=method)
    assert page["requests"], "the route was not seen"
    print(f"{len(page['entries']['rows'])} entry points; {page['unexplained']} of 300 requests are unexplained")
    return page["unexplained"] or not page["entries"]["rows"]


main(scene)
