import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.*;
import org.apache.http.client.methods.CloseableHttpResponse;
import org.apache.http.client.methods.HttpGet;
import org.apache.http.impl.client.CloseableHttpClient;
import org.apache.http.impl.client.HttpClients;
import org.apache.http.util.EntityUtils;

/** What a request of Billing does. Its pool wraps each task, as those do that carry a logging context along. */
class Invoices {
    static final int WIDTH = 20;
    static final ThreadLocal<String> LOGGED = new ThreadLocal<>();
    final boolean hasChannels;
    final CloseableHttpClient client = HttpClients.custom().setMaxConnTotal(4000).setMaxConnPerRoute(4000).build();
    final ScheduledExecutorService timers = Executors.newSingleThreadScheduledExecutor();
    final ExecutorService pool = new ThreadPoolExecutor(350, 350, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>(), work -> new Thread(() -> {
        LOGGED.set("worker");
        work.run();
    })) {
        public void execute(Runnable task) {
            String context = LOGGED.get();
            super.execute(() -> {
                LOGGED.set(context);
                try {
                    task.run();
                } finally {
                    LOGGED.remove();
                }
            });
        }
    };

    static class Invoice {
        final String shape, mark;

        Invoice(String shape, String mark) {
            this.shape = shape;
            this.mark = mark;
        }

        String markCall() {
            ThreadLocalRandom random = ThreadLocalRandom.current();
            for (long end = System.nanoTime() + random.nextInt(200_000); System.nanoTime() < end; ) {}
            String own = String.format("mk%016x", random.nextLong());
            System.out.print("call " + mark + " " + own + "\n");
            return own;
        }
    }

    Invoices(boolean hasChannels) {
        this.hasChannels = hasChannels;
    }

    static int between(int least, int most) {
        return ThreadLocalRandom.current().nextInt(least, most + 1);
    }

    int get(String path, Invoice invoice) {
        HttpGet call = new HttpGet("http://198.18.0.3:9000/" + path);
        call.setHeader("X-Mark", invoice.markCall());
        try (CloseableHttpResponse reply = client.execute(call)) {
            return EntityUtils.toByteArray(reply.getEntity()).length;
        } catch (IOException failure) {
            throw new CompletionException(failure);
        }
    }

    CompletableFuture<Integer> start(String path, Invoice invoice) {
        return hasChannels
                ? Billing.Line.take().thenCompose(line -> line.send(path, invoice.markCall()))
                : CompletableFuture.supplyAsync(() -> get(path, invoice), pool);
    }

    /** Its width varies, and so do its callees. */
    CompletableFuture<Integer> fan(Invoice invoice) {
        List<CompletableFuture<Integer>> calls = new ArrayList<>();
        for (int left = between(WIDTH - 5, WIDTH + 5); left > 0; left--) {
            calls.add(start(left % 3 == 0 ? "prices" : "items", invoice));
        }
        return CompletableFuture.allOf(calls.toArray(new CompletableFuture<?>[0]))
                .thenApply(done -> calls.stream().mapToInt(CompletableFuture::join).sum());
    }

    int await(String path, Invoice invoice) throws InterruptedException, ExecutionException, TimeoutException {
        return pool.submit(() -> get(path, invoice)).get(99, TimeUnit.SECONDS);
    }

    /** Gives the status. */
    int settle(Invoice invoice) {
        try {
            if (invoice.shape.equals("/fan")) {
                fan(invoice).get();
            } else if (invoice.shape.equals("/loop")) {
                for (int left = between(1, 40); left > 0; left--) {
                    await("items", invoice);
                }
            } else {
                get("users", invoice);
                if (invoice.shape.equals("/wait")) {
                    Thread.sleep(between(50, 150));
                } else {
                    start("prices", invoice).join();
                }
                await("orders", invoice);
            }
            return 200;
        } catch (InterruptedException | ExecutionException | TimeoutException | CompletionException failure) {
            return 502;
        }
    }

    void nextPage(int left, Invoice invoice, CompletableFuture<Integer> done) {
        start("items", invoice).whenComplete((size, failure) -> {
            if (failure != null) {
                done.completeExceptionally(failure);
            } else if (left == 1) {
                done.complete(size);
            } else {
                nextPage(left - 1, invoice, done);
            }
        });
    }

    CompletableFuture<Integer> inStages(Invoice invoice) {
        CompletableFuture<Integer> done = new CompletableFuture<>();
        switch (invoice.shape) {
            case "/fan":
                return fan(invoice);
            case "/loop":
                nextPage(between(1, 40), invoice, done);
                return done;
            case "/wait":
                start("users", invoice).thenAccept(user -> timers.schedule(() -> done.complete(user), between(50, 150), TimeUnit.MILLISECONDS));
                return done.thenCompose(user -> start("orders", invoice));
            default:
                return start("users", invoice).thenCompose(user -> start("prices", invoice).thenCombine(start("orders", invoice), Integer::sum));
        }
    }
}
