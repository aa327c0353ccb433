"""Starts the programs, each on a host of its own."""

import os
import shutil
import socket
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from harness import sandbox
from harness.sandbox import Process, Word, run
from harness.servers import psql, start_postgres, start_redis

SERVICES = Path(__file__).resolve().parent.parent / "services"
SECRET = "CANARY7"
APPS = ["app-1", "app-2", "app-3"]
CONSUMERS = ["labels", "mailer", "sender", "audit"]
STORES = ["postgres", "mysql", "mongo", "memcached", "redis", "rabbitmq", "kafka", "nats", "dns"]
HOSTS = ["edge", "track", *APPS, "rates", "stock", *CONSUMERS, *STORES]
UNWATCHED = ["nats"]
# The host of each kind of queue that `events.py` knows.
BROKERS = {"kafka": "kafka", "amqp": "rabbitmq", "nats": "nats", "list": "redis", "stream": "redis"}
# `events.py` says what these are.
VARIANTS = [f"{queue}-groups" for queue in ("kafka", "amqp", "nats", "stream")]
VARIANTS += [f"{queue}-redelivered" for queue in ("kafka", "amqp", "stream")]
VARIANTS += [f"{queue}-alike" for queue in ("amqp", "list", "stream")]
# These are staged only by name.
ANONYMOUS = [f"{queue}-anonymous" for queue in BROKERS]

ORDERS = f"""
CREATE TABLE orders (id serial PRIMARY KEY, reference integer, note text, is_mailed boolean);
INSERT INTO orders (reference, note)
  SELECT reference, repeat('{SECRET} ', 20) FROM generate_series(1000000, 1199999) AS reference;
CREATE INDEX by_reference ON orders (reference);
"""
PARCELS = f"""CREATE DATABASE shop;
CREATE TABLE shop.parcels (id INT PRIMARY KEY, note TEXT) SELECT seq AS id, '{SECRET} x' AS note FROM shop.seq_0_to_999;
CREATE USER shop IDENTIFIED BY '{SECRET}';
GRANT ALL ON shop.* TO shop;
"""
SHIPMENTS = f"""
shop.shipments.insert_many({{"order": number, "note": "{SECRET} x"}} for number in range(100_000))
shop.shipments.create_index("order")
"""


def consumers_of(queue: str) -> list[str]:
    return ["audit", "sender"] if queue.endswith("-groups") else ["audit"]


