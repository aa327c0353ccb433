import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** A slow warehouse, which answers after a lognormal delay. */
public class Stock {
    public static void main(String[] arguments) throws IOException {
        double delaySeconds = Double.parseDouble(arguments[0]);
        var timer = Executors.newScheduledThreadPool(2);
        var server = HttpServer.create(new InetSocketAddress(8080), 4096);
        server.createContext("/", exchange -> {
            double seconds = delaySeconds * Math.exp(0.5 * ThreadLocalRandom.current().nextGaussian());
            timer.schedule(() -> answer(exchange), (long) (seconds * 1e6), TimeUnit.MICROSECONDS);
        });
        server.start();
    }

    static Void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            byte[] body = ("{\"left\":" + ThreadLocalRandom.current().nextInt(500) + "}").getBytes();
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
        }
        return null;
    }
}
