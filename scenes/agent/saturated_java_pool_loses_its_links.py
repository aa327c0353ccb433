"""Without probes, a Java pool of eight threads runs a chain of three futures for each of 500 requests at once.

Nine in ten of its calls must be linked to their own requests. With --control there are two requests at once.
"""

import collections
import sys

from lib.host import agent, backend, cluster, spans_of, start, traces
from lib.sandbox import CONTROL, listening, main, run, write

SOURCE = """import com.sun.net.httpserver.HttpServer;
import java.net.*;
import java.util.concurrent.*;
public class Relay {
    static ExecutorService pool = Executors.newFixedThreadPool(8);
    static int call(String path, int padding) {
        try {
            var connection = new URL("http://127.0.0.1:9000" + path).openConnection();
            connection.setRequestProperty("X-Fill", "-".repeat(padding));
            try (var in = connection.getInputStream()) { in.readAllBytes(); }
            return padding;
        } catch (Exception error) { throw new RuntimeException(error); }
    }
    public static void main(String[] words) throws Exception {
        var server = HttpServer.create(new InetSocketAddress("127.0.0.1", 8080), 1024);
        server.setExecutor(Executors.newFixedThreadPool(500));
        server.createContext("/", exchange -> {
            int padding = exchange.getRequestHeaders().getFirst("X-Pad").length();
            CompletableFuture.supplyAsync(() -> call("/stocks", padding), pool)
                .thenApplyAsync(it -> call("/prices", it), pool).thenApplyAsync(it -> call("/offers", it), pool).join();
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        });
        server.start();
    }
}"""
USERS = f"""import http.client, random, threading, time
def user(number):
    connection, end = http.client.HTTPConnection("127.0.0.1", 8080), time.time() + 60
    while time.time() < end:
        time.sleep(random.uniform(0, 0.1))
        connection.request("GET", "/orders", headers={{"X-Pad": "." * (number + 1)}})
        connection.getresponse().read()
for number in range({2 if CONTROL else 500}):
    threading.Thread(target=user, args=[number]).start()
"""


def scene():
    backend("5 + 10 * Math.random()")
    run("javac " + write("Relay.java", SOURCE))
    options = ["-Dhttp.maxConnections=500", "-Dsun.net.httpserver.maxIdleConnections=1000"]
    start("relay", "java", "-Xmx256m", "-Dsun.net.httpserver.nodelay=true", *options, "Relay")
    listening(8080)
    cluster()
    agent("--no-probes")
    start("users", sys.executable, write("users.py", USERS)).wait()
    # A call is padded as its request was, so the difference of their sizes is the same for all right links.
    calls, differences = 0, collections.Counter()
    for trace in traces():
        spans = {span["id"]: span for span in trace["spans"]}
        for call in spans_of(trace, "relay", "client"):
            calls += 1
            if parent := spans.get(call["parent"]):
                differences[call["req_bytes"] - parent["req_bytes"]] += 1
    assert calls > 1000, calls
    right = max(differences.values(), default=0)
    print(f"{right} of {calls} calls are linked to their own requests")
    return right < 0.9 * calls


main(scene)
