"""Sets "hold through an outage and a restart", and an agent bears the API server's loss.

The cluster has `capture = false` for the zone that a mock API server gives the agent's machine. The agent restarts
while that server answers 503.

With --control the server stays up.
"""

import http.server
import json
import ssl
import threading
import time

from lib.sandbox import CONTROL, main, run, say, write
from lib.secured import Agent, cluster, must, rolled_out, serve, set_rules, soon, spans, visit

ACCOUNT, IS_UP = "/var/run/secrets/kubernetes.io/serviceaccount", [True]
MACHINE = {
    "metadata": {"uid": "1", "name": "m1", "resourceVersion": "1", "labels": {"topology.kubernetes.io/zone": "cards"}}
}


class Api(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        if "watch=true" in self.path and IS_UP[0]:
            time.sleep(3)
        items = [MACHINE] * ("/nodes" in self.path)
        body = (
            b""
            if "watch=true" in self.path
            else json.dumps({"metadata": {"resourceVersion": "1"}, "items": items}).encode()
        )
        self.send_response(200 if IS_UP[0] else 503)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


def mock_api_server():
    """The account's folder is in this script's own mount namespace."""
    run(f"mount -t tmpfs none /run && mkdir -p {ACCOUNT}")
    key = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2"
    run(f"openssl req -x509 {key} -subj /CN=mock -keyout mock.key -out {ACCOUNT}/ca.crt")
    run(
        f"openssl req -x509 {key} -subj /CN=api -CA {ACCOUNT}/ca.crt -CAkey mock.key -addext "
        "subjectAltName=IP:127.0.0.1 "
        "-addext basicConstraints=CA:FALSE -keyout api.key -out api.pem"
    )
    write(f"{ACCOUNT}/token", "made-up")
    write(f"{ACCOUNT}/namespace", "tracing")
    server, context = http.server.ThreadingHTTPServer(("127.0.0.1", 6443), Api), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain("api.pem", "api.key")
    server.socket, server.handle_error = context.wrap_socket(server.socket, server_side=True), lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()


def agent(says):
    return Agent(
        "m1",
        "--kubernetes-node",
        "m1",
        "--port",
        8080,
        says=says,
        KUBERNETES_SERVICE_HOST="127.0.0.1",
        KUBERNETES_SERVICE_PORT="6443",
    )


def scene():
    mock_api_server()
    cluster()
    serve("cards.py", 8080)
    visit(8080)
    first = agent("capturing")
    set_rules("capture = false\n", "zone=cards")
    assert soon(lambda: "turn the capture off" in first.said()), first.said()
    rolled_out()
    since = time.time_ns()
    IS_UP[0] = CONTROL
    first.stop()
    second = agent("reqpath:")
    say("the agent has restarted, and the API server", "is up" if IS_UP[0] else "answers 503")
    time.sleep(15)
    print(second.said(), must("agents"), must("agents", "--label", "zone=cards"), sep="\n")
    found = spans(since)
    print(f"{len(found)} spans were stored from a machine whose zone has `capture = false`")
    return found


main(scene)
