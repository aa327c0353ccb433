"""A gRPC server and its client, with calls that succeed, fail and stream."""

import contextlib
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
server = grpc.server(ThreadPoolExecutor(4), [grpc.method_handlers_generic_handler("test.Peer", handlers)])
server.add_insecure_port("127.0.0.1:50051")
server.start()
channel: Any
with grpc.insecure_channel("127.0.0.1:50051") as channel:
    calls = [channel.unary_unary("/test.Peer/Echo").future(b"CANARY" * (size % 4 * size * 99)) for size in range(100)]
    calls.append(channel.unary_unary("/test.Peer/Missing").future(b""))
    list(channel.unary_stream("/test.Peer/Count")(b"CANARY"))
    for call in calls:
        with contextlib.suppress(grpc.RpcError):
            call.result()
server.stop(None).wait()
