"""Checks what probes add to packets, what they leave alone, and that translation misleads neither."""

import json
import signal
import sys
import time
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path

from common import REQPATH, become_the_machine, expect, read_spans, run_all, start_nginx
from harness import sandbox
from harness.sandbox import Host, Word, wait_for

# It serves on a port or a Unix socket, and calls the server that follows, if any.
APP = """
import os, socket, sys, time, urllib.request
is_unix = not sys.argv[1].isdigit()
server = socket.socket(socket.AF_UNIX if is_unix else socket.AF_INET)
server.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, os.environb.get(b"DEVICE", b""))
os.umask(0), server.bind(sys.argv[1] if is_unix else ("", int(sys.argv[1]))), server.listen()
print("ready", flush=True)
while True:
    with server.accept()[0] as client:
        while client.recv(4096):
            [urllib.request.urlopen(url).read() for url in sys.argv[2:]]
            client.sendall(b"HTTP/1.1 200 OK\\r\\nContent-Length: 0\\r\\n\\r\\n")
"""
KEPT_CALLS = """
import os, socket, sys, time
line = socket.socket()
line.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, os.environb.get(b"DEVICE", b""))
line.connect((sys.argv[1], int(sys.argv[2])))
for _ in range(3):
    line.sendall(b"GET /orders HTTP/1.1\\r\\nHost: shop\\r\\n\\r\\n"), line.recv(4096), time.sleep(0.3)
"""
# It answers 502 if its callee refuses.
COPY = APP.replace("[urllib.request.urlopen(url).read() for url in sys.argv[2:]]", "refused = call()").replace(
    'b"HTTP/1.1 200 OK', 'b"HTTP/1.1 " + (b"502" if refused else b"200") + b" X'
)
CALL = """
import urllib.request
def call():
    try:
        urllib.request.urlopen("http://198.18.0.2:8009/orders").read()
    except OSError:
        return True
"""
CHATTER = """
import socket
server = socket.create_server(("127.0.0.1", 0))
client, line = socket.create_connection(server.getsockname()), server.accept()[0]
for _ in range(200):
    client.sendall(bytes(1000)), [line.recv(1) for _ in range(1000)]
"""
RESOLVER = """
import socket
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(("", 53)), print("ready", flush=True)
while True:
    query, client = server.recvfrom(512)
    server.sendto(query[:2] + b"\\x81\\x80" + query[4:], client)
"""
LOOK_UP = """with socket.socket(type=socket.SOCK_DGRAM) as line:
                question = b"\\1\\0\\0\\1" + bytes(6) + b"\\5stock\\0\\0\\1\\0\\1"
                line.sendto(os.urandom(2) + question, ("198.18.0.2", 53)), line.recv(512)"""
TRANSLATION = """table ip services {
    chain in { type nat hook prerouting priority -100; tcp dport 30080 dnat to 198.18.0.2:8001; }
    chain out { type nat hook output priority -100; ip daddr 198.18.0.99 dnat to 198.18.0.2; }
    chain after { type nat hook postrouting priority 100; ct status dnat masquerade fully-random; }
}"""


def python(service: str, program: str, *arguments: Word, device: str = "") -> list[Word]:
    return ["env", f"OTEL_SERVICE_NAME={service}", f"DEVICE={device}", sys.executable, "-c", program, *arguments]


def watch(host: Host, work: Callable[[], object], sides: list[str], *options: Word) -> None:
    """Each side must have three answered spans, and no other any."""
    agent = host.start_agent(REQPATH, "--out", host.folder / "spans.jsonl", *options)
    work()
    agent.stop()
    spans = read_spans(host.folder / "spans.jsonl")
    found = Counter(f"{span['service']} {span['kind']} {span['status']}" for span in spans)
    expect(found, Counter({f"{side} 200": 3 for side in sides}), "spans")


