"""A mock API server that puts the machine `m1` in the zone `cards`, and a live agent that asks it."""

import http.server
import json
import ssl
import threading
import time

from lib.sandbox import run, write
from lib.secured import Agent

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
