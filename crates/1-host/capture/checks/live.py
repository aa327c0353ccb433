"""Checks what only a live agent does: finding processes and containers, its scope, and owning up to losses."""

import json
import shutil
import signal
import sys
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

from common import REQPATH, become_the_machine, expect, peak_memory_mib, read_spans, run_all, start_nginx
from harness import sandbox
from harness.sandbox import Host, Process, Word, wait_for
from harness.servers import start_redis

SITE = 'server { listen 8000; location / { return 200 "ok"; } }'
FETCH = "import sys, time, urllib.request as u; [(u.urlopen(sys.argv[1]).read(), time.sleep(0.3)) for _ in range(3)]"

# Five calls stay open. Half a request then holds the watermark back, so that the next 50 wait inside the agent.
CAUGHT_MIDWAY = """
import signal, socket, urllib.request
deaf = socket.create_server(("127.0.0.1", 0))
lines = [socket.create_connection(deaf.getsockname()) for _ in range(6)]
for line, text in zip(lines, [b"GET / HTTP/1.1\\r\\n\\r\\n"] * 5 + [b"GE"]):
    line.sendall(text)
for _ in range(50):
    urllib.request.urlopen("http://127.0.0.1:8000/").read()
print("sent", flush=True)
signal.pause()
"""


def watch(host: Host, work: Callable[[], object], *options: Word) -> Counter[str]:
    """The spans that the work gives, each as its instance, kind and method."""
    spans = host.folder / "spans.jsonl"
    agent = host.start_agent(REQPATH, "--out", spans, *options)
    work()
    agent.stop()
    return Counter(f"{span['instance']} {span['kind']} {span['method']}" for span in read_spans(spans))


def programs_share_a_host(folder: Path) -> None:
    """nginx has two workers and opens a new connection for each request, as it does by default."""
    host = Host("shared", folder)
    script = folder / "billing.py"
    script.write_text(
        "import http.server as h, time\n"
        "class Slow(h.BaseHTTPRequestHandler):\n"
        "    def do_GET(self): time.sleep(0.3); self.send_response(200); self.end_headers()\n"
        "h.HTTPServer(('', 8001), Slow).serve_forever()\n"
    )
    host.serve("billing", 8001, sys.executable, script)
    start_nginx(host, 8000, "server { listen 8000; location / { proxy_pass http://127.0.0.1:8001; } }", workers=2)
    rules = folder / "rules.toml"
    rules.write_text("[[service]]\nname = 'gateway'\nport = 8000\n")
    for proxy, options in [("nginx-shared", ()), ("gateway", ("--rules", rules))]:
        found = watch(host, lambda: host.run("curl", "--silent", "127.0.0.1:8000/a/[1-3]"), *options)
        sides = ["curl-1 client", f"{proxy}-1 server", f"{proxy}-1 client", "billing-1 server"]
        expect(found, Counter({f"{side} GET /a/{{id}}": 3 for side in sides}), "spans")


def scope_is_kept(hosts: dict[str, Host]) -> None:
    def work() -> None:
        hosts["client"].run("curl", "--silent", "server:8000/")
        hosts["server"].run("curl", "--silent", "--head", "localhost:8000/")

    def served(*options: Word) -> set[str]:
        return {span.split()[-2] for span in watch(hosts["server"], work, *options) if " server " in span}

    expect(served(), {"GET", "HEAD"}, "everything")
    expect(served("--interface", "eth0"), {"GET"}, "one interface")
    expect(served("--port", "9,10"), set(), "other ports")


def a_rejection_is_a_refusal(folder: Path) -> None:
    host = Host("rejecting", folder)
    rule = "table inet wall { chain out { type filter hook output priority 0; tcp dport 81 reject; }; }"
    host.run("nft", "--file", "-", input=rule)
    watch(host, lambda: host.run("curl", "--silent", "--globoff", "127.0.0.1:81", "[::1]:81", check=False))
    found = {(span["peer"], span["status"]) for span in read_spans(folder / "spans.jsonl")}
    expect(found, {("127.0.0.1:81", 65001), ("[::1]:81", 65001)}, "refusals")


def a_server_whose_host_drops_its_syns_is_marked(folder: Path) -> None:
    host = Host("dropping", folder)
    host.serve("web", 8000, sys.executable, "-m", "http.server", 8000)
    agent = host.start_agent(REQPATH, "--out", folder / "spans.jsonl")
    host.run("curl", "--silent", "--head", "127.0.0.1:8000")
    host.run("nft", "table inet wall { chain in { type filter hook input priority 0; tcp dport 8000 drop; }; }")
    host.run("curl", "--silent", "--connect-timeout", 3, "127.0.0.1:8000", check=False)
    agent.stop()
    served = [span for span in read_spans(folder / "spans.jsonl") if span["kind"] == "server"]
    expect({(span["method"], span["status"]) for span in served}, {("HEAD /", 200), ("handshake", 65002)}, "served")