class Stack:
    def __init__(self, names: list[str], folder: Path) -> None:
        self.folder, self.running = folder, dict[str, Process]()
        self.hosts = sandbox.make_network([*names, "users"], folder)
        shutil.copytree(SERVICES, folder, dirs_exist_ok=True)
        folder.chmod(0o755)
        resolver = socket.gethostbyname("dns") if "dns" in names else "127.0.0.1"
        (folder / "resolv.conf").write_text(f"nameserver {resolver}\noptions timeout:1 attempts:3\n")
        run("mount", "--bind", folder / "resolv.conf", "/etc/resolv.conf")
        self.openssl("req -x509 -subj /CN=authority -out authority.crt -keyout authority.key")
        for name, host in [("edge", "edge"), ("orders", "orders"), ("rates", "rates.shop.internal")]:
            self.certify(name, host, days=30)

    def openssl(self, command: str) -> None:
        key = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes" if command.startswith("req") else ""
        run("openssl", *f"{command} {key}".split(), cwd=self.folder)

    def certify(self, name: str, host: str, days: int) -> None:
        """A certificate for fewer than no days has expired."""
        self.openssl(f"req -subj /CN={host} -addext subjectAltName=DNS:{host} -out {name}.csr -keyout {name}.key")
        signer = "-CA authority.crt -CAkey authority.key -copy_extensions copy"
        self.openssl(f"x509 -req -in {name}.csr {signer} -days {days} -out {name}.crt")

    def start(self, host: str, ready: int | str, *command: Word, name: str = "", **settings: str) -> None:
        """It is ready when it listens on that port, or says that text."""
        environment = {"PATH": os.environ["PATH"], "HOME": str(self.folder), "HOST": host, **settings}
        name = name or host
        log = f"{name}.{len(list(self.folder.glob(f'{name}.*.log')))}"
        if isinstance(ready, int):
            self.running[name] = self.hosts[host].serve(log, ready, *command, cwd=self.folder, env=environment)
        else:
            self.running[name] = self.hosts[host].start(log, *command, cwd=self.folder, env=environment)
            self.running[name].wait_to_say(ready)

    def script(self, name: str, ready: int | str = "ready") -> None:
        self.start(name, ready, sys.executable, f"{name}.py", OTEL_SERVICE_NAME=name)

    def flask(self, host: str, app: str, port: int, workers: int, version: int = 1, **settings: str) -> None:
        options = ("--bind", f"0.0.0.0:{port}", "--workers", workers, "--threads", 8, "--keep-alive", 600)
        settings |= {"OTEL_SERVICE_NAME": app, "OTEL_RESOURCE_ATTRIBUTES": f"service.version={version}"}
        self.start(host, port, Path(sys.executable).with_name("gunicorn"), *options, f"{app}:app", **settings)

    def orders(self, host: str, version: int = 1) -> None:
        self.flask(host, "orders", 8080, 1, version)

    def mongo(self, statements: str) -> None:
        self.hosts["mongo"].run(
            sys.executable, "-c", f"import pymongo\nshop = pymongo.MongoClient().shop\n{statements}"
        )

    def start_mongo(self) -> None:
        (self.folder / "mongo").mkdir()
        options = ("--bind_ip_all", "--nounixsocket", "--wiredTigerCacheSizeGB", 0.25)
        self.start("mongo", 27017, "mongod", "--dbpath", "mongo", *options)
        self.mongo(SHIPMENTS)

    def start_postgres(self) -> None:
        settings = ("dynamic_shared_memory_type=mmap", "max_parallel_workers_per_gather=0")
        self.running["postgres"] = start_postgres(self.hosts["postgres"], *settings)
        psql(self.hosts["postgres"], "--command", ORDERS)

    def start_mysql(self) -> None:
        # A server that starts deletes the temporary tables of any other in the same folder.
        folders = (f"--datadir={self.folder}/mysql", f"--tmpdir={self.folder}")
        options = ("--no-defaults", *folders, "--user=root", "--innodb-log-file-size=8M")
        run("mariadb-install-db", *options, "--skip-test-db")
        (self.folder / "parcels.sql").write_text(PARCELS)
        files = (f"--socket={self.folder}/mysql.sock", f"--init-file={self.folder}/parcels.sql")
        self.start("mysql", "ready for connections", "mariadbd", *options, *files, "--skip-name-resolve")

    def start_rabbitmq(self) -> None:
        (self.folder / "plugins").write_text("[].")
        (self.folder / "rabbitmq.conf").write_text(f"default_user = shop\ndefault_pass = {SECRET}\n")
        places = {
            "MNESIA_BASE": "mq",
            "LOG_BASE": "mq",
            "ENABLED_PLUGINS_FILE": "plugins",
            "CONFIG_FILE": "rabbitmq.conf",
        }
        settings = {f"RABBITMQ_{name}": str(self.folder / place) for name, place in places.items()}
        settings |= {"RABBITMQ_NODENAME": "rabbit@localhost", "RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS": "+S 2"}
        self.start("rabbitmq", 5672, "/usr/lib/rabbitmq/bin/rabbitmq-server", **settings)

    def start_dns(self, name: str = "rates") -> None:
        records = ("--local=/shop.internal/", f"--host-record={name}.shop.internal,{socket.gethostbyname('rates')}")
        self.start("dns", 53, "dnsmasq", "--no-daemon", "--no-resolv", "--conf-file=/dev/null", *records)

    def start_rates(self) -> None:
        self.openssl(f"pkcs12 -export -in rates.crt -inkey rates.key -out rates.p12 -passout pass:{SECRET}")
        if not (self.folder / "trusted.p12").exists():
            trust = f"-importcert -noprompt -file authority.crt -keystore trusted.p12 -storepass {SECRET}"
            run("keytool", *trust.split(), cwd=self.folder)
        stores = [
            f"keyStore=rates.p12 keyStorePassword={SECRET}",
            f"trustStore=trusted.p12 trustStorePassword={SECRET}",
        ]
        options = [f"-Djavax.net.ssl.{option}" for store in stores for option in store.split()]
        options += ["-Dsun.net.httpserver.nodelay=true", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"]
        self.start("rates", 8443, "java", *options, "Rates.java", OTEL_SERVICE_NAME="rates")

    def start_nginx(self, host: str, port: int) -> None:
        self.start(host, port, "nginx", "-p", self.folder, "-e", "stderr", "-c", f"{host}.conf", OTEL_SERVICE_NAME=host)

    def start_track(self) -> None:
        command = (next(Path("/usr/sbin").glob("php-fpm*")), "-FR", "-p", self.folder, "-y", self.folder / "fpm.conf")
        self.start("track", "", *command, name="php")
        self.start_nginx("track", 80)

    def start_labels(self) -> None:
        options = ("--concurrency", 2, "--without-gossip", "--without-mingle", "--without-heartbeat")
        command = (sys.executable, "-m", "celery", "-A", "labels", "worker", *options)
        self.start("labels", "[queues]", *command, OTEL_SERVICE_NAME="labels", C_FORCE_ROOT="1", PYTHONUNBUFFERED="1")

    def start_all(self) -> None:
        """The servers, and then their clients. Only those that have a host."""
        servers: dict[str, Callable[[], object]] = {
            "rabbitmq": self.start_rabbitmq,
            "mongo": self.start_mongo,
            "postgres": self.start_postgres,
            "mysql": self.start_mysql,
            "rates": self.start_rates,
            "dns": self.start_dns,
            "memcached": lambda: self.start("memcached", 11211, "memcached", "-u", "nobody"),
            "redis": lambda: start_redis(self.hosts["redis"]),
            "nats": lambda: self.start("nats", 4222, "nats-server", "--auth", SECRET),
            "kafka": lambda: self.script("kafka"),
            "stock": lambda: self.script("stock", 50051),
        }
        clients: dict[str, Callable[[], object]] = {
            "edge": lambda: self.start_nginx("edge", 443),
            "track": self.start_track,
            "labels": self.start_labels,
            **{host: partial(self.orders, host) for host in APPS},
            **{name: partial(self.script, name) for name in CONSUMERS[1:]},
        }
        with ThreadPoolExecutor(len(HOSTS)) as pool:
            for programs in [servers, clients] if "edge" in self.hosts else [servers]:
                list(pool.map(lambda start: start(), [start for host, start in programs.items() if host in self.hosts]))

    def start_events(self, queue: str) -> None:
        for host in consumers_of(queue):
            self.start(host, "ready", sys.executable, "events.py", OTEL_SERVICE_NAME=host, QUEUE=queue)
        self.flask("app-1", "events", 8081, 4, QUEUE=queue)

    def start_users(self, kind: str, per_second: float, seed: int) -> None:
        self.start("users", "ready", sys.executable, "users.py", kind, per_second, seed)

    def signal(self, name: str, number: int) -> None:
        for pid in self.running[name].family():
            os.kill(pid, number)
