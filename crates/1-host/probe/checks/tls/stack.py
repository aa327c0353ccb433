"""Real clients and servers that speak TLS, on a host each. `install.sh` builds them, and names their folder in `PEERS`."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

from common import start_nginx
from harness import sandbox
from harness.sandbox import Process, Word, run
from harness.servers import make_certificate, start_postgres
from traffic import start_mysql

HERE, PEERS, RELAYS = Path(__file__).resolve().parent, Path(os.environ["PEERS"]), Path(os.environ["RELAYS"])
SECRET = "Zq7xKfW2vRk9TjB4mYp8"
PYTHON: list[Word] = [sys.executable, HERE / "peer.py"]
NODE: list[Word] = [RELAYS / "node", HERE / "peer.js"]
OLD_NODE: list[Word] = ["node", HERE / "peer.js"]
GRPCIO: list[Word] = [RELAYS / "python/bin/python", HERE / "peer_grpc.py"]
RUSTLS = Path("target/debug/examples/rustls_peer").resolve()
JAVA_OPTIONS = "keyStore=server.p12 keyStorePassword=changeit trustStore=server.p12 trustStorePassword=changeit"
JAVA: list[Word] = [
    "java",
    *(f"-Djavax.net.ssl.{it}" for it in JAVA_OPTIONS.split()),
    "-Dsun.net.httpserver.nodelay=true",
]
JAVA += ["-Dsun.net.httpserver.idleInterval=600", "-cp", PEERS, "Peer"]
NGINX_CIPHERS = {
    "nginx": "ssl_protocols TLSv1.3;",
    "nginx-gcm": "ssl_protocols TLSv1.2;",
    "nginx-cbc": "ssl_protocols TLSv1.2; ssl_ciphers ECDHE-ECDSA-AES128-SHA;",
}
SERVERS: dict[str, list[Word]] = {
    "go": [PEERS / "peer", "serve"],
    "go-old": [PEERS / "peer-old", "serve"],
    "grpc": [PEERS / "peer", "serve-grpc"],
    "node": [*NODE, "serve"],
    "node-old": [*OLD_NODE, "serve"],
    "threads": [*PYTHON, "serve-threads"],
    "tasks": [*PYTHON, "serve-tasks"],
    "java": [*JAVA, "serve"],
    "rustls": [RUSTLS, "serve"],
    "grpcio": [*GRPCIO, "serve"],
}
PORTS = {name: 8440 + number for number, name in enumerate([*NGINX_CIPHERS, *SERVERS])}
PORTS |= {"postgres": 5432, "mariadb": 3306, "redis": 6379}


class Client(Process):
    """Takes orders on its input."""

    def __init__(self, stack: "Stack", name: str, *command: Word) -> None:
        wrapped = ("ip", "netns", "exec", "client", "env", f"OTEL_SERVICE_NAME={name}", *command)
        super().__init__(stack.folder / f"{name}.log", *wrapped, stdin=subprocess.PIPE, cwd=stack.folder)
        self.orders = 0

    def ask(self, line: str) -> None:
        assert self.child.stdin
        self.child.stdin.write(f"{line}\n".encode())
        self.child.stdin.flush()
        self.orders += 1

    def finish(self) -> None:
        self.wait_until(lambda: self.log.read_text().count("done\n") >= self.orders)


class Stack:
    def __init__(self, folder: Path) -> None:
        hosts = sandbox.make_network(["client", "server", "outside"], folder)
        self.folder, self.client, self.server = folder, hosts["client"], hosts["server"]
        self.outside = hosts["outside"]
        self.certificate, self.key = make_certificate("server", folder)
        self.key.chmod(0o644)
        keys = ("-in", self.certificate, "-inkey", self.key, "-passout", "pass:changeit")
        run("openssl", "pkcs12", "-export", *keys, "-out", folder / "server.p12")
        os.environ.update(SECRET=SECRET, BACKEND=f"https://server:{PORTS['nginx']}", PYTHONDONTWRITEBYTECODE="1")
        os.environ.update(NODE_PATH=f"{RELAYS}/node_modules")

    def serve(self, name: str, *wrapper: Word) -> Process:
        command = (*wrapper, "env", f"OTEL_SERVICE_NAME={name}", *SERVERS[name], PORTS[name])
        return self.server.serve(f"server-{name}", PORTS[name], *command, cwd=self.folder)

    def serve_nginx(self) -> Process:
        (self.folder / "export").write_text(SECRET * 10000)
        routes = f"""location / {{ return 200 {SECRET}; }} location /broken {{ return 503; }}
            location /export {{ root {self.folder}; }} location /upload {{ proxy_pass https://127.0.0.1:{PORTS["nginx-gcm"]}/stock; }}"""
        keys = f"ssl_certificate {self.certificate}; ssl_certificate_key {self.key}; keepalive_timeout 600;"
        # The folder for bodies is shared with every other nginx of the machine.
        keys += "client_body_buffer_size 1m;"
        servers = [f"server {{ listen {PORTS[name]} ssl http2; {it} {routes} }}" for name, it in NGINX_CIPHERS.items()]
        return start_nginx(self.server, PORTS["nginx"], keys + " ".join(servers))

    def serve_postgres(self) -> Process:
        key = shutil.copy(self.key, self.folder / "postgres.key")
        shutil.chown(key, "postgres")
        os.chmod(key, 0o600)
        return start_postgres(self.server, "ssl=on", f"ssl_cert_file={self.certificate}", f"ssl_key_file={key}")

    def serve_mariadb(self) -> Process:
        return start_mysql(
            self.server, f"--ssl-cert={self.certificate}", f"--ssl-key={self.key}", "--skip-grant-tables"
        )

    def serve_redis(self) -> Process:
        keys = ("--tls-cert-file", self.certificate, "--tls-key-file", self.key, "--tls-auth-clients", "no")
        settings = ("--port", 0, "--tls-port", PORTS["redis"], "--save", "", "--protected-mode", "no")
        (own := self.folder / "lib").mkdir()
        shutil.copy(next(Path("/usr/lib").glob("*/libssl.so.3")), own)
        return self.server.serve(
            "redis", PORTS["redis"], "env", f"LD_LIBRARY_PATH={own}", "redis-server", *keys, *settings, cwd=self.folder
        )