def a_unix_hop_is_traced_or_missed_openly(hosts: dict[str, Host], *options: str) -> None:
    web, since = hosts["web"], int(time.time()) + 1
    agent = web.start_agent(REQPATH, "--to", "127.0.0.1:7700", *options)
    time.sleep(2)
    hosts["users"].run("curl", "--silent", "--rate", "10/s", "web:8000/track?[1-20]")
    hosts["users"].run("curl", "--silent", "--rate", "10/s", "web:8000/static?[1-5]")
    export = (REQPATH, "export", "--since", since, "--out", "-")
    wait_for("the traces", lambda: sandbox.run(*export).count("GET /static") >= 5)
    wait_for("the traces", lambda: sandbox.run(*export, "--entry-method", "GET /track").count("\n") >= 20)
    traces = [json.loads(line) for line in sandbox.run(*export).splitlines()]
    agent.stop()
    found = Counter((trace["spans"][0]["method"], len(trace["spans"]), trace["state"]) for trace in traces)
    parts = [("GET /track", 1, "incomplete"), ("GET /orders", 1, "incomplete")]
    wanted = dict.fromkeys(parts if options else [("GET /track", 4, "complete")], 20)
    reasons = {reason for trace in traces for reason in trace.get("reasons", [])}
    expect(found, Counter({**wanted, ("GET /static", 1, "complete"): 5}), f"traces, with the reasons {reasons}")


def a_refused_call_is_in_its_trace_or_missed_openly(hosts: dict[str, Host], *options: str) -> None:
    """Its socket is gone at once, and three copies of one service may have made it."""
    web, ports = hosts["web"], range(8010, 8013)
    callee = hosts["pod"].serve(
        "slow", 8009, *python("stock", APP.replace("[urllib", "time.sleep(0.3), [urllib"), 8009)
    )
    copies = [web.serve(f"copy-{port}", port, *python("copy", CALL + COPY, port)) for port in ports]
    agent = web.start_agent(REQPATH, "--to", "127.0.0.1:7700", *options)
    time.sleep(2)
    hosts["users"].run("curl", "--silent", "web:[8010-8012]/warm")
    callee.stop()
    since = int(time.time()) + 1
    time.sleep(1)
    hosts["users"].run("curl", "--silent", "--rate", "10/s", "web:{8010,8011,8012}/copy?[1-5]")
    export = (REQPATH, "export", "--since", since, "--entry-method", "GET /copy", "--out", "-")
    wait_for("the traces", lambda: sandbox.run(*export).count("\n") >= 15)
    traces = [json.loads(line) for line in sandbox.run(*export).splitlines()]
    for process in (agent, *copies):
        process.stop()
    found = Counter((len(trace["spans"]), trace["state"]) for trace in traces)
    allowed = {(2, "complete")} | ({(1, "incomplete"), (2, "incomplete")} if options else set())
    expect(set(found) - allowed, set(), f"traces, of {found}")


def sockets_are_bound_to_a_device(hosts: dict[str, Host], *options: str) -> None:
    call = partial(hosts["users"].run, *python("browser", KEPT_CALLS, "pod", 8001, device="eth0"))
    watch(hosts["users"], call, ["browser client"], *options)
    watch(hosts["pod"], call, ["stock server"], *options)


def a_node_port_has_one_span(hosts: dict[str, Host], *options: str) -> None:
    call = partial(hosts["users"].run, *python("browser", KEPT_CALLS, "198.18.0.254", 30080))
    watch(hosts[sandbox.SWITCH], call, ["browser client", "stock server"], *options)


def an_ingress_in_the_hosts_network_keeps_its_calls(hosts: dict[str, Host], *options: str) -> None:
    machine, callers = hosts[sandbox.SWITCH], [("kubelet", "pod"), ("ingress", "198.18.0.99")]
    agent = machine.start_agent(REQPATH, "--out", machine.folder / "spans.jsonl", *options)
    for service, server in callers:
        machine.run(*python(service, KEPT_CALLS, server, 8001))
    agent.stop()
    found = Counter(span["service"] for span in read_spans(machine.folder / "spans.jsonl"))
    expect(found, Counter({"kubelet": 3, "ingress": 3, "stock": 6}), "spans")


def a_pod_calls_its_host_through_a_virtual_address(hosts: dict[str, Host], *options: str) -> None:
    call = partial(hosts["users"].run, *python("browser", KEPT_CALLS, "198.19.0.1", 80))
    watch(hosts[sandbox.SWITCH], call, ["browser client", "registry server"], *options)


def a_sidecar_calls_its_app_on_loopback(hosts: dict[str, Host]) -> None:
    call = partial(hosts["users"].run, *python("browser", KEPT_CALLS, "pod", 8000))
    sides = ["browser client", "nginx-pod server", "nginx-pod client", "stock server"]
    watch(hosts[sandbox.SWITCH], call, sides)


