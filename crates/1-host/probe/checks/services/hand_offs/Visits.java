import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.*;
import java.util.function.Supplier;

/** What a request of Clinic does. Its fan-out follows one call and precedes another. */
abstract class Visits {
    static final int WIDTH = 20;
    static final HttpClient CLIENT = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    static List<String> steps(String shape) {
        return shape.equals("/fan") ? List.of("users", "fan", "prices") : Others.steps(shape);
    }

    static HttpRequest call(String path, String patient) {
        return HttpRequest.newBuilder().uri(URI.create(Others.CALLEE + path)).setHeader("X-Mark", Others.mark(patient)).GET().build();
    }

    static long send(String path, String patient) {
        try {
            return CLIENT.send(call(path, patient), HttpResponse.BodyHandlers.ofLines()).body().count();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        } catch (InterruptedException failure) {
            throw new CancellationException();
        }
    }

    abstract CompletionStage<?> visit(String shape, String patient) throws Exception;

    /** The request's thread takes the steps in turn. */
    abstract static class InTurn extends Visits {
        abstract void one(String path, String patient) throws Exception;

        abstract void all(String patient) throws Exception;

        CompletionStage<?> visit(String shape, String patient) throws Exception {
            for (var step : steps(shape)) {
                switch (step) {
                    case "nap" -> TimeUnit.NANOSECONDS.sleep(Others.napNanos());
                    case "fan" -> all(patient);
                    default -> one(step, patient);
                }
            }
            return CompletableFuture.completedStage(shape);
        }
    }

    static class Cached extends InTurn {
        final ExecutorService pool = Executors.newCachedThreadPool();

        void one(String path, String patient) throws Exception {
            var task = new FutureTask<>(() -> send(path, patient));
            pool.execute(task);
            task.get();
        }

        void all(String patient) throws Exception {
            var calls = new ArrayList<CompletableFuture<Void>>();
            for (int index = 0; index < WIDTH; index++) {
                calls.add(CompletableFuture.runAsync(() -> send("items", patient), pool));
            }
            CompletableFuture.allOf(calls.toArray(new CompletableFuture[0])).get(99, TimeUnit.SECONDS);
        }
    }

    static class Stealing extends InTurn {
        final ExecutorService pool = Executors.newWorkStealingPool(300);
        final Backend backend = Backend.named("apache");

        void one(String path, String patient) throws Exception {
            pool.submit(() -> backend.get(path, patient)).get();
        }

        void all(String patient) {
            var calls = new CompletableFuture<?>[WIDTH];
            java.util.Arrays.setAll(calls, index -> backend.start("items", patient, pool).thenApply(String::length).exceptionally(failure -> 0));
            CompletableFuture.allOf(calls).join();
        }
    }

    static class Virtual extends InTurn {
        final Backend backend = Backend.named("okhttp");

        void one(String path, String patient) {
            backend.get(path, patient);
        }

        void all(String patient) throws InterruptedException {
            var threads = new ArrayList<Thread>();
            for (int index = 0; index < WIDTH; index++) {
                threads.add(Thread.ofVirtual().name("items-", index).start(() -> backend.get("items", patient)));
            }
            for (var thread : threads) {
                thread.join();
            }
        }
    }

    /** No thread waits. With a pool, that sends the calls. */
    static class Staged extends Visits {
        final Executor pool;

        Staged(Executor pool) {
            this.pool = pool;
        }

        CompletableFuture<?> one(String path, String patient) {
            return pool != null
                    ? new CompletableFuture<Long>().completeAsync(() -> send(path, patient), pool)
                    : CLIENT.sendAsync(call(path, patient), HttpResponse.BodyHandlers.ofByteArray()).handle((reply, failure) -> reply.body());
        }

        CompletableFuture<?> take(String step, String patient) {
            if (step.equals("nap")) {
                Supplier<String> rested = () -> step;
                return CompletableFuture.supplyAsync(rested, CompletableFuture.delayedExecutor(Others.napNanos(), TimeUnit.NANOSECONDS));
            }
            if (!step.equals("fan")) {
                return one(step, patient);
            }
            var calls = java.util.stream.Stream.generate(() -> one("items", patient)).limit(WIDTH).toList();
            return CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new)).thenApply(done -> calls.stream().map(CompletableFuture::join).toList());
        }

        CompletableFuture<?> rest(Iterator<String> steps, String patient) {
            return take(steps.next(), patient).thenCompose(last -> steps.hasNext() ? rest(steps, patient) : CompletableFuture.completedFuture(null));
        }

        CompletionStage<?> visit(String shape, String patient) {
            return rest(steps(shape).iterator(), patient).completeOnTimeout(null, 99, TimeUnit.SECONDS);
        }
    }

    static Visits named(String style) {
        return switch (style) {
            case "cached" -> new Cached();
            case "stealing" -> new Stealing();
            case "virtual" -> new Virtual();
            case "pooled" -> new Staged(Executors.newFixedThreadPool(300));
            default -> new Staged(null);
        };
    }
}
