"""What an incident can do. Each public method of `Stage` is a step's `do`, and its parameters are the step's keys."""

import contextlib
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .sandbox import Process
from .servers import make_certificate, psql
from .stack import HOSTS, Stack, hosts_of, programs_of

CLUSTER = "http://127.0.0.1:7700"
CONFIGURATIONS = {"edge": "nginx.conf", "lb": "lb.cfg", "sidecar": "sidecar.cfg", "pgbouncer": "pgbouncer.ini"}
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

    def repeat_queries(self, on: str, times: int) -> None:
        self._stack.order(on, {"repeat_queries": times})

    def reconfigure(self, on: str, old: str, new: str) -> None:
        file = self._stack.folder / CONFIGURATIONS[on]
        if old not in file.read_text():
            raise ValueError(f"{old!r} is not in {file.name}")
        file.write_text(file.read_text().replace(old, new))
        server = self._stack.running[on].child
        if file.suffix == ".cfg":
            # HAProxy reloads by starting a successor, which tells it to finish its requests.
            self._stack.start(on, "-sf", server.pid)
        else:
            server.send_signal(signal.SIGHUP)

    def new_certificate(self, on: str) -> None:
        make_certificate(on, self._stack.folder)
        self.kill(on)
        self.start(on)

    def kill(self, on: str) -> None:
        send(self._pids(on), signal.SIGKILL)
        for program in programs_of(on):
            self._stack.running[program].child.wait()

    def start(self, on: str) -> None:
        for program in programs_of(on):
            self._stack.start(program)

    def freeze(self, on: str) -> None:
        send(self._pids(on), signal.SIGSTOP)

    def thaw(self, on: str) -> None:
        send(self._pids(on), signal.SIGCONT)

    def throttle(self, on: str, running_ms: float, stopped_ms: float) -> None:
        pids = self._pids(on)

        def alternate() -> None:
            while True:
                for number, ms in ((signal.SIGSTOP, stopped_ms), (signal.SIGCONT, running_ms)):
                    send(pids, number)
                    time.sleep(ms / 1000)

        threading.Thread(target=alternate, daemon=True).start()

    def cut(self, on: str) -> None:
        for way in ("input", "output"):
            chain = f"add chain inet cut {way} {{ type filter hook {way} priority 0; policy drop; }}"
            self.shell(on, f"nft 'add table inet cut; {chain}'")

    def shell(self, on: str, command: str, wait: bool = True) -> None:
        for host in hosts_of(on):
            if wait:
                self._stack.hosts[host].run("sh", "-c", command)
            else:
                self._stack.hosts[host].start(f"shell-{host}", "sh", "-c", command)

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

    def _pids(self, on: str) -> list[int]:
        return [pid for program in programs_of(on) for pid in self._stack.running[program].family()]


def send(pids: list[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)
