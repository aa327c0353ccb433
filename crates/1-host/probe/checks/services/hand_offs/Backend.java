import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import okhttp3.ConnectionPool;
import okhttp3.OkHttpClient;
import org.apache.http.client.methods.RequestBuilder;
import org.apache.http.impl.client.BasicResponseHandler;
import org.apache.http.impl.client.HttpClients;

/** A client of the callee: the `jdk`'s, `okhttp` or `apache`. Only the log says whose request a call is for. */
interface Backend {
    String send(String url, String mark) throws IOException, InterruptedException;

    default String get(String path, String request) {
        try {
            return send(Others.CALLEE + path, Others.mark(request));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        } catch (InterruptedException failure) {
            throw new IllegalStateException(failure);
        }
    }

    default CompletableFuture<String> start(String path, String request, Executor pool) {
        return CompletableFuture.supplyAsync(() -> get(path, request), pool);
    }

    class Jdk implements Backend {
        final HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

        static HttpRequest call(String url, String mark) {
            return HttpRequest.newBuilder(URI.create(url)).header("X-Mark", mark).build();
        }

        public String send(String url, String mark) throws IOException, InterruptedException {
            return client.send(call(url, mark), BodyHandlers.ofString()).body();
        }

        public CompletableFuture<String> start(String path, String request, Executor unused) {
            return client.sendAsync(call(Others.CALLEE + path, Others.mark(request)), BodyHandlers.ofString())
                    .thenApply(reply -> reply.body());
        }
    }

    static Backend named(String name) {
        if (name.equals("okhttp")) {
            var client = new OkHttpClient.Builder().connectionPool(new ConnectionPool(4000, 5, TimeUnit.MINUTES))
                    .connectTimeout(99, TimeUnit.SECONDS).readTimeout(99, TimeUnit.SECONDS).build();
            return (url, mark) -> {
                try (var reply = client.newCall(new okhttp3.Request.Builder().url(url).header("X-Mark", mark).build()).execute()) {
                    return reply.body().string();
                }
            };
        }
        if (name.equals("apache")) {
            // The pool has no limit. On Java 21 a virtual thread that waits for a connection keeps its carrier, and the
            // threads that would return one then have none to run on.
            var client = HttpClients.custom().setMaxConnTotal(Integer.MAX_VALUE).setMaxConnPerRoute(Integer.MAX_VALUE).build();
            return (url, mark) -> client.execute(RequestBuilder.get(url).addHeader("X-Mark", mark).build(), new BasicResponseHandler());
        }
        return new Jdk();
    }
}
