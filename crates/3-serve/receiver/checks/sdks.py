"""Real SDKs send to a cluster with credentials, while agents capture the same requests."""

import json
import os
import re
import ssl
import sys
import tomllib
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import grpc
from harness.sandbox import SWITCH, Host, Process, enter, make_folder, make_network, run, wait_for
from opentelemetry.proto.collector.trace.v1.trace_service_pb2 import ExportTraceServiceRequest
from opentelemetry.proto.trace.v1.trace_pb2 import ResourceSpans, ScopeSpans, Span

HERE = Path(__file__).resolve().parent
REQPATH = Path(os.environ["REQPATH"])
NODES = [f"198.18.0.100:{port}" for port in (7700, 7701, 7702)]
ORDERS = range(20)
# Enough for the parcels to be merged.
BATCHES = 40


def expect(what: str, found: object, wanted: object) -> None:
    if found != wanted:
        sys.exit(f"{what}: {found!r}, not {wanted!r}")


def batch(*trace_ids: bytes) -> bytes:
    spans = [Span(trace_id=it, span_id=b"12345678", name="alone", start_time_unix_nano=1) for it in trace_ids]
    request = ExportTraceServiceRequest(resource_spans=[ResourceSpans(scope_spans=[ScopeSpans(spans=spans)])])
    return request.SerializeToString()


class Cluster:
    def __init__(self, folder: Path) -> None:
        self.files = files = folder / "cluster"
        run(REQPATH, "init", ",".join(NODES), "--dir", files)
        self.authority, self.urls = files / "authority.pem", ",".join(f"https://{node}" for node in NODES)
        self.nodes = [
            Process(folder / f"node-{number}.log", REQPATH, "node", "--config", files / f"node-{number}.toml")
            for number in (1, 2, 3)
        ]
        wait_for("the nodes", lambda: all(self.ask("/ready", node=node)[0] == 200 for node in NODES))

    def bearer(self, role: str) -> str:
        return f"Bearer {tomllib.loads((self.files / f'{role}.credentials').read_text())['token']}"

    def ask(
        self, path: str, role: str = "reader", body: bytes | None = None, node: str = NODES[0]
    ) -> tuple[int, bytes]:
        headers = {"Authorization": self.bearer(role), "Content-Type": "application/x-protobuf"}
        request = urllib.request.Request(f"https://{node}{path}", body, headers)
        try:
            with urllib.request.urlopen(request, context=ssl.create_default_context(cafile=self.authority)) as answer:
                return answer.status, answer.read()
        except urllib.error.HTTPError as refusal:
            return refusal.code, refusal.read()
        except OSError:
            return 0, b""

    def get(self, path: str) -> Any:
        status, body = self.ask(path)
        return json.loads(body) if status == 200 else {}

    def command(self, *words: str) -> str:
        return run(REQPATH, *words, "--from", self.urls, "--credentials", self.files / "operator.credentials")

    def grpc_status(self, role: str, body: bytes) -> grpc.StatusCode:
        with grpc.secure_channel(NODES[0], grpc.ssl_channel_credentials(self.authority.read_bytes())) as channel:
            export: Any = channel.unary_unary("/opentelemetry.proto.collector.trace.v1.TraceService/Export")
            try:
                export(body, metadata=[("authorization", self.bearer(role))], compression=grpc.Compression.Gzip)
            except grpc.RpcError as refusal:
                return refusal.code()
        return grpc.StatusCode.OK

    def spans_as_tempo(self, trace_id: str) -> list[dict[str, Any]]:
        resources = self.get(f"/tempo/api/traces/{trace_id}").get("batches", [])
        return [span for it in resources for scope in it["scopeSpans"] for span in scope["spans"]]


def start_shop(hosts: dict[str, Host], cluster: Cluster) -> Process:
    def start(name: str, node: str, *command: str | Path) -> Process:
        settings = {
            "OTEL_SERVICE_NAME": name,
            "OTEL_BSP_SCHEDULE_DELAY": "200",
            "OTEL_EXPORTER_OTLP_ENDPOINT": f"https://{node}",
            "OTEL_EXPORTER_OTLP_CERTIFICATE": str(cluster.authority),
            "OTEL_EXPORTER_OTLP_HEADERS": "authorization=" + cluster.bearer("agent").replace(" ", "%20"),
            "OTEL_EXPORTER_OTLP_COMPRESSION": "gzip",
        }
        hosts[name].start_agent(REQPATH, "--to", cluster.urls, "--credentials", cluster.files / "agent.credentials")
        return hosts[name].serve(name, 8080, *command, env=os.environ | settings)

    start("stock", NODES[1], "node", HERE / "stock.js")
    return start("web", NODES[2], sys.executable, HERE / "web.py")