def an_abandoned_attempt_ends_before_its_client(folder: Path) -> None:
    host = Host("abandoning", folder)
    host.run("nft", "--file", "-", input="table inet wall { chain in { type filter hook input priority 0; drop; }; }")
    agent = host.start_agent(REQPATH, "--out", folder / "spans.jsonl")
    host.run("curl", "--silent", "--connect-timeout", 3, "127.0.0.1:81", check=False)
    left_ns = time.time_ns()
    wait_for("a span", lambda: (folder / "spans.jsonl").read_text())
    agent.stop()
    found = [(span["status"], (span.get("end_ns") or left_ns) < left_ns) for span in read_spans(folder / "spans.jsonl")]
    expect(found, [(65002, True)], "attempts, and whether each ended in time")


def missing_capability_is_named(host: Host) -> None:
    agent = host.start("powerless", "setpriv", "--bounding-set=-net_raw", REQPATH, "agent", "--out", host.folder / "x")
    expect((agent.child.wait(), "CAP_NET_RAW" in agent.log.read_text()), (1, True), agent.log.read_text())


def three_capabilities_suffice(hosts: dict[str, Host]) -> None:
    """As the systemd unit runs it: an ordinary user, watching the processes of others."""
    host = hosts["server"]
    program, spans = host.folder / "reqpath", host.folder / "unprivileged.jsonl"
    shutil.copy(REQPATH, program)
    spans.touch()
    shutil.chown(spans, 61234)
    granted = "+net_raw,+sys_ptrace,+dac_read_search"
    user = ("--reuid=61234", "--regid=61234", "--clear-groups", f"--inh-caps={granted}", f"--ambient-caps={granted}")
    agent = host.start("unprivileged", "setpriv", *user, program, "agent", "--out", spans).wait_to_say("capturing")
    hosts["client"].run("curl", "--silent", "server:8000/a")
    agent.stop()
    expect([span["instance"] for span in read_spans(spans)], ["nginx-1"], "instances")


def ledger_is_honest(folder: Path) -> None:
    """The agent and a node run on the watched host, so their own traffic is in view."""
    host = Host("ledger", folder)
    (folder / "large").write_bytes(bytes(1 << 20))
    start_nginx(host, 8000, f"server {{ listen 8000; root {folder}; }}")
    host.start("node", REQPATH, "cluster", "up", "--nodes", 1, "--dir", folder / "cluster").wait_to_say("ready")
    agent = host.start("agent", REQPATH, "agent", "--to", "127.0.0.1:7700", cwd=folder).wait_to_say("capturing")

    def status() -> Any:
        return json.loads(host.run(REQPATH, "status", "--json"))

    host.run("curl", "--silent", "localhost:8000/none/[1-5]")
    wait_for("ten spans", lambda: status()["ledger"]["in_traces"] >= 10)
    expect(status()["ledger"]["captured"], 10, "spans, with none for the agent's own traffic")
    agent.child.send_signal(signal.SIGSTOP)
    host.run("h2load", "--h1", "-n", 100, "http://127.0.0.1:8000/large")
    agent.child.send_signal(signal.SIGCONT)
    wait_for("dropped packets", lambda: status()["ledger"]["unseen"].get("kernel_dropped_packets"))
    expect(len(status()["agents"][0]["gaps"]) > 0, True, "a gap")


def a_killed_agent_loses_nothing_uncounted(folder: Path) -> None:
    host = Host("killed", folder)
    start_nginx(host, 8000, SITE)
    host.start("node2", REQPATH, "cluster", "up", "--nodes", 1, "--dir", folder / "cluster2").wait_to_say("ready")

    def start() -> Process:
        command = (REQPATH, "agent", "--to", "127.0.0.1:7700", "--host", "killed")
        return host.start("killed", *command, cwd=folder).wait_to_say("capturing")

    for _ in range(3):
        agent = start()
        client = host.start("midway", sys.executable, "-c", CAUGHT_MIDWAY).wait_to_say("sent")
        time.sleep(0.5)
        agent.child.kill()
        agent.child.wait()
        client.stop()
    start().stop()
    status = json.loads(host.run(REQPATH, "status", "--json"))
    ledger = status["ledger"]
    expect((ledger["captured"], ledger["stored"] + ledger["dropped"]), (330, 330), f"spans in {ledger}")
    expect((list(ledger["dropped_by_reason"]), len(status["agents"][0]["gaps"])), (["agent_crashed"], 3), "losses")


