"""Two Alertmanagers share one address, which gives them its connections in turn, as a Kubernetes Service does. An
incident lasts a minute. 100 s after its end, neither may fire for longer than five more minutes.

In the control both are named in `cluster notify`.
"""

import contextlib
import datetime
import itertools
import socket
import threading
import time

from lib.mesh import Cluster, Mesh, behaves
from lib.receivers import Alertmanager
from lib.sandbox import CONTROL, FOLDER, main, until


def share_address(port, managers):
    listener = socket.create_server(("127.0.0.1", port))

    def pump(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    def accept():
        for manager in itertools.cycle(managers):
            ends = listener.accept()[0], socket.create_connection(("127.0.0.1", manager.port))
            for pair in (ends, ends[::-1]):
                threading.Thread(target=pump, args=pair, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"http://127.0.0.1:{port}"


def scene():
    mesh = Mesh()
    mesh.pair("checkout", "pay", behaves(fails=(25, 45)), 50, 220)
    cluster, managers = Cluster(FOLDER), [Alertmanager(FOLDER, 24093 + n) for n in range(2)]
    urls = [it.url for it in managers] if CONTROL else [share_address(24092, managers)]
    cluster.order("notify", *[word for url in urls for word in ("--alertmanager", url)])
    cluster.replay(mesh)
    until("the incident ends", 130, lambda: any(it["until_ms"] for it in cluster.incidents()))
    until("no alert fires", 100, lambda: not any(it.firing() for it in managers), needed=False)
    cluster.show_incidents()
    minutes = [
        round((datetime.datetime.fromisoformat(alert["endsAt"]).timestamp() - time.time()) / 60)
        for it in managers
        for alert in it.firing()
    ]
    print(f"the ended incident fires in {len(minutes)} of 2 Alertmanagers, for {minutes} more minutes")
    return max(minutes, default=0) > 5


main(scene)
