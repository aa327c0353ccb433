"""Real runtimes that relay requests, each on a host of its own between its users and its callees.

`.ci/checks/probes` installs them, and names their folder in `RELAYS`.
"""

import os
import resource
from itertools import product
from pathlib import Path

from harness import sandbox
from harness.sandbox import Process, Word
from harness.servers import start_postgres, start_redis

SERVICES = Path(__file__).resolve().with_name("services")
INSTALLED = Path(os.environ["RELAYS"])
OTHERS = INSTALLED / "others"
GUNICORN = "-m gunicorn --bind :8000 --threads 512 --keep-alive 60 --timeout 90 --log-level error relay_threads:app"
PUMA = "puma -q -e production -b tcp://0.0.0.0:8000 -t"
BEAM = "+S 4:4 +sbwt none -noshell -s bookings main"
COMMANDS: dict[str, list[Word]] = {
    "go-old": [INSTALLED / "relay-old"],
    "go": [INSTALLED / "relay"],
    "node-old": ["node", "relay.js", "http"],
    "node": [INSTALLED / "node", "relay.js", "http"],
    "node-fetch": [INSTALLED / "node", "relay.js", "fetch"],
    "aiohttp-old": [INSTALLED / "python-old/bin/python", "relay_tasks.py", "aiohttp"],
    "aiohttp": [INSTALLED / "python/bin/python", "relay_tasks.py", "aiohttp"],
    "fastapi-old": [INSTALLED / "python-old/bin/python", "relay_tasks.py", "fastapi"],
    "fastapi": [INSTALLED / "python/bin/python", "relay_tasks.py", "fastapi"],
    "flask": [INSTALLED / "python/bin/python", *GUNICORN.split()],
    "java": ["java", "-cp", INSTALLED, "Relay"],
    "java-async": ["java", "-cp", INSTALLED, "Relay", "async"],
    "nginx": ["nginx", "-e", "stderr", "-c", SERVICES / "nginx.conf"],
    # `others.sh` installs the rest.
    "jetty": ["java", "Others", "jetty"],
    "netty": ["java", "Others", "netty"],
    "tokio": [OTHERS / "tokio_relay"],
}
for age, node in [("", INSTALLED / "node"), ("-old", Path("node"))]:
    for name in ("fastify", "koa"):
        COMMANDS[name + age] = [f"NODE_PATH={OTHERS}/node_modules", node, "others/relay.js", name]
    for name in ("gin", "fasthttp"):
        COMMANDS[name + age] = [OTHERS / f"relay{age}", name]
    for name in ("tornado", "sanic", "quart", "django"):
        COMMANDS[name + age] = [OTHERS / f"python{age}/bin/python", "relay_others.py", name]

# `.ci/checks/hand-offs` installs these.
HAND_OFFS = INSTALLED / "hand-offs"
for version in ("8", "11", "17", "21", "25"):
    java: list[Word] = [HAND_OFFS / f"java{version}", "-XX:ActiveProcessorCount=4", "-XX:-UsePerfData", "-Xmx1g"]
    COMMANDS[f"netty{version}"] = [*java, "Others", "netty"]
    for server, style, client in product(
        ("tomcat", "jetty"), ("executor", "virtual", "futures"), ("jdk", "okhttp", "apache")
    ):
        COMMANDS[f"{server}{version}-{style}-{client}"] = [*java, "Storefront", server, style, client]
    for server, style, client in product(("jdk", "servlet", "netty"), ("pool", "virtual", "stages"), ("url", "http")):
        COMMANDS[f"bookings{version}-{server}-{style}-{client}"] = [*java, "Bookings", server, style, client]
    styles = ("cached", "stealing", "virtual", "pooled", "async")
    for server, style in [*product(("tomcat", "jetty", "netty"), styles), ("netty", "promises")]:
        COMMANDS[f"clinic{version}-{server}-{style}"] = [*java, "Clinic", server, style]
    for server, style in product(("jetty", "netty"), ("waits", "submitted", "stages", "channels")):
        COMMANDS[f"billing{version}-{server}-{style}"] = [*java, "Billing", server, style]
COMMANDS["tomcat25-zgc"] = [HAND_OFFS / "java25", "-XX:+UseZGC", *COMMANDS["tomcat25-executor-jdk"][1:]]
for name, threads, app in [
    ("puma", "512:512", "storefront"),
    ("puma-few", "8:64", "storefront"),
    ("bookings-puma", "16:128", "bookings"),
    ("clinic-puma", "32:256", "clinic"),
]:
    COMMANDS[name] = [*PUMA.split(), threads, f"hand_offs/{app}.ru"]
for client in ("own", "httpc"):
    COMMANDS[f"bookings-erlang-{client}"] = ["erl", "-pa", HAND_OFFS, *BEAM.split(), client]
for version in ("8", "10"):
    dotnet = HAND_OFFS / f"dotnet{version}"
    COMMANDS[f"aspnet{version}"] = ["DOTNET_PROCESSOR_COUNT=4", dotnet / "dotnet", dotnet / "out/Storefront.dll"]
    for app in ("Bookings", "Clinic"):
        COMMANDS[f"{app.lower()}-aspnet{version}"] = [*COMMANDS[f"aspnet{version}"][:2], dotnet / f"out/{app}.dll"]


class Lab:
    def __init__(self, folder: Path) -> None:
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        hosts = sandbox.make_network(["users", "relay", "callee"], folder)
        self.folder, self.users, self.relay, self.callee = folder, hosts["users"], hosts["relay"], hosts["callee"]
        self.relay.run("sysctl", "net.ipv4.tcp_max_tw_buckets=0")

    def start(self, runtime: str, shapes: list[str], callee_ms: float, *wrapper: Word) -> Process:
        self.start_callees(shapes, callee_ms)
        return self.start_relay(runtime, *wrapper)

    def start_callees(self, shapes: list[str], callee_ms: float) -> None:
        self.callee.serve("callee", 9000, INSTALLED / "world", "callee", callee_ms)
        if "cache" in shapes:
            start_redis(self.callee)
        if "database" in shapes:
            start_postgres(self.callee, "ssl=off")
        if "channel" in shapes:
            self.callee.serve("prices", 50051, "node", SERVICES / "prices.js", callee_ms)

    def start_relay(self, runtime: str, *wrapper: Word) -> Process:
        settings = ("OTEL_SERVICE_NAME=relay", f"NODE_PATH={INSTALLED}/node_modules", "PYTHONDONTWRITEBYTECODE=1")
        return self.relay.serve("relay", 8000, *wrapper, "env", *settings, *COMMANDS[runtime], cwd=SERVICES)

    def start_users(self, count: int, seconds: float, shapes: list[str]) -> Process:
        return self.users.start("users", INSTALLED / "world", "users", count, seconds, *shapes)


def served(users: Process) -> int:
    """Waits for their end. None may have failed."""
    users.child.wait()
    summary = users.log.read_text()
    if not summary.endswith(", 0 failed\n"):
        raise AssertionError(f"the users say: {summary}")
    return int(summary.split()[0])
