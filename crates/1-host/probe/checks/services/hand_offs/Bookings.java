import com.sun.net.httpserver.HttpServer;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.*;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.*;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import javax.servlet.http.HttpServlet;
import javax.servlet.http.HttpServletRequest;
import javax.servlet.http.HttpServletResponse;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.servlet.ServletContextHandler;
import org.eclipse.jetty.servlet.ServletHolder;
import org.eclipse.jetty.util.thread.QueuedThreadPool;

/** Bookings SERVER STYLE CLIENT: `jdk`, `servlet` or `netty`, with one of the styles and clients in Trips. */
public class Bookings {
    static void runJdk(Trips trips) throws IOException {
        System.setProperty("sun.net.httpserver.maxIdleConnections", "4000");
        System.setProperty("sun.net.httpserver.nodelay", "true");
        var server = HttpServer.create(new InetSocketAddress(8000), 4096);
        Executor handlers = switch (trips.style) {
            case "virtual" -> Executors.newVirtualThreadPerTaskExecutor();
            case "stages" -> Executors.newFixedThreadPool(4);
            default -> Executors.newCachedThreadPool();
        };
        server.setExecutor(handlers);
        server.createContext("/", exchange -> {
            var booking = new Trips.Booking(exchange.getRequestURI().getPath(), exchange.getRequestHeaders().getFirst("X-Mark"));
            trips.book(booking).handle((last, failure) -> {
                try (exchange) {
                    exchange.sendResponseHeaders(failure == null ? 200 : 502, -1);
                } catch (IOException gone) {
                    gone.printStackTrace();
                }
                return null;
            });
        });
        server.start();
    }

    static void runServlet(Trips trips) throws Exception {
        var server = new Server(new QueuedThreadPool(trips.style.equals("stages") ? 16 : 600));
        var connector = new ServerConnector(server);
        connector.setPort(8000);
        connector.setAcceptQueueSize(4096);
        server.addConnector(connector);
        var servlet = new ServletHolder(new HttpServlet() {
            protected void doGet(HttpServletRequest request, HttpServletResponse response) {
                var booked = trips.book(new Trips.Booking(request.getRequestURI(), request.getHeader("X-Mark")));
                if (booked.isDone()) {
                    booked.join();
                    return;
                }
                var suspended = request.startAsync();
                suspended.setTimeout(0);
                booked.exceptionally(failure -> {
                    response.setStatus(502);
                    return null;
                }).thenRun(suspended::complete);
            }
        });
        servlet.setAsyncSupported(true);
        var context = new ServletContextHandler();
        context.addServlet(servlet, "/*");
        server.setHandler(context);
        server.start();
    }

    static class Front extends SimpleChannelInboundHandler<FullHttpRequest> {
        final Trips trips;

        Front(Trips trips) {
            this.trips = trips;
        }

        protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
            var line = context.channel();
            trips.book(new Trips.Booking(request.uri(), request.headers().get("X-Mark"))).whenCompleteAsync((last, failure) -> {
                var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(failure == null ? 200 : 502));
                HttpUtil.setContentLength(response, 0);
                line.writeAndFlush(response);
            }, line.eventLoop());
        }
    }

    static void runNetty(Trips trips) {
        new ServerBootstrap().group(new NioEventLoopGroup(1), new NioEventLoopGroup(2)).channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<Channel>() {
                    protected void initChannel(Channel line) {
                        line.pipeline().addLast(new HttpServerCodec(), new HttpObjectAggregator(1 << 16), new Front(trips));
                    }
                }).bind(8000);
    }

    public static void main(String[] arguments) throws Exception {
        System.setProperty("http.maxConnections", "4000");
        Churn.startIfAsked();
        var trips = new Trips(arguments[1], arguments[2]);
        switch (arguments[0]) {
            case "jdk" -> runJdk(trips);
            case "servlet" -> runServlet(trips);
            default -> runNetty(trips);
        }
    }
}
