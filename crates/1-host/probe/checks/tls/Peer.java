// A server, or a client that makes the requests of each line of its input at once. See peer.py. No probe reads its TLS.
import com.sun.net.httpserver.*;
import java.io.*;
import java.net.*;
import java.net.http.*;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.*;
import java.util.concurrent.*;
import javax.net.ssl.SSLContext;

public class Peer {
    static final String SECRET = System.getenv("SECRET"), LARGE = SECRET.repeat(10000);

    static void serve(int port) throws Exception {
        var server = HttpsServer.create(new InetSocketAddress(port), 500);
        server.setHttpsConfigurator(new HttpsConfigurator(SSLContext.getDefault()));
        server.setExecutor(Executors.newCachedThreadPool());
        server.createContext("/", exchange -> {
            exchange.getRequestBody().readAllBytes();
            var path = exchange.getRequestURI().getPath();
            var body = (path.equals("/export") ? LARGE : SECRET).getBytes();
            exchange.sendResponseHeaders(path.equals("/broken") ? 503 : 200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
    }

    static void ask(String server) throws Exception {
        var clients = new ArrayDeque<HttpClient>();
        for (var lines = new Scanner(System.in); lines.hasNextLine(); System.out.println("done")) {
            var replies = new ArrayList<CompletableFuture<?>>();
            for (var path : lines.nextLine().split(" ")) {
                if (path.equals("connect")) {
                    clients.push(HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build());
                    continue;
                }
                var request = HttpRequest.newBuilder(URI.create("https://" + server + path + "?token=" + SECRET));
                if (path.equals("/upload")) request.POST(BodyPublishers.ofString(LARGE));
                replies.add(clients.peek().sendAsync(request.build(), HttpResponse.BodyHandlers.discarding()));
            }
            replies.forEach(CompletableFuture::join);
        }
    }

    public static void main(String[] words) throws Exception {
        if (words[0].equals("serve")) serve(Integer.parseInt(words[1]));
        else ask(words[1]);
    }
}
