import static java.util.concurrent.CompletableFuture.completedFuture;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.*;
import java.util.stream.IntStream;

/**
 * What a request of Bookings does, in other idioms than those of Orders.
 *
 * <p>Its thread waits for a `pool` or for `virtual` threads, or it is only `stages`. It calls by `url` or by `http`.
 */
class Trips {
    record Booking(String shape, String mark) {}

    static final int WIDTH = 20;
    final String style;
    final HttpClient client;
    final ExecutorService workers;
    final ScheduledExecutorService timers = Executors.newScheduledThreadPool(2);

    Trips(String style, String clientName) {
        this.style = style;
        workers = style.equals("virtual")
                ? Executors.newVirtualThreadPerTaskExecutor()
                : new ThreadPoolExecutor(300, 300, 1, TimeUnit.MINUTES, new ArrayBlockingQueue<>(20_000));
        var builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(Duration.ofSeconds(99));
        client = clientName.equals("http") ? builder.executor(Executors.newFixedThreadPool(8)).build() : null;
    }

    HttpRequest request(String path, Booking booking) {
        var request = HttpRequest.newBuilder(URI.create(Others.CALLEE + path)).timeout(Duration.ofSeconds(99));
        return request.header("X-Mark", Others.mark(booking.mark)).build();
    }

    int fetch(String path, Booking booking) {
        try {
            if (client != null) {
                return client.send(request(path, booking), HttpResponse.BodyHandlers.ofByteArray()).body().length;
            }
            var line = URI.create(Others.CALLEE + path).toURL().openConnection();
            line.setRequestProperty("X-Mark", Others.mark(booking.mark));
            try (var body = line.getInputStream()) {
                return body.readAllBytes().length;
            }
        } catch (Exception failure) {
            throw new CompletionException(failure);
        }
    }

    CompletableFuture<Integer> stage(String path, Booking booking) {
        var reply = client == null
                ? CompletableFuture.supplyAsync(() -> fetch(path, booking), workers)
                : client.sendAsync(request(path, booking), HttpResponse.BodyHandlers.discarding()).thenApply(HttpResponse::statusCode);
        if (Churn.latest != null) {
            var step = Churn.wrap(reply::join);
            reply = reply.thenApply(size -> step == null ? 0 : size);
        }
        return reply.orTimeout(99, TimeUnit.SECONDS);
    }

    CompletableFuture<Integer> pages(int left, Booking booking) {
        return left == 0 ? completedFuture(0) : stage("items", booking).thenComposeAsync(last -> pages(left - 1, booking), workers);
    }

    CompletableFuture<Integer> inStages(Booking booking) {
        var fan = IntStream.range(0, WIDTH).mapToObj(index -> stage("items", booking));
        return switch (booking.shape) {
            case "/chain" -> stage("users", booking).thenCompose(user -> stage("orders", booking))
                    .thenApplyAsync(order -> order + 1).thenCompose(order -> stage("prices", booking));
            case "/loop" -> pages(Others.steps("/loop").size(), booking);
            case "/wait" -> stage("users", booking).thenCompose(user -> {
                var rested = new CompletableFuture<Integer>();
                timers.schedule(() -> rested.complete(user), Others.napNanos(), TimeUnit.NANOSECONDS);
                return rested;
            }).thenCompose(user -> stage("orders", booking));
            case "/joins" -> fan.reduce((sum, next) -> sum.thenCombine(next, Integer::sum)).orElseThrow();
            case "/latch" -> {
                var done = new CompletableFuture<Integer>();
                var left = new java.util.concurrent.atomic.AtomicInteger(WIDTH);
                fan.forEach(call -> call.whenComplete((last, failure) -> {
                    if (left.decrementAndGet() == 0) {
                        done.complete(0);
                    }
                }));
                yield done;
            }
            default -> CompletableFuture.allOf(fan.toArray(CompletableFuture[]::new)).thenApply(nothing -> WIDTH);
        };
    }

    void inTurn(Booking booking) throws InterruptedException, ExecutionException {
        switch (booking.shape) {
            case "/fan" -> CompletableFuture.allOf(
                    IntStream.range(0, WIDTH).mapToObj(index -> stage("items", booking)).toArray(CompletableFuture[]::new)).join();
            case "/joins" -> {
                var calls = new ArrayList<Future<Integer>>();
                while (calls.size() < WIDTH) {
                    calls.add(workers.submit(() -> fetch("items", booking)));
                }
                for (var call : calls) {
                    call.get();
                }
            }
            case "/latch" -> {
                var left = new CountDownLatch(WIDTH);
                for (int index = 0; index < WIDTH; index++) {
                    workers.submit(() -> {
                        try {
                            return fetch("stock", booking);
                        } finally {
                            left.countDown();
                        }
                    });
                }
                left.await();
            }
            default -> {
                for (var step : Others.steps(booking.shape)) {
                    switch (step) {
                        case "nap" -> timers.schedule(() -> {}, Others.napNanos(), TimeUnit.NANOSECONDS).get();
                        case "users" -> fetch(step, booking);
                        default -> stage(step, booking).join();
                    }
                }
            }
        }
    }

    CompletableFuture<Integer> book(Booking booking) {
        if (style.equals("stages")) {
            return inStages(booking);
        }
        try {
            inTurn(booking);
            return completedFuture(0);
        } catch (InterruptedException | ExecutionException | CompletionException failure) {
            return CompletableFuture.failedFuture(failure);
        }
    }
}
