"""A real Prometheus and a real Alertmanager beside a cluster whose leader is killed in the middle of an incident."""

import json
import os
import signal
import subprocess
import sys
import threading
import time
import urllib.parse
import urllib.request
from collections import Counter
from contextlib import ExitStack
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from waiting import eventually

REQPATH, DEPLOY = sys.argv[1], Path(__file__).resolve().parents[1]
NODES = [f"127.0.0.1:{port}" for port in range(7700, 7703)]
URLS = ",".join(f"http://{node}" for node in NODES)
ONSET_S = 20
received: dict[str, list[Any]] = {"/paged": [], "/warned": [], "/unrouted": [], "/hook": [], "/refused": []}
hook_is_up = threading.Event()


class Receiver(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        path = self.path if self.path != "/hook" or hook_is_up.is_set() else "/refused"
        received[path].append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
        self.send_response(503 if path == "/refused" else 200)
        self.end_headers()

    def log_message(self, *_: object) -> None:
        pass


def start(stack: ExitStack, name: str, *command: str) -> subprocess.Popen[bytes]:
    with open(f"{name}.log", "w") as log:
        process = stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
    stack.callback(process.terminate)
    return process


def ask(*arguments: str) -> str:
    done = subprocess.run([REQPATH, *arguments, "--from", URLS], capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stderr
    return done.stdout


def get(address: str) -> Any:
    return json.load(urllib.request.urlopen(f"http://{address}"))


def query(expression: str, route: str = "query") -> Any:
    return get(f"127.0.0.1:9090/api/v1/{route}?query={urllib.parse.quote(expression)}")["data"]


def start_monitoring(stack: ExitStack) -> None:
    targets = [{"targets": NODES}]
    scrape = {"job_name": "services", "metrics_path": "/metrics/services", "static_configs": targets}
    timing = {"scrape_interval": "1s", "evaluation_interval": "1s"}
    rules = [str(DEPLOY / "service-alerts.yml")]
    Path("prometheus.yml").write_text(json.dumps({"global": timing, "rule_files": rules, "scrape_configs": [scrape]}))
    teams = [
        {"receiver": "paged", "matchers": ['team="ledger-team"', 'severity="critical"']},
        {"receiver": "warned", "matchers": ['team="ledger-team"', 'severity="warning"']},
    ]
    route = {"receiver": "unrouted", "group_by": ["..."], "group_wait": "0s", "group_interval": "1s", "routes": teams}
    names = ("paged", "warned", "unrouted")
    hooks = [{"name": it, "webhook_configs": [{"url": f"http://127.0.0.1:9000/{it}"}]} for it in names]
    Path("alertmanager.yml").write_text(json.dumps({"route": route, "receivers": hooks}))
    prometheus = ["--config.file=prometheus.yml", "--storage.tsdb.path=tsdb", "--enable-feature=exemplar-storage"]
    start(stack, "prometheus", "prometheus", *prometheus, "--web.listen-address=127.0.0.1:9090")
    alertmanager = ["--config.file=alertmanager.yml", "--storage.path=alerts", "--cluster.listen-address="]
    start(stack, "alertmanager", "prometheus-alertmanager", *alertmanager, "--web.listen-address=127.0.0.1:9093")
    threading.Thread(target=ThreadingHTTPServer(("127.0.0.1", 9000), Receiver).serve_forever, daemon=True).start()


def check_counts() -> bool:
    records = map(json.loads, Path("spans.jsonl").read_text().splitlines())
    load = Counter((it["service"], it["method"], it["kind"], bool(it["error"])) for it in records)
    for node in NODES:
        scraped: Counter[tuple[str, str, str, bool]] = Counter()
        for series in query(f'traces_spanmetrics_calls_total{{instance="{node}"}}')["result"]:
            labels = series["metric"]
            kind, has_failed = labels["span_kind"].split("_")[-1].lower(), labels["status_code"].endswith("ERROR")
            scraped[labels["service"], labels["span_name"], kind, has_failed] = int(series["value"][1])
        assert scraped == load, f"{node} lacks {load - scraped}, and adds {scraped - load}"
    return True


def check_metrics() -> None:
    eventually("every node's counts equal the load's", check_counts)
    assert query("resets(traces_spanmetrics_calls_total[10m]) > 0")["result"] == []
    calls = 'sum by (instance) (traces_spanmetrics_calls_total{span_kind="SPAN_KIND_CLIENT"})'
    edges = 'sum by (instance) (traces_service_graph_request_total{client!="user"})'
    assert len(query(f"{calls} == {edges}")["result"]) == len(NODES)
    for series in (
        'traces_spanmetrics_calls_total{status_code="STATUS_CODE_ERROR"}',
        "traces_spanmetrics_latency_bucket",
    ):
        found = query(series, "query_exemplars")[0]
        trace = get(f"{NODES[0]}/api/v1/traces/{found['exemplars'][0]['labels']['trace_id']}")
        assert found["seriesLabels"]["service"] in {span["service"] for span in trace["spans"]}
    for panel in json.loads((DEPLOY / "dashboard.json").read_text())["panels"]:
        for target in panel["targets"]:
            expression = target["expr"].replace("$service", ".+").replace("$__rate_interval", "5m")
            assert query(expression)["result"], f"the panel {panel['title']!r} is empty"
    plain = urllib.request.urlopen(f"http://{NODES[0]}/metrics/services").read()
    subprocess.run(["promtool", "check", "metrics"], input=plain, check=True)


def has_heard_the_end(path: str) -> bool:
    return any(notice["status"] == "resolved" for notice in received[path])


def check_notices() -> None:
    for path in ("/paged", "/hook"):
        eventually(f"{path} knows of the end", partial(has_heard_the_end, path))
    (incident,) = json.loads(ask("incidents", "--json"))["incidents"]
    print(ask("incidents"))
    assert [notice["status"] for notice in received["/paged"]] == ["firing", "resolved"], received["/paged"]
    hooked = [(notice["status"], notice["incident"]["severity"]) for notice in received["/hook"]]
    once = [("firing", "critical"), ("resolved", "critical")]
    assert hooked in (once, [("firing", "warning"), *once]), received["/hook"]
    (alert,) = received["/paged"][0]["alerts"]
    assert alert["labels"]["service"] == received["/hook"][0]["incident"]["service"] == incident["service"] == "ledger"
    eventually("a warning, if there was one, has ended", lambda: len(received["/warned"]) != 1)
    assert [notice["status"] for notice in received["/warned"]] in ([], ["firing", "resolved"]), received["/warned"]
    assert received["/unrouted"] == []
    assert (incident["severity"], incident["labels"]["team"]) == ("critical", "ledger-team"), incident
    assert alert["labels"]["example_com_cost_centre"] == "7", alert
    assert query('reqpath_service_labels{rack=""}')["result"], "instances that differ in a label must not share it"
    assert query('max_over_time(reqpath_incident{team="ledger-team", severity="critical"}[10m])')["result"]
    teams = {it["metric"]["service"]: it["metric"]["team"] for it in query('service:labels{team!=""}')["result"]}
    assert query('reqpath_service_labels{team=""}')["result"] == []
    assert len(teams) > 1 and all(team == f"{service}-team" for service, team in teams.items()), teams
    assert alert["generatorURL"].startswith("https://traces.example.com/#/?since="), alert


def check_slow_traces() -> None:
    """Those of the incident stay when the rest expire, and the counters do not fall."""
    search = f"{NODES[0]}/api/v1/traces?failed=false&entry_service=gateway&limit=2000"
    (incident,) = get(f"{NODES[0]}/api/v1/incidents")["incidents"]
    slowest = get(f"{search}&since={incident['since_ms']}&until={incident['until_ms']}&order=slowest")["traces"]
    ask("cluster", "retention", "--all=1s", "--accept-data-loss")
    eventually("usual traces expire", lambda: not get(f"{search}&since={incident['until_ms'] + 1}")["traces"])
    eventually("and most of the incident's", lambda: len(get(search)["traces"]) < len(slowest) / 2)
    kept = {trace["trace_id"] for trace in get(search)["traces"]}
    assert kept >= {trace["trace_id"] for trace in slowest[:10]}, kept
    check_counts()


def give_labels(spans: Path) -> None:
    """Each service has a team, and each of its instances a rack of its own."""
    records = list(map(json.loads, spans.read_text().splitlines()))
    for it in records:
        it["labels"] = {"team": f"{it['service']}-team", "example.com/cost-centre": "7", "rack": it["instance"]}
    spans.write_text("".join(json.dumps(it) + "\n" for it in records))


def main(stack: ExitStack) -> None:
    workload = ["sim", "shop", "--seed=3", "--seconds=80", f"--incident={ONSET_S}..35", "--prompt-agents", "--out=."]
    subprocess.run([REQPATH, *workload], check=True)
    give_labels(Path("spans.jsonl"))
    start_monitoring(stack)
    start(stack, "cluster", REQPATH, "cluster", "up", "--dir=.")
    receivers = ["--alertmanager=http://127.0.0.1:9093", "--webhook=http://127.0.0.1:9000/hook"]
    eventually(
        "the receivers are set", lambda: ask("cluster", "notify", *receivers, "--link=https://traces.example.com")
    )
    replay, began = start(stack, "replay", REQPATH, "replay", "spans.jsonl", "--to", URLS), time.monotonic()
    eventually("Alertmanager pages", lambda: received["/paged"] and received["/refused"])
    print(f"that is {time.monotonic() - began - ONSET_S:.1f} s after the onset")
    assert time.monotonic() - began > ONSET_S, received

    leader = next(node for node in json.loads(ask("status", "--json"))["nodes"] if node["leader"])
    number = NODES.index(leader["url"].removeprefix("http://")) + 1
    os.kill(int(Path(f"node-{number}.pid").read_text()), signal.SIGKILL)
    hook_is_up.set()
    eventually("the next leader tells the webhook", lambda: received["/hook"])
    start(stack, "again", REQPATH, "node", f"--config=node-{number}.toml")
    assert replay.wait() == 0
    check_notices()
    check_metrics()
    check_slow_traces()


if __name__ == "__main__":
    with ExitStack() as running:
        main(running)
