"""Small Python services for a live agent, and users and peers on machines that have none."""

import os
import sys
import time
import urllib.error
import urllib.request

from lib.host import start
from lib.sandbox import REQPATH, read, run, until, write

SERVER = """
import http.client, http.server, os, random, socket, threading, time
class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    wbufsize = -1
    def do_GET(self):
        self.send_response(answer(self))
        self.send_header("Content-Length", "0")
        self.end_headers()
    def log_message(self, *_): pass
def call(port, path, timeout=2):
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        connection.request("GET", path)
        return connection.getresponse().status
    except OSError:
        return 599
    finally:
        connection.close()
http.server.ThreadingHTTPServer.request_queue_size = 128
"""


def service(name, port, code):
    """A server with a thread for each connection. `code` defines answer(request), which returns a status."""
    with open(name + ".py", "w") as file:
        file.write(f"{SERVER}\n{code}\nhttp.server.ThreadingHTTPServer(('0.0.0.0', {port}), Handler).serve_forever()\n")
    child = start(name, sys.executable, name + ".py")
    until(name, 40, lambda: f":{port} " in run("ss -ltn"))
    return child


def cluster_and_agent():
    start("cluster", REQPATH, "cluster", "up", "--nodes", "1", "--dir", "cluster")
    until("the cluster", 40, lambda: "ready" in read("cluster.log"))
    agent = start("agent", REQPATH, "agent", "--host", "h1", "--to", "http://127.0.0.1:7700")
    until("the agent", 40, lambda: "capturing" in read("agent.log"))
    assert "probing needs" not in read("agent.log"), "the agent has no probes"
    time.sleep(1)
    return agent


def get(url, **headers):
    try:
        with urllib.request.urlopen(urllib.request.Request(url, headers=headers), timeout=15) as reply:
            return reply.status, reply.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


def in_background(*arguments):
    import threading

    thread = threading.Thread(target=load, args=arguments, daemon=True)
    thread.start()
    return thread


def load(url, seconds, rate):
    """Sends requests at random times, whether or not the last has been answered."""
    import random
    import threading

    end, threads = time.time() + seconds, []
    while time.time() < end:
        threads.append(threading.Thread(target=get, args=(url,)))
        threads[-1].start()
        time.sleep(random.expovariate(rate))
    for thread in threads:
        thread.join()


def outside(name, number, code):
    """Runs Python code on a machine with no agent, at 10.9.NUMBER.2. This one is 10.9.NUMBER.1 to it."""
    holder = start(name, "unshare", "--net", "sleep", "300")
    until("a namespace", 40, lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"))
    run(
        f"ip link add {name} type veth peer name far netns {holder.pid} && ip address add 10.9.{number}.1/24 dev "
        f"{name} && ip link set {name} up"
    )
    run(f"nsenter -t {holder.pid} -n sh -c 'ip address add 10.9.{number}.2/24 dev far && ip link set far up'")
    return start(name, "nsenter", "-t", str(holder.pid), "-n", sys.executable, write(name + ".py", code))


def users(seconds, **rates):
    """From outside, to port 8080. Each route has its rate."""
    code = f"""from lib.services import in_background
for it in [in_background("http://10.9.7.1:8080/" + path, {seconds}, rate) for path, rate in {rates!r}.items()]:
    it.join()
"""
    return outside("users", 7, code)
