"""Servers that need some setting up before they start."""

import shutil
from pathlib import Path

from .sandbox import Host, Process, run, wait_for


def start_postgres(host: Host, *settings: str) -> Process:
    """Trusts the user `shop`, as only the sandbox can reach it."""
    programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
    data = host.folder / "postgres"
    as_postgres = ("setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups")
    if not data.exists():
        data.mkdir()
        shutil.chown(data, "postgres")
        run(*as_postgres, programs / "initdb", "--no-sync", "--auth=trust", "--username=shop", data, cwd=data)
        (data / "pg_hba.conf").write_text("host all all all trust\n")
    settings = ("listen_addresses=*", "unix_socket_directories=", "fsync=off", *settings)
    options = [f"--{setting}" for setting in settings]
    server = host.serve("postgres", 5432, *as_postgres, programs / "postgres", "-D", data, *options, cwd=data)
    wait_for("PostgreSQL", lambda: "ready to accept" in server.log.read_text())
    return server


def psql(host: Host, *options: str | Path, check: bool = True) -> str:
    return host.run("psql", "--no-psqlrc", "--host=127.0.0.1", "--username=shop", "postgres", *options, check=check)


def start_redis(host: Host) -> Process:
    return host.serve("redis", 6379, "redis-server", "--save", "", "--protected-mode", "no", cwd=host.folder)


def make_certificate(name: str, folder: Path) -> tuple[Path, Path]:
    """A self-signed certificate and its key."""
    certificate, key = folder / f"{name}.crt", folder / f"{name}.key"
    kind = ("-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes")
    names = ("-subj", f"/CN={name}", "-addext", f"subjectAltName=DNS:{name}")
    run("openssl", "req", *kind, *names, "-keyout", key, "-out", certificate)
    return certificate, key
