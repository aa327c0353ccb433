"""A request sends `reindex ORDER` to a queue, and works on for 2 s. A consumer takes each message at once. Each order
is sent twice, 15 s apart, so two bodies are alike. An OTLP follower must link no consumer's work to another request's
message.

In the control all bodies differ.
"""

import json

from lib.mesh import Cluster, Mesh, spawn
from lib.receivers import Collector, await_sealing, exported
from lib.sandbox import CONTROL, FOLDER, main, say, until


def scene():
    mesh, truth = Mesh(), {}
    mesh.service("worker", None)
    worker = mesh.services["worker"][1][0]

    def message(id, parent, node, kind, verb, start, end, key):
        mesh.record(
            id,
            parent,
            node,
            kind,
            f"{verb} reindex",
            start,
            end,
            f"{node['ip']}:40000",
            "10.9.0.1:5672",
            mesh.random.getrandbits(32),
            0,
            False,
        )
        mesh.records[-1].update(protocol="amqp", exchange=verb, message_key=key)

    def handler(request, _):
        request.work(2)
        send, process, key = (
            mesh.new_id(),
            mesh.new_id(),
            "%012x" % (0xABC000 + (len(truth) if CONTROL else len(truth) % 60)),
        )
        message(send, request.id, request.node, "client", "send", request.now, request.now + 0.001, key)
        message(process, None, worker, "server", "process", request.now + 0.002, request.now + 0.02, key)
        truth[process] = send
        request.work(2000, 0.02)
        return 200

    mesh.service("orders", handler)
    for n in range(120):
        mesh.call({"ip": "198.51.100.1", "next_port": 20000 + n}, "orders", "POST /orders", n / 4)
    cluster, collector = Cluster(FOLDER), Collector()
    spawn(FOLDER / "export.log", "export", "--from", cluster.to, "--otlp", collector.url, "--follow")
    cluster.replay(mesh)
    await_sealing(cluster, mesh)
    until("all is exported", 20, lambda: len(collector.spans) >= len(mesh.records))
    pairs = [(it.span_id.hex(), link.span_id.hex()) for it in collector.spans for link in it.links]
    wrong = [(one, other) for one, other in pairs if truth.get(one) != other and truth.get(other) != one]
    if wrong:
        process = next(it for it in wrong[0] if it in truth)
        trace = next(it for it in exported(cluster) if it["spans"][0]["id"] == process)
        tree = json.dumps(cluster.get(f"traces/{trace['trace_id']}/tree"))
        say(
            f"OTLP links {wrong[0]}; the true send is {truth[process]}, which reqpath's own tree shows: "
            f"{truth[process] in tree}"
        )
    print(f"{len(wrong)} of {len(pairs)} links name another request's message")
    return wrong


main(scene)
