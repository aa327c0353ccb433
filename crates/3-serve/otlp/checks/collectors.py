"""Collectors that decode with the official definitions, and misbehave as they are told."""

import threading
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any, Literal

import grpc
from opentelemetry.proto.collector.trace.v1 import trace_service_pb2_grpc
from opentelemetry.proto.collector.trace.v1.trace_service_pb2 import (
    ExportTracePartialSuccess,
    ExportTraceServiceRequest,
    ExportTraceServiceResponse,
)
from opentelemetry.proto.common.v1.common_pb2 import KeyValue
from opentelemetry.proto.trace.v1.trace_pb2 import Span

Mood = Literal["accept", "busy", "reject", "reject_three", "unauthorised"]
HTTP_STATUS = {"busy": 503, "reject": 500, "unauthorised": 401}
GRPC_STATUS = {
    "busy": grpc.StatusCode.UNAVAILABLE,
    "reject": grpc.StatusCode.INVALID_ARGUMENT,
    "unauthorised": grpc.StatusCode.UNAUTHENTICATED,
}


class Inbox:
    """Treats the request of each number as `moods` says, and every other as `usual` does."""

    def __init__(self, moods: Mapping[int, Mood] | None = None, usual: Mood = "accept") -> None:
        self.moods, self.usual = moods or {}, usual
        self.spans: list[tuple[list[KeyValue], Span]] = []
        self.rejected_spans = 0
        self.credentials: set[object] = set()
        self.requests = 0
        self.lock = threading.Lock()

    def take(self, request: ExportTraceServiceRequest, credential: object) -> tuple[Mood, ExportTraceServiceResponse]:
        spans = [
            (list(resource.resource.attributes), span)
            for resource in request.resource_spans
            for scope in resource.scope_spans
            for span in scope.spans
        ]
        with self.lock:
            mood = self.moods.get(self.requests, self.usual)
            self.requests += 1
            self.credentials.add(credential)
            rejected = {"reject": len(spans), "reject_three": 3}.get(mood, 0)
            self.rejected_spans += rejected
            if mood in ("accept", "reject_three"):
                self.spans += spans[rejected:]
        return mood, ExportTraceServiceResponse(partial_success=ExportTracePartialSuccess(rejected_spans=rejected))


@contextmanager
def http_collector(inbox: Inbox) -> Iterator[list[str]]:
    """Gives the options that send an export to it."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            assert self.headers["Content-Type"] == "application/x-protobuf"
            request = ExportTraceServiceRequest.FromString(self.rfile.read(int(self.headers["Content-Length"])))
            if self.path != "/v1/traces":
                return self.send_error(404)
            mood, answer = inbox.take(request, self.headers["Authorization"])
            self.send_response(HTTP_STATUS.get(mood, 200))
            self.send_header("Content-Type", "application/x-protobuf")
            self.end_headers()
            self.wfile.write(b"" if mood in HTTP_STATUS else answer.SerializeToString())

        def log_message(self, format: str, *args: Any) -> None:
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield ["--otlp", f"http://127.0.0.1:{server.server_port}"]
        server.shutdown()


@contextmanager
def grpc_collector(inbox: Inbox) -> Iterator[list[str]]:
    """Gives the options that send an export to it."""

    class Service:
        def Export(self, request: ExportTraceServiceRequest, call: grpc.ServicerContext) -> ExportTraceServiceResponse:
            mood, answer = inbox.take(request, dict(call.invocation_metadata()).get("authorization"))
            if mood in GRPC_STATUS:
                call.abort(GRPC_STATUS[mood], mood)
            return answer

    server = grpc.server(ThreadPoolExecutor(4))
    trace_service_pb2_grpc.add_TraceServiceServicer_to_server(Service(), server)  # type: ignore[no-untyped-call]
    port = server.add_insecure_port("127.0.0.1:0")
    server.start()
    yield ["--otlp", f"http://127.0.0.1:{port}", "--grpc"]
    server.stop(None)
