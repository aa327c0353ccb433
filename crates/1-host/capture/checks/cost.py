"""Measures a live agent's CPU and memory at 10,000 HTTP/1 requests a second, while it ships to a cluster."""

import os
import re
import sys
import time
from collections.abc import Callable
from pathlib import Path

from common import REQPATH, peak_memory_mib, start_nginx
from harness import sandbox
from harness.sandbox import Host, Process
from harness.servers import start_redis

RATE, SECONDS, URL = 10_000, 20, "http://server:8000"
FLOOD_CALLS = 5_000_000
BROWSER_HEADERS = (
    "Accept: text/html,application/xhtml+xml,application/xml;q=0.9,image/avif,image/webp,*/*;q=0.8",
    "Accept-Language: en-GB,en;q=0.5",
    "Accept-Encoding: identity",
    f"Cookie: session={'c' * 200}",
    "Referer: https://shop.example/products/1234",
)
HEADERS = [word for header in BROWSER_HEADERS for word in ("-H", header)]


def kept_connections(client: Host, connections: int, url: str = URL) -> int:
    paths = [f"{url}/api/{kind}/{number}" for kind in ("orders", "products", "users") for number in range(100)]
    load = ("--clients", connections, "--rps", RATE // connections, "--duration", SECONDS)
    return int(re.findall(r"(\d+) succeeded", client.run("h2load", "--h1", *load, *HEADERS, *paths))[0])


def new_connections(client: Host) -> int:
    """As fast as one thread of wrk goes, since h2load cannot keep a rate across connections."""
    load = ("--threads", 1, "--connections", 16, "--duration", SECONDS, "-H", "Connection: close")
    return int(re.findall(r"(\d+) requests in", client.run("wrk", *load, *HEADERS, f"{URL}/api/orders/1"))[0])


def start_proxy(proxy: Host) -> None:
    """The most work for shared values: each request gets a new id, and each reply is a long list of new ids."""
    upstream = "upstream lists { server server:8001; keepalive 200; keepalive_requests 1000000; }"
    headers = 'proxy_set_header Connection ""; proxy_set_header X-Request-Id $request_id;'
    location = f"location / {{ proxy_pass http://lists; proxy_http_version 1.1; {headers} }}"
    start_nginx(proxy, 8000, f"{upstream} server {{ listen 8000; {location} }}", workers=2)


def cpu_seconds(process: Process) -> float:
    fields = Path(f"/proc/{process.child.pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def flood(client: Host) -> int:
    """Far more than the agent is sized for, to show its memory limit."""
    client.run("redis-benchmark", "-h", "server", "-t", "get", "-P", 200, "-n", FLOOD_CALLS)
    return FLOOD_CALLS


def measure(watched: Host, load: Callable[[], int], port: int, spans_each: int = 1) -> str:
    agent = watched.start_agent(REQPATH, "--to", f"127.0.0.1:{port}")
    began, at_start = time.monotonic(), cpu_seconds(agent)
    requests = load()
    rate = requests / (time.monotonic() - began)
    seconds = cpu_seconds(agent) - at_start
    peak_mib = peak_memory_mib(agent)
    totals = agent.stop().splitlines()[-1]
    cost = f"{1e6 * seconds / requests / spans_each:.1f} µs a span, {peak_mib} MiB"
    return f"{cost} at {rate:.0f} requests/s ({requests} requests; {totals})"


def main() -> None:
    sandbox.enter()
    folder, port = sandbox.make_folder(), int(sys.argv[1]) if sys.argv[1:] else 7700
    hosts = sandbox.make_network(["client", "proxy", "server"], folder)
    for name in ("client", "server"):
        # Closed connections would use up the ports within seconds.
        hosts[name].run("sysctl", "net.ipv4.tcp_max_tw_buckets=0")
    ids = ",".join(f'{{"sku":"{number}x$http_x_request_id"}}' for number in range(50))
    plain = f'server {{ listen 8000 backlog=4096; return 200 "{"x" * 1000}"; }}'
    start_nginx(hosts["server"], 8000, f"{plain} server {{ listen 8001; return 200 '[{ids}]'; }}")
    start_proxy(hosts["proxy"])
    start_redis(hosts["server"])
    cluster = (REQPATH, "cluster", "up", "--nodes", 1, "--dir", folder / "cluster", "--port", port)
    Process(folder / "cluster.log", *cluster).wait_to_say("ready")
    loads = {
        "100 kept connections": lambda: kept_connections(hosts["client"], 100),
        "2,000 kept connections": lambda: kept_connections(hosts["client"], 2000),
        "a new connection each": lambda: new_connections(hosts["client"]),
        "a flood of Redis calls": lambda: flood(hosts["client"]),
    }
    proxied = measure(hosts["proxy"], lambda: kept_connections(hosts["client"], 100, "http://proxy:8000"), port, 2)
    print(f"100 kept connections, on a proxy: {proxied}")
    for name, load in loads.items():
        for side in ("server", "client"):
            print(f"{name}, on the {side}: {measure(hosts[side], load, port)}")


if __name__ == "__main__":
    main()
