"""Installs and starts the shop's programs, each on a host of its own."""

import json
import os
import shutil
import sys
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal

from . import sandbox
from .sandbox import Process, Word, run
from .servers import make_certificate, psql, start_postgres, start_redis

SHOP = Path(__file__).resolve().parent.parent
SERVICES = SHOP / "services"
INSTALLED = SHOP / ".installed"
PYTHON_BIN = INSTALLED / "python/bin"
GO_SERVICES = ["inventory", "payments", "bank", "fraud", "risk"]

# The programs of each service. All but the sidecar have a host of their name.
PROGRAMS = {
    **{name: [name] for name in ["edge", "web", "search", "sidecar", "catalog", "pricing", "orders", "checkout"]},
    **{name: [name] for name in ["lb", "payments", "bank", "fraud", "risk", "redis", "pgbouncer", "database"]},
    "inventory": ["inventory-1", "inventory-2"],
}
HOST_OF = {name: "search" if name == "sidecar" else name for names in PROGRAMS.values() for name in names}
HOSTS = list(dict.fromkeys(HOST_OF.values()))
SEARCH_APP_PORT = 3000

TOOLS = ["go", "haproxy", "ip", "nft", "nginx", "node", "npm", "openssl", "pgbouncer", "redis-server", "tcpdump"]
PACKAGES = (
    "golang-go haproxy iproute2 nftables nginx nodejs npm openssl pgbouncer postgresql python3-venv redis-server "
    "tcpdump"
)


@dataclass
class Setup:
    """How the shop is run."""

    edge: Literal["http", "https", "http2"] = "http"
    web_workers: int = 0
    checkout_workers: int = 2
    orders_workers: int = 8
    threads: int = 8
    timeout_s: float = 2
    unwatched: list[str] = field(default_factory=list)


def programs_of(name: str) -> list[str]:
    """A service's programs, or one program."""
    if name not in PROGRAMS and name not in HOST_OF:
        raise ValueError(f"{name!r} is none of {', '.join(PROGRAMS | HOST_OF)}")
    return PROGRAMS.get(name, [name])


def hosts_of(name: str) -> list[str]:
    return HOSTS if name == "all" else [HOST_OF[program] for program in programs_of(name)]


def install() -> None:
    if missing := [tool for tool in TOOLS if not shutil.which(tool)]:
        sys.exit(f"{', '.join(missing)} not found. On Debian or Ubuntu: apt-get install {PACKAGES}")
    if not PYTHON_BIN.exists():
        run(sys.executable, "-m", "venv", PYTHON_BIN.parent)
    with ThreadPoolExecutor() as pool:
        jobs = [
            pool.submit(run, "npm", "install", "--no-package-lock", "--no-audit", "--no-fund", cwd=SERVICES),
            pool.submit(run, PYTHON_BIN / "pip", "install", "-r", SERVICES / "requirements.txt"),
        ]
        for name in GO_SERVICES:
            run("go", "build", "-buildvcs=false", "-o", INSTALLED / name, cwd=SERVICES / "backends")
        for job in jobs:
            job.result()


class Stack:
    def __init__(self, setup: Setup, folder: Path) -> None:
        self.setup, self.folder = setup, folder
        self.hosts = sandbox.make_network([*HOSTS, "customers"], folder)
        self.running: dict[str, Process] = {}
        self.starts = 0
        certificates = [make_certificate(name, folder)[0].read_text() for name in ("edge", "payments", "fraud")]
        (folder / "certificates").write_text("".join(certificates))
        # nginx looks for certificates beside its configuration, and pgbouncer reads its own as another user.
        shutil.copytree(SERVICES / "config", folder, dirs_exist_ok=True)
        folder.chmod(0o755)
        for name in [*HOST_OF, "customers"]:
            self.order(name, {})

    def order(self, program: str, orders: Mapping[str, object]) -> None:
        """Programs read their orders five times a second."""
        draft = self.folder / "orders.draft"
        draft.write_text(json.dumps(orders))
        draft.replace(self.folder / f"{program}.orders")

    def environment(self, program: str) -> dict[str, str]:
        return {
            "PATH": os.environ["PATH"],
            "PYTHONPATH": str(SERVICES / "shared"),
            "GOMAXPROCS": "2",
            "ORDERS": str(self.folder / f"{program}.orders"),
            "CERTIFICATES": str(self.folder / "certificates"),
            "THREADS": str(self.setup.threads),
            "TIMEOUT_S": str(self.setup.timeout_s),
            "WEB_WORKERS": str(self.setup.web_workers),
            "HOME": str(self.folder / program),
        }

    def command(self, program: str) -> tuple[int, tuple[Word, ...]]:
        """The port that it serves, and how it is started."""
        setup, folder = self.setup, self.folder
        gunicorn = (PYTHON_BIN / "gunicorn", "--bind", "0.0.0.0:8080")
        uvicorn = (PYTHON_BIN / "uvicorn", "main:app", "--host", "0.0.0.0", "--port", 8080, "--no-access-log")
        commands: dict[str, tuple[int, tuple[Word, ...]]] = {
            "edge": (80, ("nginx", "-p", folder, "-e", "stderr", "-c", folder / "nginx.conf")),
            "web": (8080, ("node", "server.js")),
            "search": (SEARCH_APP_PORT, ("node", "index.js")),
            "catalog": (8080, (*gunicorn, "--workers", 2, "--threads", setup.threads, "--keep-alive", 75, "app:app")),
            "orders": (8080, (*gunicorn, "--workers", setup.orders_workers, "wsgi:app")),
            "checkout": (8080, (*uvicorn, "--workers", setup.checkout_workers, "--timeout-keep-alive", 75)),
            "pricing": (50051, (PYTHON_BIN / "python", "server.py")),
            "pgbouncer": (6432, ("pgbouncer", "--user", "postgres", "pgbouncer.ini")),
            **{name: (8080, ("haproxy", "-f", "haproxy.cfg", "-f", f"{name}.cfg")) for name in ("lb", "sidecar")},
            **{name: (8443, (INSTALLED / name, f"{name}.crt", f"{name}.key")) for name in ("payments", "fraud")},
            **{name: (8080, (INSTALLED / name,)) for name in ("bank", "risk")},
            **{name: (8080, (INSTALLED / "inventory",)) for name in PROGRAMS["inventory"]},
        }
        return commands[program]

    def start(self, program: str, *options: Word) -> None:
        host = self.hosts[HOST_OF[program]]
        if program == "database":
            is_new = program not in self.running
            self.running[program] = start_postgres(host, "max_connections=200", "dynamic_shared_memory_type=mmap")
            if is_new:
                psql(host, "--file", self.folder / "schema.sql")
        elif program == "redis":
            self.running[program] = start_redis(host)
            host.run("redis-cli", "--eval", self.folder / "redis.lua")
        else:
            port, command = self.command(program)
            self.starts += 1
            home = SERVICES / program if (SERVICES / program).is_dir() else self.folder
            log = f"{program}.{self.starts}"
            self.running[program] = host.serve(log, port, *command, *options, cwd=home, env=self.environment(program))

    def start_all(self) -> None:
        stores = ["database", "redis", "pgbouncer"]
        with ThreadPoolExecutor(len(HOST_OF)) as pool:
            list(pool.map(self.start, stores))
            list(pool.map(self.start, [program for program in HOST_OF if program not in stores]))

    def start_customers(self, seed: str) -> Process:
        command = (PYTHON_BIN / "python", SERVICES / "customers/customers.py", self.setup.edge, seed)
        customers = self.hosts["customers"].start("customers", *command, env=self.environment("customers"))
        return customers.wait_to_say("ready")