def check_each_logged_id_opens_one_tree(cluster: Cluster, client: Host, web: Process) -> None:
    def shows(path: str, names: list[list[str]]) -> bool:
        spans = cluster.get(path).get("spans", [])
        return names == [[it["name"] for it in span["sdk_spans"]] for span in spans if span.get("sdk_spans")]

    cluster.command("cluster", "link-logs", "https://logs.example/{host}?q={trace_id}")
    with ThreadPoolExecutor(4) as clients:
        list(clients.map(lambda order: client.run("curl", "-s", f"http://web:8080/orders/{order}"), ORDERS))
    logged = dict(re.findall(r"order=(\d+) trace_id=(\w{32})", web.log.read_text()))
    expect("logged ids", len(logged), len(ORDERS))
    for order, trace_id in logged.items():
        is_odd, path = int(order) % 2, f"/api/v1/traces/{trace_id}/tree"
        route = "GET /orders/<int:order>"
        names = [[route, "reserve"]] if is_odd else [[route, "reserve", "GET"], ["GET", "look up"]]
        wait_for(f"the spans of order {order} at {path}", partial(shows, path, names), 30)
        root, *below = cluster.get(path)["spans"]
        agreed = [span.get("sdk_agrees") for span in below if span["kind"] == "client" and span["status"] == 503]
        expect("what the SDK says of the link to stock", agreed, [] if is_odd else [True])
        expect("the order", root["sdk_spans"][1]["attributes"]["order"], order)
        expect("the link to logs", root["logs"], f"https://logs.example/web?q={trace_id}")
        exception = f"ValueError: order {order} is odd" if is_odd else f"RangeError: /items/{order} is sold out"
        expect(f"{exception} is printed", exception in cluster.command("trace", trace_id), True)
        spans = cluster.spans_as_tempo(trace_id)
        ids = {span["spanId"] for span in spans}
        expect("roots in Tempo's form", sum(span.get("parentSpanId") not in ids for span in spans), 1)


def check_refusals(cluster: Cluster) -> None:
    sound, codes = batch(b"r" * 16), grpc.StatusCode
    for role, body, status, code in [
        ("reader", sound, 403, codes.PERMISSION_DENIED),
        ("agent", sound[:-1], 400, codes.INVALID_ARGUMENT),
    ]:
        expect(f"HTTP as {role}", cluster.ask("/v1/traces", role, body)[0], status)
        expect(f"gRPC as {role}", cluster.grpc_status(role, body), code)
    expect("what unpacks to 17 MiB", cluster.grpc_status("agent", bytes(17 << 20)), codes.RESOURCE_EXHAUSTED)
    expect("refused spans", cluster.spans_as_tempo((b"r" * 16).hex()), [])
    status, answer = cluster.ask("/v1/traces", "agent", batch(b"s" * 16, b"short"))
    expect("a batch with one unsound span", (status, answer[2:4]), (200, b"\x08\x01"))
    expect("its sound span", len(cluster.spans_as_tempo((b"s" * 16).hex())), 1)


def check_answered_spans_outlive_their_node(cluster: Cluster) -> None:
    trace_ids = [os.urandom(16) for _ in range(BATCHES)]
    for trace_id in trace_ids:
        expect("a batch", cluster.ask("/v1/traces", "agent", batch(trace_id), NODES[2])[0], 200)
    cluster.nodes[2].child.kill()
    for trace_id in trace_ids:
        wait_for("a span that was taken", partial(cluster.spans_as_tempo, trace_id.hex()), 30)


def main() -> None:
    enter(own_loopback=True)
    folder = make_folder()
    hosts = make_network(["client", "web", "stock"], folder)
    hosts[SWITCH].ip("link add to-nodes up master bridge0 type veth peer name eth0 netns 1")
    run("ip", "address", "add", "198.18.0.100/24", "dev", "eth0")
    run("ip", "link", "set", "eth0", "up")
    cluster = Cluster(folder)
    check_each_logged_id_opens_one_tree(cluster, hosts["client"], start_shop(hosts, cluster))
    check_refusals(cluster)
    check_answered_spans_outlive_their_node(cluster)
    print(f"{len(ORDERS)} logged ids each opened one tree, and {BATCHES} batches outlived their node")


if __name__ == "__main__":
    main()
