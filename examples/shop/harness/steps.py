"""What an incident can do. Each public method of `Stage` is a step's `do`, and its parameters are the step's keys."""

import contextlib
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .sandbox import Process
from .servers import psql
from .stack import HOSTS, Stack, hosts_of, programs_of

CLUSTER = "http://127.0.0.1:7700"
USUAL_TRAFFIC = {"visits": 60.0, "probes": 5.0}


class Agents:
    """One on each host, with default settings. Traces leave some fields of records out, so a second one records."""

    def __init__(self, stack: Stack, program: Path, records: Path | None) -> None:
        self.stack, self.program, self.records = stack, program, records
        self.running: dict[str, list[Process]] = {}
        self.starts = 0

    def start(self, hosts: list[str]) -> None:
        self.starts += 1

        def start_on(name: str) -> None:
            host = self.stack.hosts[name]
            self.running[name] = [host.start_agent(self.program, "--to", CLUSTER)]
            if self.records:
                out = self.records / f"{name}.{self.starts}.jsonl"
                self.running[name].append(host.start_agent(self.program, "--out", out, log="recorder"))

        with ThreadPoolExecutor(len(HOSTS)) as pool:
            list(pool.map(start_on, [name for name in hosts if name not in self.stack.setup.unwatched]))

    def stop(self, hosts: list[str]) -> None:
        with ThreadPoolExecutor(2 * len(HOSTS)) as pool:
            list(pool.map(Process.stop, [agent for name in hosts for agent in self.running.pop(name, [])]))


class Stage:
    def __init__(self, stack: Stack, agents: Agents) -> None:
        self._stack, self._agents = stack, agents
        self._traffic = dict(USUAL_TRAFFIC)

    def fault(
        self,
        on: str,
        share: float = 1,
        status: int = 0,
        delay_ms: float = 0,
        burn_ms: float = 0,
        route: str = "",
        after: bool = False,
    ) -> None:
        fault = {
            "share": share,
            "status": status,
            "delay_ms": delay_ms,
            "burn_ms": burn_ms,
            "route": route,
            "after": after,
        }
        for program in programs_of(on):
            self._stack.order(program, fault)

    def kill(self, on: str) -> None:
        self._signal(on, signal.SIGKILL)
        for program in programs_of(on):
            self._stack.running[program].child.wait()

    def start(self, on: str) -> None:
        for program in programs_of(on):
            self._stack.start(program)

    def freeze(self, on: str) -> None:
        self._signal(on, signal.SIGSTOP)

    def thaw(self, on: str) -> None:
        self._signal(on, signal.SIGCONT)

    def cut(self, on: str) -> None:
        for way in ("input", "output"):
            chain = f"add chain inet cut {way} {{ type filter hook {way} priority 0; policy drop; }}"
            self.shell(on, f"nft 'add table inet cut; {chain}'")

    def shell(self, on: str, command: str) -> None:
        for host in hosts_of(on):
            self._stack.hosts[host].run("sh", "-c", command)

    def sql(self, statement: str, wait: bool = True) -> None:
        database = self._stack.hosts["database"]
        if wait:
            psql(database, "--command", statement)
        else:
            database.start("sql", "psql", "--host=127.0.0.1", "--username=shop", "postgres", "--command", statement)

    def traffic(
        self,
        visits: float | None = None,
        probes: float | None = None,
        polls: float | None = None,
        streams: float | None = None,
    ) -> None:
        rates = {"visits": visits, "probes": probes, "polls": polls, "streams": streams}
        self._traffic |= {name: rate for name, rate in rates.items() if rate is not None}
        self._stack.order("customers", self._traffic)

    def stop_agent(self, on: str) -> None:
        self._agents.stop(hosts_of(on))

    def restart_agent(self, on: str) -> None:
        self.stop_agent(on)
        self._agents.start(hosts_of(on))

    def _signal(self, on: str, number: int) -> None:
        for program in programs_of(on):
            for pid in self._stack.running[program].family():
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)
