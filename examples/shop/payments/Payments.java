import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.security.KeyStore;
import java.util.concurrent.Executors;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;

/** Takes charges over TLS, a thread to each, and reserves the goods. */
public class Payments {
    public static void main(String[] arguments) throws Exception {
        char[] password = "example".toCharArray();
        var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(KeyStore.getInstance(new File(arguments[0]), password), password);
        var tls = SSLContext.getInstance("TLS");
        tls.init(keys.getKeyManagers(), null, null);

        var server = HttpsServer.create(new InetSocketAddress(8443), 4096);
        server.setHttpsConfigurator(new HttpsConfigurator(tls));
        server.setExecutor(Executors.newCachedThreadPool());
        server.createContext("/charges", Payments::charge);
        server.start();
    }

    static void charge(HttpExchange exchange) throws IOException {
        try (exchange) {
            String visit = exchange.getRequestHeaders().getFirst("X-Visit");
            // The accuracy check cannot read this hop on the wire, so it reads this access log.
            System.out.println(exchange.getRemoteAddress().getPort() + " " + visit);
            int cart = Math.floorMod(new String(exchange.getRequestBody().readAllBytes()).hashCode(), 10000);

            var reservation = URI.create("http://stock:8080/reservations/" + cart).toURL().openConnection();
            reservation.setRequestProperty("X-Visit", visit + ".1");
            try (var answer = reservation.getInputStream()) {
                byte[] body = answer.readAllBytes();
                exchange.sendResponseHeaders(200, body.length);
                exchange.getResponseBody().write(body);
            }
        }
    }
}
