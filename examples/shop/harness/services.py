"""Installs and starts the shop's programs, each on a host of its own."""

import shutil
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .sandbox import Host, Process, run
from .servers import make_certificate, psql, start_postgres, start_redis

SHOP = Path(__file__).resolve().parent.parent
WATCHED = ["edge", "storefront", "catalog", "payments", "stock", "cache", "database"]
UNWATCHED = ["proxy", "customers"]

PROGRAMS = ["haproxy", "ip", "javac", "nginx", "node", "npm", "openssl", "psql", "redis-server", "tcpdump"]
PACKAGES = "haproxy iproute2 default-jdk-headless nginx nodejs npm openssl postgresql redis-server tcpdump python3-venv"


def install() -> None:
    missing = [program for program in PROGRAMS if not shutil.which(program)]
    if missing:
        sys.exit(f"{', '.join(missing)} not found. On Debian or Ubuntu: apt-get install {PACKAGES}")
    run("npm", "install", "--no-package-lock", "--no-audit", "--no-fund", cwd=SHOP / "storefront")
    run(sys.executable, "-m", "venv", SHOP / "catalog/.venv")
    run(SHOP / "catalog/.venv/bin/pip", "install", "-r", SHOP / "catalog/requirements.txt")


def java(source: str) -> tuple[str | Path, ...]:
    # Java's defaults keep only a few idle connections, and hold small writes back for 40 ms.
    settings = (
        "http.maxConnections=1024",
        "sun.net.httpserver.maxIdleConnections=4096",
        "sun.net.httpserver.nodelay=true",
    )
    return ("java", "-Xmx512m", "-XX:ActiveProcessorCount=2", *(f"-D{setting}" for setting in settings), SHOP / source)


def start(hosts: dict[str, Host], folder: Path, delay_seconds: float) -> dict[str, Process]:
    """Gives the programs by host. `delay_seconds` is the median time that the catalog and stock take."""
    certificate, key = make_certificate("payments", folder)
    store = folder / "payments.p12"
    run("openssl", "pkcs12", "-export", "-in", certificate, "-inkey", key, "-passout", "pass:example", "-out", store)
    running = {"database": start_postgres(hosts["database"]), "cache": start_redis(hosts["cache"])}
    psql(hosts["database"], "--file", SHOP / "config/schema.sql")

    commands: dict[str, tuple[int, tuple[str | float | Path, ...]]] = {
        "stock": (8080, (*java("stock/Stock.java"), delay_seconds)),
        "payments": (8443, (*java("payments/Payments.java"), store)),
        "catalog": (50051, (SHOP / "catalog/.venv/bin/python", SHOP / "catalog/catalog.py", delay_seconds)),
        "proxy": (8080, ("haproxy", "-f", SHOP / "config/haproxy.cfg")),
        "storefront": (8080, ("node", SHOP / "storefront/storefront.js", SHOP / "catalog/catalog.proto", certificate)),
        "edge": (80, ("nginx", "-p", folder, "-e", "stderr", "-c", SHOP / "config/nginx.conf")),
    }

    def serve(name: str) -> Process:
        port, command = commands[name]
        return hosts[name].serve(name, port, *command)

    with ThreadPoolExecutor(len(commands)) as pool:
        return running | dict(zip(commands, pool.map(serve, commands), strict=True))
