"""A Java service with a pool of two threads calls nobody. After 35 s, two busy programs begin to share its core. Its
requests must then be marked `cpu_wait`, as the kernel's counters for its threads say.

With --control each request also makes a call.
"""

import glob
import os
import time

from lib.host import agent, backend, cluster, start, strains, traces, users, verdict
from lib.sandbox import CONTROL, listening, main, read, run, write

SOURCE = """import com.sun.net.httpserver.HttpServer;
import java.net.*;
public class Quotes {
    public static void main(String[] words) throws Exception {
        var clock = java.lang.management.ManagementFactory.getThreadMXBean();
        var server = HttpServer.create(new InetSocketAddress("127.0.0.1", 8080), 99);
        server.setExecutor(java.util.concurrent.Executors.newFixedThreadPool(2));
        server.createContext("/", exchange -> {
            if (words.length > 0) try (var in = new URL("http://127.0.0.1:9000/prices").openStream()) { in.readAllBytes(); }
            for (long end = clock.getCurrentThreadCpuTime() + 8_000_000; clock.getCurrentThreadCpuTime() < end; );
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        });
        server.start();
    }
}"""


def pool_sums(pid):
    tasks = [it for it in glob.glob(f"/proc/{pid}/task/*") if read(it + "/comm").startswith("pool-")]
    return [sum(int(read(it + "/schedstat").split()[at]) for it in tasks) for at in range(3)]


def scene():
    core = ["taskset", "-c", max(os.sched_getaffinity(0))]
    backend("1")
    run("javac " + write("Quotes.java", SOURCE))
    quotes = start("quotes", *core, "java", "-Xmx128m", "Quotes", *["calls"] * CONTROL)
    listening(8080)
    cluster()
    agent()
    load = users(65, 12)
    time.sleep(35)
    hogs = [start("hog", *core, "nice", "-n", -5, "timeout", 40, "sh", "-c", "while :; do :; done") for _ in range(2)]
    before, since_ns = pool_sums(quotes.pid), time.time_ns() + 3 * 10**9
    load.wait()
    ran, waited, turns = (now - then for now, then in zip(pool_sums(quotes.pid), before))
    print(verdict())
    for it in hogs:
        it.terminate()
    count, marks = strains(traces(), "quotes", since_ns)
    assert waited > 2 * ran and waited > 2e6 * turns and count > 100, (ran, waited, turns, count)
    print(
        f"its threads ran {ran / 1e9:.1f} s and waited {waited / 1e9:.1f} s, {waited / turns / 1e6:.0f} ms a turn; "
        f"{marks['cpu_wait']} of its {count} requests say so"
    )
    return marks["cpu_wait"] < count / 2


main(scene)
