import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLContext;

/** Serves only clients with a certificate. Nothing can read inside Java's TLS, so its calls are named by their other end. */
public class Rates {
  public static void main(String[] arguments) throws Exception {
    var server = HttpsServer.create(new InetSocketAddress(8443), 128);
    server.setHttpsConfigurator(new HttpsConfigurator(SSLContext.getDefault()) {
      @Override
      public void configure(HttpsParameters parameters) {
        var tls = getSSLContext().getDefaultSSLParameters();
        tls.setNeedClientAuth(true);
        parameters.setSSLParameters(tls);
      }
    });
    server.createContext("/", exchange -> {
      var body = "{\"carrier\":\"CANARY7\"}".getBytes();
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
      exchange.close();
    });
    server.setExecutor(Executors.newFixedThreadPool(8));
    server.start();
  }
}
