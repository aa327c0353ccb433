"""Installs the chart in the lab, traces a shop in two namespaces through NodePorts, and rolls out a bad release."""

import base64
import ctypes
import json
import ssl
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from waiting import eventually

CLONE_NEWNET = 0x40000000
CHART = str(Path(__file__).parents[1] / "helm/reqpath")
PORTS = {"prod": 30001, "staging": 30002}
NGINX = """daemon off; master_process off; pid /tmp/pid; events {} http { access_log off; client_body_temp_path /tmp;
proxy_temp_path /tmp; fastcgi_temp_path /tmp; uwsgi_temp_path /tmp; scgi_temp_path /tmp; server { listen 8080; %s } }"""
FRONT = "location /cart { proxy_pass http://cart:8080; } location /ledger { proxy_pass http://ledger:8080; }"
UNSEARCHED = ("proc", "sys", "dev", "data", "lib", "lib64")
sent: Counter[tuple[str, int]] = Counter()


def run(*command: str, text: str | None = None) -> str:
    done = subprocess.run(command, input=text, capture_output=True, text=True, check=False)
    assert done.returncode == 0, f"{command}: {done.stdout}{done.stderr}"
    return done.stdout


def apply(kind: str, name: str, namespace: str = "default", **fields: object) -> None:
    version = "apps/v1" if kind == "Deployment" else "v1"
    described = {"apiVersion": version, "kind": kind, "metadata": {"name": name, "namespace": namespace}, **fields}
    run("kubectl", "apply", "-f", "-", text=json.dumps(described))


def deploy(namespace: str, name: str, app: str, tag: int, site: str) -> None:
    labels = {"app": app, "deployment": name, "team": f"{namespace}-team"}
    container = {
        "name": "app",
        "image": f"lab.test/tools:{tag}",
        "command": ["nginx", "-e", "stderr", "-c", "/site/nginx.conf"],
        "env": [{"name": "OTEL_RESOURCE_ATTRIBUTES", "value": "db.password=Canary77"}],
        "volumeMounts": [{"name": "site", "mountPath": "/site"}],
    }
    pod = {"containers": [container], "volumes": [{"name": "site", "configMap": {"name": name}}]}
    pod["securityContext"] = {"runAsUser": 1000}
    apply("ConfigMap", name, namespace, data={"nginx.conf": NGINX % site})
    template = {"metadata": {"labels": labels}, "spec": pod}
    apply("Deployment", name, namespace, spec={"selector": {"matchLabels": labels}, "template": template})


def open_shop(namespace: str) -> None:
    apply("Namespace", namespace)
    # No pod is behind `ledger`.
    for app in ("cart", "ledger"):
        apply("Service", app, namespace, spec={"selector": {"app": app}, "ports": [{"port": 8080}]})
    ports = [{"port": 8080, "nodePort": PORTS[namespace]}]
    apply("Service", "front", namespace, spec={"type": "NodePort", "selector": {"app": "front"}, "ports": ports})
    deploy(namespace, "cart", "cart", 1, "return 200;")
    deploy(namespace, "front", "front", 1, FRONT)


def release_badly() -> None:
    """Half way through a rollout: the new pod runs beside the old."""
    run("kubectl", "-n", "prod", "patch", "deployment", "cart", "-p", '{"spec": {"minReadySeconds": 500}}')
    apply("ConfigMap", "broken", "prod", data={"nginx.conf": NGINX % "return 500;"})
    pod = {
        "containers": [{"name": "app", "image": "lab.test/tools:2"}],
        "volumes": [{"name": "site", "configMap": {"name": "broken"}}],
    }
    run("kubectl", "-n", "prod", "patch", "deployment", "cart", "-p", json.dumps({"spec": {"template": {"spec": pod}}}))


def go_outside() -> None:
    """Moves this thread to a network of its own, as on another machine. No process is there for the agent to see."""
    assert ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0
    run("sh", "-ec", """ip link add wire up type veth peer name users netns 1; ip address add 198.18.0.2/24 dev wire
        ip route add default dev wire via 198.18.0.1 onlink
        nsenter -t 1 -n sh -ec 'ip address add 198.18.0.1/24 dev users; ip link set users up'""")  # fmt: skip


OUTSIDE = ThreadPoolExecutor(1, initializer=go_outside)


def visit(namespace: str, path: str = "cart") -> int:
    url = f"http://10.78.0.1:{PORTS[namespace]}/{path}"
    try:
        return int(OUTSIDE.submit(urllib.request.urlopen, url, timeout=30).result().status)
    except urllib.error.HTTPError as error:
        return error.code


