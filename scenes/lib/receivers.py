"""What receives reqpath's output: a mock OTLP collector, and a real Alertmanager and Prometheus."""

import contextlib
import http.server
import json
import shutil
import subprocess
import threading

from opentelemetry.proto.collector.trace.v1.trace_service_pb2 import ExportTraceServiceRequest

from lib.mesh import ask, reqpath
from lib.sandbox import SCENES, until


class Collector:
    """Takes OTLP over HTTP. `before_answer()` may wait, and runs once the spans are kept."""

    def __init__(self, port=24318, before_answer=lambda: None, address="127.0.0.1"):
        spans = self.spans = []
        self.url = f"http://{address}:{port}"

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_POST(self):
                with contextlib.suppress(OSError):
                    body = self.rfile.read(length := int(self.headers["Content-Length"]))
                    if len(body) == length:
                        request = ExportTraceServiceRequest.FromString(body)
                        spans.extend(
                            span for it in request.resource_spans for scope in it.scope_spans for span in scope.spans
                        )
                        before_answer()
                        self.send_response(200)
                        self.send_header("Content-Type", "application/x-protobuf")
                        self.send_header("Content-Length", "0")
                        self.end_headers()

            def log_message(self, *_):
                pass

        server = http.server.ThreadingHTTPServer((address, port), Handler)
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()


class Alertmanager:
    """Debian's prometheus-alertmanager, which passes its alerts on to nobody."""

    def __init__(self, folder, port):
        self.port, self.url = port, f"http://127.0.0.1:{port}"
        (config := folder / "alertmanager.yml").write_text("route: {receiver: nobody}\nreceivers: [{name: nobody}]\n")
        words = [
            shutil.which("prometheus-alertmanager") or "alertmanager",
            f"--config.file={config}",
            "--cluster.listen-address=",
            f"--storage.path={folder}/alertmanager-{port}",
            f"--web.listen-address=127.0.0.1:{port}",
        ]
        self.process = subprocess.Popen(words, stderr=subprocess.DEVNULL)
        until("Alertmanager answers", 20, lambda: ask(port, "/api/v2/alerts")[0] == 200)

    def firing(self):
        return json.loads(ask(self.port, "/api/v2/alerts")[1])


def await_sealing(cluster, mesh):
    until(
        "all spans are in traces",
        120,
        lambda: (cluster.status().get("ledger") or {}).get("in_traces", 0) >= len(mesh.records),
    )


def exported(cluster, *options):
    return [
        json.loads(line) for line in reqpath("export", "--from", cluster.to, "--out", "-", *options).stdout.splitlines()
    ]


class Prometheus:
    """The real one, with the shipped service-alerts.yml."""

    def __init__(self, folder, cluster, port=24090):
        self.port, rules = port, SCENES.parent / "deploy/service-alerts.yml"
        job = {
            "job_name": "services",
            "metrics_path": "/metrics/services",
            "static_configs": [{"targets": cluster.to.split(",")[:1]}],
        }
        settings = {
            "global": {"scrape_interval": "2s", "evaluation_interval": "2s"},
            "rule_files": [str(rules)],
            "scrape_configs": [job],
        }
        (config := folder / "prometheus.yml").write_text(json.dumps(settings))
        words = [
            "prometheus",
            f"--config.file={config}",
            f"--storage.tsdb.path={folder}/prometheus",
            f"--web.listen-address=127.0.0.1:{port}",
        ]
        subprocess.Popen(words, stderr=subprocess.DEVNULL)

    def value(self, query):
        results = json.loads(ask(self.port, "/api/v1/query", query=query)[1])["data"]["result"]
        return round(float(results[0]["value"][1]), 3) if results else None

    def is_burning(self, service):
        """Pending or firing."""
        return bool(self.value(f'ALERTS{{alertname=~"ServiceErrorBudgetBurning.*", service="{service}"}}'))
