"""Holds real clients' own outcomes against their spans while their servers are frozen, killed and restarted.

Each attempt is one process with one connection, and its exit status is the truth. No step depends on how fast the
machine is: a fault comes once the kernel shows that every client waits.
"""

import os
import re
import signal
import subprocess
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from common import REQPATH, Span, expect, read_spans, run_all, start_nginx
from harness import sandbox
from harness.sandbox import Host, Process, wait_for
from harness.servers import make_certificate, start_postgres, start_redis
from traffic import HTTP1, MYSQL, POSTGRES, REDIS, TLS, start_mysql

ATTEMPTS_EACH = 3
SESSIONS = {
    POSTGRES: ("psql", "--no-psqlrc", "--host=server", "--username=shop", "postgres"),
    MYSQL: ("mariadb", "--no-defaults", "--host=server", "--skip-reconnect", "--unbuffered"),
}
CLIENTS = {
    HTTP1: ("curl", "--silent", "--fail", f"http://server:{HTTP1}/orders"),
    TLS: ("curl", "--silent", "--fail", "--insecure", "--http1.1", f"https://server:{TLS}/orders"),
    # Given a command, it would try to connect twice.
    REDIS: ("redis-cli", "-h", "server", "--scan"),
    POSTGRES: (*SESSIONS[POSTGRES], "--command=SELECT 1"),
    MYSQL: (*SESSIONS[MYSQL], "--execute=SELECT 1"),
}
Attempts = list[tuple[int, Process]]


class Lab:
    def __init__(self) -> None:
        folder = sandbox.make_folder()
        hosts = sandbox.make_network(["client", "server"], folder)
        self.client, self.server = hosts["client"], hosts["server"]
        self.certificate, self.key = make_certificate("server", folder)
        self.servers: list[Process] = []

    def start_servers(self) -> None:
        tls = f"listen {TLS} ssl; ssl_certificate {self.certificate}; ssl_certificate_key {self.key};"
        self.servers = [
            start_nginx(self.server, HTTP1, f"server {{ listen {HTTP1}; {tls} ssl_protocols TLSv1.3; return 200; }}"),
            start_redis(self.server),
            start_postgres(self.server, "ssl=off"),
            start_mysql(self.server, "--skip-grant-tables", "--skip-name-resolve"),
        ]

    def signal_servers(self, number: int) -> None:
        for pid in [pid for server in self.servers for pid in server.family()]:
            with suppress(ProcessLookupError):
                os.kill(pid, number)

    def kill_servers(self) -> None:
        # One that saw its parent die would say goodbye.
        self.signal_servers(signal.SIGSTOP)
        self.signal_servers(signal.SIGKILL)
        for server in self.servers:
            server.child.wait()
        wait_for("the servers' sockets to close", lambda: not self.server.run("ss", "-Htn", "state", "established"))
        wait_for("the listeners to close", lambda: not self.server.run("ss", "-Hltn"))

    def attempt(self) -> Attempts:
        ports = list(CLIENTS) * ATTEMPTS_EACH
        return [(port, self.client.start(f"attempt-{index}", *CLIENTS[port])) for index, port in enumerate(ports)]

    def attempt_while_frozen(self) -> Attempts:
        self.signal_servers(signal.SIGSTOP)
        attempts = self.attempt()

        def all_wait() -> bool:
            sockets = self.client.run("ss", "-HtniO", "state", "established").splitlines()
            return sum("bytes_sent" in line or f":{MYSQL} " in line for line in sockets) == len(attempts)

        wait_for("every client to wait", all_wait)
        # A silent client that leaves sooner is a health check.
        time.sleep(1)
        return attempts


def clients_give_up(lab: Lab) -> Attempts:
    attempts = lab.attempt_while_frozen()
    for _, client in attempts:
        client.child.kill()
        client.child.wait()
    lab.signal_servers(signal.SIGCONT)
    return attempts


def servers_thaw(lab: Lab) -> Attempts:
    attempts = lab.attempt_while_frozen()
    lab.signal_servers(signal.SIGCONT)
    return attempts


def servers_die_frozen(lab: Lab) -> Attempts:
    attempts = lab.attempt_while_frozen()
    lab.kill_servers()
    return attempts


def servers_restart(lab: Lab) -> Attempts:
    lab.start_servers()
    return lab.attempt()


def servers_restart_under_sessions(lab: Lab) -> Attempts:
    sessions = [
        (port, lab.client.start(f"session-{port}", *SESSIONS[port], stdin=subprocess.PIPE)) for port in SESSIONS
    ]

    def ask(session: Process) -> None:
        assert session.child.stdin
        session.child.stdin.write(b"SELECT 40 + 2;\n")
        session.child.stdin.flush()

    for _, session in sessions:
        ask(session)
        session.wait_to_say("42")
    lab.kill_servers()
    lab.start_servers()
    for _, session in sessions:
        ask(session)
        session.child.communicate()
    return sessions


def machine_dies(lab: Lab) -> Attempts:
    lab.server.ip("link set eth0 down")
    lab.client.ip("neighbour flush all")
    return lab.attempt()


def outcomes(spans: list[Span], kind: str) -> Counter[tuple[int, str]]:
    """How many connections to each port were served, and how many had a failure. A refusal's mark is no connection."""
    client, server = ("local", "peer") if kind == "client" else ("peer", "local")
    failures: dict[tuple[str, str], int] = defaultdict(int)
    for span in spans:
        if span["kind"] == kind and (kind, span["method"]) != ("server", "connect"):
            failures[span[client], span[server]] += bool(span.get("error"))
    names = ["served", "failed"]
    return Counter(
        (int(server.split(":")[1]), names[count] if count < len(names) else "failed twice")
        for (_, server), count in failures.items()
    )


def check(lab: Lab, work: Callable[[Lab], Attempts], outcome: str) -> str:
    def watch(host: Host) -> Process:
        return host.start_agent(REQPATH, "--out", host.folder / f"{host.name}.jsonl")

    agents = [watch(lab.client), watch(lab.server)]
    told = Counter((port, "failed" if client.child.wait() else "served") for port, client in work(lab))
    summaries = [agent.stop().splitlines()[-1] for agent in agents]
    expect({said for _, said in told}, {outcome}, "what the clients say")
    expect(re.findall("dropped|missed|evicted|stray", str(summaries)), [], f"losses in {summaries}")
    expect(outcomes(read_spans(lab.client.folder / "client.jsonl"), "client"), told, "the clients' spans")
    if outcome == "served":
        expect(outcomes(read_spans(lab.server.folder / "server.jsonl"), "server"), told, "the servers' spans")
    return f"{told.total()} attempts {outcome}"


def main() -> None:
    sandbox.enter()
    lab = Lab()
    lab.start_servers()
    run_all({
        "healthy": partial(check, lab, Lab.attempt, "served"),
        "frozen, then thawed": partial(check, lab, servers_thaw, "served"),
        "frozen until the clients give up": partial(check, lab, clients_give_up, "failed"),
        "frozen, then killed": partial(check, lab, servers_die_frozen, "failed"),
        "down": partial(check, lab, Lab.attempt, "failed"),
        "restarted": partial(check, lab, servers_restart, "served"),
        "restarted under idle sessions": partial(check, lab, servers_restart_under_sessions, "failed"),
        "a dead machine": partial(check, lab, machine_dies, "failed"),
    })  # fmt: skip


if __name__ == "__main__":
    main()
