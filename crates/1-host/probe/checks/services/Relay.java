import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** A thread for each request. It makes its own calls, or with `async` hands them to the client's threads. */
public class Relay {
    static HttpClient client;
    static final ExecutorService HELPERS = Executors.newFixedThreadPool(200);

    static void get(String request, String path) throws IOException {
        var random = ThreadLocalRandom.current();
        for (long end = System.nanoTime() + random.nextInt(200_000); System.nanoTime() < end; ) {}
        var mark = "mk%016x".formatted(random.nextLong());
        System.out.print("call " + request + " " + mark + "\n");
        var url = URI.create("http://198.18.0.3:9000/" + path);
        if (client != null) {
            client.sendAsync(HttpRequest.newBuilder(url).header("X-Mark", mark).build(), BodyHandlers.discarding()).join();
            return;
        }
        var call = url.toURL().openConnection();
        call.setRequestProperty("X-Mark", mark);
        try (var reply = call.getInputStream()) {
            reply.readAllBytes();
        }
    }

    static void fan(String request) {
        Runnable call = () -> {
            try {
                get(request, "items");
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        };
        Stream.generate(() -> CompletableFuture.runAsync(call, HELPERS)).limit(20).toList().forEach(CompletableFuture::join);
    }

    static List<String> steps(String shape) {
        return switch (shape) {
            case "/chain" -> List.of("users", "orders", "prices");
            case "/loop" -> Collections.nCopies(1 + ThreadLocalRandom.current().nextInt(40), "items");
            case "/fan" -> List.of("fan");
            case "/wait" -> List.of("users", "nap", "orders");
            case "/waits" -> List.of("users", "nap", "orders", "nap", "prices");
            default -> throw new IllegalArgumentException(shape);
        };
    }

    public static void main(String[] arguments) throws IOException {
        System.setProperty("http.maxConnections", "4000");
        System.setProperty("sun.net.httpserver.maxIdleConnections", "4000");
        System.setProperty("sun.net.httpserver.nodelay", "true");
        if (List.of(arguments).contains("async")) {
            client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        }
        var server = HttpServer.create(new InetSocketAddress(8000), 4096);
        server.setExecutor(Executors.newFixedThreadPool(512));
        server.createContext("/", exchange -> {
            for (var step : steps(exchange.getRequestURI().getPath())) {
                if (step.equals("nap")) {
                    LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(50_000_000, 150_000_000));
                } else if (step.equals("fan")) {
                    fan(exchange.getRequestHeaders().getFirst("X-Mark"));
                } else {
                    get(exchange.getRequestHeaders().getFirst("X-Mark"), step);
                }
            }
            exchange.sendResponseHeaders(200, 2);
            exchange.getResponseBody().write("ok".getBytes());
            exchange.close();
        });
        server.start();
    }
}
