import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.*;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.*;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.concurrent.*;
import javax.servlet.AsyncContext;
import javax.servlet.http.HttpServlet;
import javax.servlet.http.HttpServletRequest;
import javax.servlet.http.HttpServletResponse;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.servlet.ServletHandler;
import org.eclipse.jetty.servlet.ServletHolder;
import org.eclipse.jetty.util.thread.QueuedThreadPool;

/**
 * Billing SERVER STYLE, in Java 8. The server is `jetty` or `netty`.
 *
 * <p>Jetty's thread `waits` for a pool, or either server has `submitted` the request to a pool of handlers that do.
 * With `stages` no thread waits, and with `channels` the calls are also made by Netty's client.
 */
public class Billing {
    static final ExecutorService HANDLERS = Executors.newFixedThreadPool(500);
    static final EventLoopGroup LOOPS = new NioEventLoopGroup(2);
    static String style;
    static Invoices invoices;

    interface Responder {
        void respond(int status);
    }

    static void begin(Invoices.Invoice invoice, Responder responder) {
        if (style.equals("submitted")) {
            HANDLERS.submit(() -> responder.respond(invoices.settle(invoice)));
        } else {
            invoices.inStages(invoice).thenApply(total -> 200).exceptionally(failure -> 502).thenAccept(responder::respond);
        }
    }

    static void runJetty() throws Exception {
        Server server = new Server(new QueuedThreadPool(style.equals("waits") ? 600 : 20));
        ServerConnector connector = new ServerConnector(server);
        connector.setPort(8000);
        connector.setAcceptQueueSize(4096);
        server.addConnector(connector);
        ServletHolder servlet = new ServletHolder(new HttpServlet() {
            protected void doGet(HttpServletRequest request, HttpServletResponse response) {
                Invoices.Invoice invoice = new Invoices.Invoice(request.getRequestURI(), request.getHeader("X-Mark"));
                if (style.equals("waits")) {
                    response.setStatus(invoices.settle(invoice));
                    return;
                }
                AsyncContext suspended = request.startAsync();
                suspended.setTimeout(99_000);
                begin(invoice, status -> {
                    ((HttpServletResponse) suspended.getResponse()).setStatus(status);
                    suspended.complete();
                });
            }
        });
        servlet.setAsyncSupported(true);
        ServletHandler handler = new ServletHandler();
        handler.addServletWithMapping(servlet, "/*");
        server.setHandler(handler);
        server.start();
    }

    @ChannelHandler.Sharable
    static class Front extends SimpleChannelInboundHandler<FullHttpRequest> {
        protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
            begin(new Invoices.Invoice(request.uri(), request.headers().get("X-Mark")), status -> {
                FullHttpResponse response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status));
                HttpUtil.setContentLength(response, 0);
                context.writeAndFlush(response);
            });
        }
    }

    static void runNetty() {
        Front front = new Front();
        new ServerBootstrap().group(LOOPS).channel(NioServerSocketChannel.class).childHandler(new ChannelInitializer<Channel>() {
            protected void initChannel(Channel line) {
                line.pipeline().addLast(new IdleStateHandler(0, 0, 99), new HttpServerCodec(), new HttpObjectAggregator(1 << 16), front);
            }
        }).bind(8000);
    }

    /** A connection of Netty's client, with the future of its one call. */
    static class Line extends SimpleChannelInboundHandler<FullHttpResponse> {
        static final ConcurrentLinkedDeque<Line> IDLE = new ConcurrentLinkedDeque<>();
        volatile CompletableFuture<Integer> reply;
        Channel channel;

        static CompletableFuture<Line> take() {
            Line idle = IDLE.pollFirst(), line = idle != null ? idle : new Line();
            CompletableFuture<Line> ready = new CompletableFuture<>();
            if (idle != null) {
                ready.complete(line);
                return ready;
            }
            new Bootstrap().group(LOOPS).channel(NioSocketChannel.class).handler(new ChannelInitializer<Channel>() {
                protected void initChannel(Channel channel) {
                    line.channel = channel;
                    channel.pipeline().addLast(new IdleStateHandler(99, 0, 0), new HttpClientCodec(), new HttpObjectAggregator(1 << 16), line);
                }
            }).connect("198.18.0.3", 9000).addListener(connected -> ready.complete(line));
            return ready;
        }

        CompletableFuture<Integer> send(String path, String mark) {
            CompletableFuture<Integer> own = reply = new CompletableFuture<>();
            FullHttpRequest call = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/" + path);
            call.headers().add("Host", "callee").add("X-Mark", mark);
            channel.writeAndFlush(call);
            return own;
        }

        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
            CompletableFuture<Integer> own = reply;
            IDLE.addFirst(this);
            own.complete(response.content().readableBytes());
        }
    }

    public static void main(String[] arguments) throws Exception {
        style = arguments[1];
        invoices = new Invoices(style.equals("channels"));
        if (arguments[0].equals("jetty")) {
            runJetty();
        } else {
            runNetty();
        }
    }
}
