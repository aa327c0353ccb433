"""A gRPC server and its client, with calls that succeed, fail and stream. `serve` or `ask` runs only one."""

import contextlib
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import grpc


def echo(request: bytes, context: Any) -> bytes:
    if not request:
        context.abort(grpc.StatusCode.NOT_FOUND, "nothing to echo")
    return request


def count(request: bytes, _: Any) -> Iterator[bytes]:
    yield from [request] * 5


handlers: Any = {
    "Echo": grpc.unary_unary_rpc_method_handler(echo),
    "Count": grpc.unary_stream_rpc_method_handler(count),
}


def ask(channel: Any) -> None:
    calls = [channel.unary_unary("/test.Peer/Echo").future(b"CANARY" * (size % 4 * size * 99)) for size in range(100)]
    calls.append(channel.unary_unary("/test.Peer/Missing").future(b""))
    list(channel.unary_stream("/test.Peer/Count")(b"CANARY"))
    for call in calls:
        with contextlib.suppress(grpc.RpcError):
            call.result()


server = grpc.server(ThreadPoolExecutor(4), [grpc.method_handlers_generic_handler("test.Peer", handlers)])
if "ask" not in sys.argv:
    server.add_insecure_port("127.0.0.1:50051")
    server.start()
if "serve" in sys.argv:
    server.wait_for_termination()
with grpc.insecure_channel("127.0.0.1:50051") as channel:
    ask(channel)
server.stop(None).wait()