def deep_pipelines_fit_the_memory_limit(folder: Path) -> str:
    """That of the files in deploy/."""
    host = Host("flooded", folder)
    start_redis(host)
    options = ("--to", "127.0.0.1:7700", "--spool", folder / "flood", "--spool-mib", 32)
    agent = host.start("flooded", REQPATH, "agent", *options).wait_to_say("capturing")
    host.run("timeout", 15, "redis-benchmark", "-t", "get", "-P", 1000, "-n", 2 * 10**9, check=False)
    peak_mib = peak_memory_mib(agent)
    agent.stop()
    expect(peak_mib < 256, True, f"{peak_mib} MiB")
    return f"{peak_mib} MiB"


def a_read_only_disk_stops_nothing(folder: Path) -> None:
    host, disk = Host("read-only", folder), folder / "read-only"
    disk.mkdir()
    sandbox.run("mount", "-t", "tmpfs", "-o", "ro", "none", disk)
    start_nginx(host, 8000, SITE)
    host.start("node3", REQPATH, "cluster", "up", "--nodes", 1, "--dir", folder / "cluster3").wait_to_say("ready")
    agent = host.start("read-only", REQPATH, "agent", "--to", "127.0.0.1:7700", "--spool", disk / "spool")
    agent.wait_to_say("capturing")
    host.run("curl", "--silent", "127.0.0.1:8000/")

    def ledger() -> Any:
        return json.loads(host.run(REQPATH, "status", "--json"))["ledger"]

    wait_for("two spans", lambda: ledger()["stored"] == 2)
    expect(ledger()["unseen"].get("spool_write_errors"), 1, "write errors")


def one_capability_shows_containers(hosts: dict[str, Host]) -> None:
    machine = hosts[sandbox.SWITCH]
    become_the_machine(machine)
    spans = machine.folder / "spans.jsonl"
    agent = machine.start("bare", "setpriv", "--bounding-set=-all,+net_raw", REQPATH, "agent", "--out", spans)
    agent.wait_to_say("capturing")
    hosts["client"].run("curl", "--silent", "server:8000/a")
    agent.stop()
    expect([span["method"] for span in read_spans(spans) if span["kind"] == "server"], ["GET /a"], "requests")


def containers_behind_a_virtual_address(hosts: dict[str, Host]) -> None:
    machine = hosts[sandbox.SWITCH]
    become_the_machine(machine)
    machine.ip("address add 198.18.0.254/24 dev bridge0")
    machine.run("sysctl", "net.ipv4.ip_forward=1")
    hosts["client"].ip("route add 198.19.0.1 via 198.18.0.254")
    translation = """table ip virtual {
        chain before { type nat hook prerouting priority -100; ip daddr 198.19.0.1 tcp dport 80 dnat to 198.18.0.2:8000; }
        chain after { type nat hook postrouting priority 100; ct status dnat masquerade; }
    }"""
    machine.run("nft", "--file", "-", input=translation)

    sidecar = machine.folder / "envoy"
    shutil.copy("/bin/sleep", sidecar)

    def work() -> None:
        # A new address is announced on the container's interface, before its program runs.
        hosts["client"].ip("address add fd00::1/64 dev eth0")
        time.sleep(0.5)
        # A sidecar is older than its app.
        hosts["client"].start("sidecar", sidecar, "infinity")
        hosts["client"].run("env", "OTEL_SERVICE_NAME=web", sys.executable, "-c", FETCH, "http://198.19.0.1/a")

    found = watch(machine, work)
    expect(found, Counter({"web-1 client GET /a": 3, "nginx-1 server GET /a": 3}), "spans")
    summary = (machine.folder / f"agent-{machine.name}.log").read_text()
    expect("missed_bytes" in summary, False, summary)


def main() -> None:
    sandbox.enter()
    folder = sandbox.make_folder()
    hosts = sandbox.make_network(["client", "server"], folder)
    start_nginx(hosts["server"], 8000, SITE)
    run_all({
        "scope": lambda: scope_is_kept(hosts),
        "missing capability": lambda: missing_capability_is_named(hosts["client"]),
        "three capabilities": lambda: three_capabilities_suffice(hosts),
        "a container, with one capability": lambda: one_capability_shows_containers(hosts),
        "containers and address translation": lambda: containers_behind_a_virtual_address(hosts),
        "programs that share a host": lambda: programs_share_a_host(folder),
        "rejection": lambda: a_rejection_is_a_refusal(folder),
        "an abandoned attempt": lambda: an_abandoned_attempt_ends_before_its_client(folder),
        "dropped SYNs": lambda: a_server_whose_host_drops_its_syns_is_marked(folder),
        "ledger": lambda: ledger_is_honest(folder),
        "deep pipelines": lambda: deep_pipelines_fit_the_memory_limit(folder),
        "a read-only disk": lambda: a_read_only_disk_stops_nothing(folder),
        "killed agent": lambda: a_killed_agent_loses_nothing_uncounted(folder),
    })  # fmt: skip


if __name__ == "__main__":
    main()