def keep_visiting(stop: threading.Event) -> None:
    while not stop.wait(0.04):
        sent.update((namespace, visit(namespace)) for namespace in PORTS)


def helm(verb: str, *settings: str) -> None:
    settings += ("agents.probes=false", "nodes.resources=null", "agents.resources=null", "retention.all=7h")
    run(
        "helm", verb, "reqpath", CHART, "-n", "tracing", "--wait", "--timeout=200s", *(f"--set={it}" for it in settings)
    )


def install() -> None:
    apply("Namespace", "tracing")
    node = {"key": "kubernetes.io/hostname", "operator": "In", "values": ["node1"]}
    for number in range(3):
        Path(f"/var/lib/volume-{number}").mkdir()
        volume = {"capacity": {"storage": "100Gi"}, "accessModes": ["ReadWriteOnce"]}
        place = {"local": {"path": f"/var/lib/volume-{number}"}}
        affinity = {"required": {"nodeSelectorTerms": [{"matchExpressions": [node]}]}}
        apply("PersistentVolume", f"volume-{number}", spec={**volume, **place, "nodeAffinity": affinity})
    # An upgrade begins with the mounts of the earlier chart.
    helm("install", "image=lab.test/reqpath:1", *["nodes.mountAllKeys=true"] * ("--upgrade" in sys.argv))


def secret(holder: str) -> dict[str, str]:
    data = json.loads(run("kubectl", "-n", "tracing", "get", "secret", f"reqpath-{holder}", "-o", "json"))["data"]
    return {name: base64.b64decode(text).decode() for name, text in data.items()}


def check_mounted_keys() -> bool:
    """Each node's container has its own key, as the Secret has it now, and no other."""
    keys = {name: text for name, text in secret("node").items() if name.endswith(".credentials")}
    found = {}
    for pid in run("pgrep", "-f", "^reqpath node --config").split():
        own = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[2].rpartition("/")[2].replace("toml", "credentials")
        search = (
            "grep",
            "-rlsF",
            "PRIVATE KEY-----",
            "--exclude=reqpath",
            *(f"--exclude-dir={it}" for it in UNSEARCHED),
        )
        files = subprocess.run([*search, f"/proc/{pid}/root/"], capture_output=True, text=True, check=False).stdout
        found[own] = [Path(file).read_text() for file in files.splitlines()]
    assert found == {name: [text] for name, text in keys.items()}, {name: len(it) for name, it in found.items()}
    return True


def rotate_credentials() -> None:
    """As the manual says: each step in a pod, and then the nodes are restarted."""
    tracing = ("kubectl", "-n", "tracing")
    run(*tracing, "create", "serviceaccount", "rotation")
    run(*tracing, "create", "role", "rotation", "--verb=get,patch", "--resource=secrets")
    run(*tracing, "create", "rolebinding", "rotation", "--role=rotation", "--serviceaccount=tracing:rotation")
    command = ["reqpath", "rotate-credentials", "--dir=/tmp/files", "--kubernetes-secrets=reqpath"]
    container = {"name": "step", "image": "lab.test/reqpath:2", "command": command}
    for step in (1, 2, 3):
        pod = {"containers": [container], "restartPolicy": "Never", "serviceAccountName": "rotation"}
        apply("Pod", f"step-{step}", "tracing", spec=pod)
        run(*tracing, "wait", f"pod/step-{step}", "--for=jsonpath={.status.phase}=Succeeded", "--timeout=120s")
        for restarted in ["statefulset/reqpath", *["daemonset/reqpath-agent"] * (step == 1)]:
            run(*tracing, "rollout", "restart", restarted)
            run(*tracing, "rollout", "status", restarted, "--timeout=200s")
        eventually(f"the nodes have the keys of step {step}", check_mounted_keys)


class Reader:
    """Through the Service, as Grafana or Prometheus would."""

    def __init__(self) -> None:
        files = secret("reader")
        self.trust = ssl.create_default_context(cadata=files["authority.pem"])
        self.headers = {"Authorization": f"Bearer {files['token']}"}

    def text(self, path: str) -> str:
        request = urllib.request.Request(f"https://reqpath.tracing.svc.cluster.local:7700/{path}", headers=self.headers)
        return str(urllib.request.urlopen(request, context=self.trust, timeout=30).read().decode())

    def api(self, path: str) -> Any:
        return json.loads(self.text(f"api/v1/{path}"))


