"""A Java pool runs chains of futures. One request in seven also gives it a task by `execute`, and waits on a latch.
That task calls /events. Those of its links that a probe's rule gives, and that are sure, must be about as right as they
are rated.

With --control that task is a future too.
"""

import time

from lib.host import agent, backend, cluster, judge_links, start, traces, users
from lib.sandbox import CONTROL, listening, main, run, write

SOURCE = """import com.sun.net.httpserver.HttpServer;
import java.net.*;
import java.util.concurrent.*;
public class Relay {
    static ExecutorService pool = Executors.newFixedThreadPool(8), slow = Executors.newFixedThreadPool(80);
    static int call(String path, int padding) {
        try {
            var connection = (HttpURLConnection) new URL("http://127.0.0.1:9000" + path).openConnection();
            connection.setRequestProperty("X-Fill", "-".repeat(padding));
            try (var in = connection.getInputStream()) { in.readAllBytes(); }
            return 1;
        } catch (Exception error) { throw new RuntimeException(error); }
    }
    static void answer(int n) throws Exception {
        if (Math.random() < 0.15) {
            var latch = new CountDownLatch(1);
            %s
        }
        var stocks = CompletableFuture.supplyAsync(() -> call("/stocks", n), slow);
        CompletableFuture.supplyAsync(() -> call("/prices", n), pool).thenApplyAsync(it -> call("/offers", n), pool).thenCompose(it -> stocks).thenApply(it -> it).join();
    }
    public static void main(String[] words) throws Exception {
        var server = HttpServer.create(new InetSocketAddress("127.0.0.1", 8080), 1024);
        server.setExecutor(Executors.newFixedThreadPool(200));
        server.createContext("/", exchange -> {
            try { answer(exchange.getRequestHeaders().getFirst("X-Pad").length()); } catch (Exception error) { error.printStackTrace(); }
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        });
        server.start();
    }
}""" % (
    'CompletableFuture.supplyAsync(() -> call("/events", n), pool).join();'
    if CONTROL
    else 'pool.execute(() -> { call("/events", n); latch.countDown(); }); latch.await();'
)


def scene():
    backend("q.url == '/stocks' ? 150 + 100 * Math.random() : 5 + 10 * Math.random()")
    run("javac " + write("Relay.java", SOURCE))
    start(
        "relay",
        "java",
        "-Xmx256m",
        "-XX:+UseG1GC",
        "-Dhttp.maxConnections=500",
        "-Dsun.net.httpserver.nodelay=true",
        "Relay",
    )
    listening(8080)
    cluster()
    agent()
    since_ns = time.time_ns() + 5 * 10**9
    users(80, 200).wait()
    return judge_links(
        traces(), since_ns, only=lambda call: call["method"] == "GET /events" and call.get("observed_by")
    )


main(scene)