def a_quick_look_up_has_its_process_and_its_request(hosts: dict[str, Host]) -> None:
    web, program = hosts["web"], APP.replace("[urllib.request.urlopen(url).read() for url in sys.argv[2:]]", LOOK_UP)
    hosts["pod"].start("resolver", sys.executable, "-c", RESOLVER).wait_to_say("ready")
    web.serve("finder", 8004, *python("finder", program, 8004))
    agent = web.start_agent(REQPATH, "--out", web.folder / "spans.jsonl")
    hosts["users"].run("curl", "--silent", "web:8004/orders?[1-40]")
    agent.stop()
    request, query = read_spans(web.folder / "spans.jsonl")[-2:]
    expect((query["service"], query["protocol"], query.get("observed")), ("finder", "dns", request["id"]), "the query")


def lost_events_are_counted(host: Host) -> None:
    agent = host.start_agent(REQPATH, "--out", host.folder / "spans.jsonl")
    agent.child.send_signal(signal.SIGSTOP)
    host.run(sys.executable, "-c", CHATTER)
    agent.child.send_signal(signal.SIGCONT)
    expect("lost_probe_events" in agent.stop(), True, agent.log.read_text())


def start_servers(hosts: dict[str, Host], folder: Path) -> None:
    machine, web, pod = hosts[sandbox.SWITCH], hosts["web"], hosts["pod"]
    become_the_machine(machine)
    machine.ip("address add 198.18.0.254/24 dev bridge0")
    machine.run("sysctl", "net.ipv4.ip_forward=1")
    machine.run("nft", "--file", "-", input=TRANSLATION)
    machine.run("nft", "add rule ip services in ip daddr 198.19.0.1 tcp dport 80 dnat to 198.18.0.254:8003")
    hosts["users"].ip("route add 198.19.0.1 via 198.18.0.254")
    machine.serve("registry", 8003, *python("registry", APP, 8003))
    pod.serve("bound", 8001, *python("stock", APP, 8001, device="eth0"))
    pod.serve("stock", 8002, *python("stock", APP, 8002))
    start_nginx(pod, 8000, "server { listen 8000; location / { proxy_pass http://127.0.0.1:8002; } }")
    web.start("app", *python("app", APP, folder / "app.sock", "http://198.18.0.2:8002/orders")).wait_to_say("ready")
    routes = f"location /static {{ return 200; }} location / {{ proxy_pass http://unix:{folder}/app.sock; }}"
    start_nginx(web, 8000, f"server {{ listen 8000; {routes} }}")
    machine.start("cluster", REQPATH, "cluster", "up", "--nodes", 1, "--dir", folder / "cluster").wait_to_say("ready")
    sandbox.run(REQPATH, "cluster", "unmonitored", "--add", "198.18.0.1/32,198.18.0.2/32")


def main() -> None:
    sandbox.enter(own_loopback=True)
    hosts = sandbox.make_network(["users", "pod", "web"], folder := sandbox.make_folder())
    start_servers(hosts, folder)
    either_way: dict[str, Callable[..., None]] = {
        "a Unix hop": a_unix_hop_is_traced_or_missed_openly,
        "a refused call": a_refused_call_is_in_its_trace_or_missed_openly,
        "bound sockets": sockets_are_bound_to_a_device,
        "a NodePort": a_node_port_has_one_span,
        "an ingress in the host's network": an_ingress_in_the_hosts_network_keeps_its_calls,
        "a server on the host": a_pod_calls_its_host_through_a_virtual_address,
    }
    run_all({
        # These go first. A cluster that has seen a process make calls doubts its requests when it shows none.
        **{f"{name}, without probes": partial(check, hosts, "--no-probes") for name, check in either_way.items()},
        **{name: partial(check, hosts) for name, check in either_way.items()},
        "a sidecar": partial(a_sidecar_calls_its_app_on_loopback, hosts),
        "a look-up": partial(a_quick_look_up_has_its_process_and_its_request, hosts),
        "lost events": partial(lost_events_are_counted, hosts["web"]),
    })  # fmt: skip


if __name__ == "__main__":
    main()
