"""Rolls rules out from a cluster with credentials to two live agents, whose services are called all the while."""

import json
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from common import HAS_PROBES, REQPATH, expect, run_all, start_nginx
from harness import sandbox
from harness.sandbox import Process, Word, wait_for

SITE = 'server { listen 8000; location / { return 200 "ok"; } }'
NODES = "https://cluster:7700"
OPENAPI = """
openapi: 3.0.3
servers: [{ url: "https://freight.example.com/" }]
paths:
  /waybills/{number}: {}
"""


class Fleet:
    """`user` has no agent. `guarded` lets the cluster reveal nothing."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.calls = folder, 0
        self.hosts = sandbox.make_network(["cluster", "user", "open", "guarded"], folder)
        sandbox.run(REQPATH, "init", "cluster", "--dir", folder, "--data", folder / "data")
        self.node = self.start_node()
        self.ask("cluster", "found", "--wait=60s")
        (folder / "open.toml").write_text("")
        (folder / "guarded.toml").write_text("cluster_may_reveal = false\n")
        for name in ("open", "guarded"):
            start_nginx(self.hosts[name], 8000, SITE)
        self.agents = {name: self.start_agent(name).wait_to_say("capturing") for name in ("open", "guarded")}

    def start_node(self) -> Process:
        return self.hosts["cluster"].serve("node", 7700, REQPATH, "node", "--config", self.folder / "node-1.toml")

    def start_agent(self, name: str) -> Process:
        own = ("--host", name, "--label", f"zone={name}", "--rules", self.folder / f"{name}.toml")
        cluster = ("--to", NODES, "--credentials", self.folder / "agent.credentials", "--spool", self.folder / name)
        return self.hosts[name].start(f"agent-{name}", REQPATH, "agent", *own, *cluster)

    def command(self, *words: Word, role: str = "operator") -> list[Word]:
        remote = ("--from", NODES, "--credentials", self.folder / f"{role}.credentials")
        return ["ip", "netns", "exec", "user", REQPATH, *words, *remote]

    def ask(self, *words: Word) -> str:
        return sandbox.run(*self.command(*words))

    def refusal(self, *words: Word, role: str = "operator") -> str:
        done = subprocess.run(list(map(str, self.command(*words, role=role))), capture_output=True, check=False)
        expect(done.returncode, 1, f"the exit code of {words}")
        return done.stderr.decode()

    def listing(self) -> Any:
        return json.loads(self.ask("agents", "--json"))

    def agent(self, name: str) -> Any:
        return next(agent for agent in self.listing()["agents"] if agent["host"] == name)

    def call(self, name: str) -> None:
        self.hosts["user"].run("curl", "--silent", "--fail", f"{name}:8000/waybills/[1-5]")
        self.calls += 5

    def roll_out(self, *words: Word, meanwhile: Callable[[], object] = lambda: None) -> float:
        """Gives the seconds until both agents have the change."""
        self.ask("cluster", "rules", *words)
        began = time.monotonic()
        wait_for("the roll-out", lambda: (meanwhile(), self.listing()["current"] == 2)[1])
        return time.monotonic() - began

    def set(self, text: str, *options: Word, meanwhile: Callable[[], object] = lambda: None) -> float:
        (self.folder / "rules.toml").write_text(text)
        return self.roll_out("set", self.folder / "rules.toml", *options, meanwhile=meanwhile)

    def newest_span(self, name: str) -> Any:
        """Of a call that is made now."""
        since_ms = time.time_ns() // 10**6
        self.call(name)
        return self.span_since(name, since_ms)

    def span_since(self, name: str, since_ms: int) -> Any:
        def found() -> Any:
            period = (f"--since={since_ms}", f"--until={since_ms + 600_000}")
            return json.loads(self.ask("search", "--json", *period, f"--label=host={name}"))["traces"]

        wait_for("a trace", found)
        return json.loads(self.ask("trace", "--json", found()[0]["trace_id"]))["spans"][0]

    def expect_no_loss(self) -> None:
        def status() -> Any:
            return json.loads(self.ask("status", "--json"))

        wait_for("all spans", lambda: status()["ledger"]["in_traces"] >= self.calls)
        expect((status()["ledger"]["captured"], status()["ledger"]["dropped"]), (self.calls, 0), "captured and dropped")
        expect([agent["gaps"] for agent in status()["agents"]], [[], []], "gaps")


def agents_are_listed(fleet: Fleet) -> None:
    fleet.call("open")
    wait_for("an unnamed route", lambda: fleet.listing()["unnamed_routes"])
    wait_for("both agents", lambda: fleet.listing()["current"] == 2)
    (route,), agent = fleet.listing()["unnamed_routes"], fleet.agent("open")
    expect((route["route"], route["busiest_host"]), ("GET /{id}/{id}", "open"), "the unnamed route")
    version, kernel = sandbox.run(REQPATH, "--version").split()[1], sandbox.run("uname", "-r").strip()
    expect((agent["version"], agent["kernel"], agent["probes"] == "probed"), (version, kernel, HAS_PROBES), "the agent")
    expect((agent["memory_bytes"] > 1 << 20, fleet.agent("guarded")["is_restricted"]), (True, True), "its state")
    expect("present rules are on 2 of 2 agents" in fleet.ask("agents"), True, "the summary")


def bad_rules_change_nothing(fleet: Fleet) -> None:
    file = fleet.folder / "bad.toml"
    file.write_text('words = ["pallets"]\n\nroutes = ["waybills"]\n')
    refusal = fleet.refusal("cluster", "rules", "set", file)
    expect(("bad.toml:3" in refusal, "must begin with /" in refusal), (True, True), refusal)
    file.write_text('words = ["pallets"]\n')
    for role in ("agent", "reader"):
        fleet.refusal("cluster", "rules", "set", file, role=role)
    expect(fleet.ask("cluster", "rules", "list").strip(), "No rules are set.", "the rules")


def rules_come_and_go_with_no_loss(fleet: Fleet) -> str:
    def traffic() -> None:
        fleet.call("open")

    (fleet.folder / "api.yaml").write_text(OPENAPI)
    routes = sandbox.run(REQPATH, "cluster", "rules", "from-openapi", fleet.folder / "api.yaml")
    seconds = [fleet.set(routes, meanwhile=traffic)]
    methods = [fleet.newest_span(name)["method"] for name in ("open", "guarded")]
    expect(methods, ["GET /waybills/{number}", "GET /{id}/{id}"], "the routes")
    service = "[[service]]\nname = 'freight'\nport = 8000\nlabels = { team = 'cargo' }\n"
    seconds.append(fleet.set(service, "--label=zone=open", meanwhile=traffic))
    span = fleet.newest_span("open")
    expect((span["service"], span["labels"]["team"]), ("freight", "cargo"), "the service")
    expect([fleet.agent(name)["rules"] for name in ("open", "guarded")], [[2, 1], [1]], "each host's sets")
    seconds.append(fleet.roll_out("undo", meanwhile=traffic))
    span = fleet.newest_span("open")
    expect((span["service"], span["method"]), ("nginx-open", "GET /waybills/{number}"), "the span after the undo")
    fleet.expect_no_loss()
    return "done in " + ", ".join(f"{it:.1f}" for it in seconds) + " s"


def rules_outlast_an_outage_and_a_restart(fleet: Fleet) -> None:
    fleet.node.stop()
    fleet.agents["open"].stop()
    fleet.agents["open"] = fleet.start_agent("open").wait_to_say("capturing")
    since_ms = time.time_ns() // 10**6
    fleet.call("open")
    fleet.node = fleet.start_node()
    wait_for("the node", lambda: sandbox.run(*fleet.command("agents"), check=False))
    expect(fleet.span_since("open", since_ms)["method"], "GET /waybills/{number}", "the route")


def switches_work_on_a_guarded_host_too(fleet: Fleet) -> None:
    def has_probes(state: str) -> Callable[[], bool]:
        return lambda: bool(fleet.agent("guarded")["probes"] == state)

    before, pid = "probed" if HAS_PROBES else "probing is turned off", fleet.agents["guarded"].child.pid

    def descriptors(kind: str) -> int:
        return sum(kind in str(path.resolve()) for path in Path(f"/proc/{pid}/fd").iterdir())

    fleet.set("probes = false\n", "--label=host=guarded")
    wait_for("no probes", has_probes("probing is turned off"))
    wait_for("their programs to go", lambda: descriptors("bpf") == 0)
    fleet.newest_span("guarded")
    fleet.set("capture = false\n", "--label=host=guarded")
    wait_for("no capture", lambda: not fleet.agent("guarded")["is_capturing"])
    wait_for("its sockets to go", lambda: len(Path(f"/proc/{pid}/net/packet").read_text().splitlines()) == 1)
    fleet.roll_out("remove", "--label=host=guarded")
    wait_for("the capture", has_probes(before))
    fleet.newest_span("guarded")
    fleet.agents["guarded"].stop()
    expect(fleet.agents["guarded"].child.returncode, 0, "the agent's exit code")


def main() -> None:
    sandbox.enter()
    fleet = Fleet(sandbox.make_folder())
    run_all({
        "the list of agents": lambda: agents_are_listed(fleet),
        "bad rules": lambda: bad_rules_change_nothing(fleet),
        "a roll-out": lambda: rules_come_and_go_with_no_loss(fleet),
        "an outage": lambda: rules_outlast_an_outage_and_a_restart(fleet),
        "switches": lambda: switches_work_on_a_guarded_host_too(fleet),
    })  # fmt: skip


if __name__ == "__main__":
    main()
