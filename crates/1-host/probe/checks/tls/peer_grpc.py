"""A server or a client on grpcio, which has a stripped BoringSSL. See peer.py."""

import os
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import grpc

MODE, SERVER = sys.argv[1:]
SECRET, CERTIFICATE = os.environ["SECRET"], Path("server.crt").read_bytes()


class Prices(grpc.GenericRpcHandler):
    def service(self, call: Any) -> Any:
        def answer(message: bytes, context: Any) -> bytes:
            if call.method.endswith("Broken"):
                context.abort(grpc.StatusCode.UNAVAILABLE, SECRET)
            return message

        return grpc.unary_unary_rpc_method_handler(answer)


def serve() -> None:
    server = grpc.server(ThreadPoolExecutor(10), [Prices()])
    keys = grpc.ssl_server_credentials([(Path("server.key").read_bytes(), CERTIFICATE)])
    server.add_secure_port(f"0.0.0.0:{SERVER}", keys)
    server.start()
    server.wait_for_termination()


def ask() -> None:
    message, channels = bytes([10, len(SECRET)]) + SECRET.encode(), []
    trust, options = grpc.ssl_channel_credentials(CERTIFICATE), [("grpc.use_local_subchannel_pool", 1)]
    for words in map(str.split, sys.stdin):
        channels += [grpc.secure_channel(SERVER, trust, options) for word in words if word == "connect"]
        for call in [channels[-1].unary_unary(path).future(message) for path in words if path != "connect"]:
            call.exception()
        print("done", flush=True)


serve() if MODE == "serve" else ask()