def check_labels(reader: Reader) -> bool:
    for namespace in PORTS:
        found = reader.api(f"traces?entry_service=front.{namespace}&service=cart.{namespace}&complete=true&limit=1")
        assert found["traces"], f"no whole trace in {namespace}"
        trace = reader.api(f"traces/{found['traces'][0]['trace_id']}")
        assert [span["service"].split(".")[0] for span in trace["spans"]] == ["front", "front", "cart"], trace
        labels = trace["spans"][2].get("labels", {})
        assert labels.pop("pod", "").startswith("cart-"), trace
        assert labels == {"namespace": namespace, "team": f"{namespace}-team", "version": "1", "zone": "east-a"}, labels
    return True


def check_incident(reader: Reader) -> bool:
    finding = reader.api("overview?since=20s")["finding"]
    assert finding["place"] and finding["place"]["service"] == "cart.prod", finding
    assert (finding.get("confined_to") or {}).get("version") == "2", finding
    return "cart.prod" in [incident["service"] for incident in reader.api("incidents")["incidents"]]


def check_counts(reader: Reader) -> bool:
    page = reader.text("metrics/services")
    for (namespace, status), count in sent.items():
        labels = f'service="front.{namespace}",span_name="GET /cart",span_kind="SPAN_KIND_SERVER"'
        line = f'calls_total{{{labels},status_code="STATUS_CODE_{"UNSET" if status == 200 else "ERROR"}"}} {count}\n'
        assert line in page, (line, [it for it in page.splitlines() if f"total{{{labels}" in it])
    return True


def check_service_name(reader: Reader) -> bool:
    assert visit("staging", "ledger") == 502
    return ("front.staging", "ledger.staging") in [(it["caller"], it["callee"]) for it in reader.api("map")["edges"]]


def check_api_load() -> None:
    """No agent asks for more than its own machine's, and only leaders for the Services."""
    events = [json.loads(line) for line in Path("audit.jsonl").read_text().splitlines()]
    asked = [(it["user"]["username"], it["requestURI"]) for it in events if it["stage"] == "RequestReceived"]
    by_agent = [uri for user, uri in asked if user.endswith(":reqpath-agent")]
    assert 4 <= len(by_agent) <= 10 and all("ame%3Dnode1&" in uri for uri in by_agent), by_agent
    print(f"an agent made {len(by_agent)} requests, and the nodes {sum(it[0].endswith('-node') for it in asked)}")


def main() -> None:
    for namespace in PORTS:
        open_shop(namespace)
    OUTSIDE.submit(int).result()
    install()
    reader, authority = Reader(), secret("authority")
    eventually("the agent ships", lambda: reader.api("status")["agents"])
    status = reader.api("status")
    assert [node["zone"] for node in status["nodes"]] == ["east-a"] * 3, status["nodes"]
    assert status["retention"]["all_seconds"] == 7 * 3600
    for namespace in PORTS:
        run("kubectl", "-n", namespace, "rollout", "status", "deployment", "--timeout=120s")
    stop = threading.Event()
    visitor = threading.Thread(target=keep_visiting, args=[stop], daemon=True)
    visitor.start()
    eventually("traces have their labels", lambda: check_labels(reader))
    time.sleep(20)
    release_badly()
    eventually("the bad release is named", lambda: check_incident(reader))
    if "--upgrade" in sys.argv:
        helm("upgrade", "image=lab.test/reqpath:2", "finishUpgrade=true")
        assert secret("authority") == authority
    eventually("each node has only its own key", check_mounted_keys)
    stop.set()
    visitor.join()
    if "--upgrade" not in sys.argv:
        eventually(f"the counters equal the load's: {dict(sent)}", lambda: check_counts(reader))
    eventually("a ClusterIP shows as its Service", lambda: check_service_name(reader))
    ledger = reader.api("status")["ledger"]
    assert ledger["refused"] == 0 and "Canary77" not in reader.text("api/v1/export"), ledger
    check_api_load()
    if "--upgrade" in sys.argv:
        rotate_credentials()
        reader, since = Reader(), time.time_ns() // 10**6
        eventually(
            "new requests are traced", lambda: visit("staging") and reader.api(f"traces?since={since}")["traces"]
        )


if __name__ == "__main__":
    try:
        main()
    except Exception:
        print(run("kubectl", "get", "pods", "--all-namespaces"), run("kubectl", "events", "-A", "--types=Warning"))
        for log in Path("/var/log/pods").glob("*/*/*.log"):
            print(log, *log.read_text().splitlines()[-8:], sep="\n")
        for path in ("incidents", "overview?since=20s", "export?service=front.prod&since=5s&limit=9"):
            print(Reader().text(f"api/v1/{path}")[:3000])
        raise
