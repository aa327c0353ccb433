import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.*;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.channel.pool.*;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.*;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import javax.servlet.http.HttpServletRequest;
import javax.servlet.http.HttpServletResponse;
import org.apache.http.client.methods.RequestBuilder;
import org.apache.http.impl.client.BasicResponseHandler;
import org.apache.http.impl.client.HttpClients;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.handler.AbstractHandler;
import org.eclipse.jetty.util.thread.QueuedThreadPool;

/** `jetty`'s threads with Apache's client, or `netty`'s loops with a pool of connections that are spread over those. */
public class Others {
    static final String CALLEE = "http://198.18.0.3:9000/";

    static String mark(String request) {
        var random = ThreadLocalRandom.current();
        for (long end = System.nanoTime() + random.nextInt(200_000); System.nanoTime() < end; ) {}
        var mark = "mk%016x".formatted(random.nextLong());
        System.out.print("call " + request + " " + mark + "\n");
        return mark;
    }

    static List<String> steps(String shape) {
        return switch (shape) {
            case "/chain" -> List.of("users", "orders", "prices");
            case "/loop" -> Collections.nCopies(1 + ThreadLocalRandom.current().nextInt(40), "items");
            case "/wait" -> List.of("users", "nap", "orders");
            default -> List.of("fan");
        };
    }

    static long napNanos() {
        return ThreadLocalRandom.current().nextLong(50_000_000, 150_000_000);
    }

    static void runJetty() throws Exception {
        var client = HttpClients.custom().setMaxConnTotal(4000).setMaxConnPerRoute(4000).build();
        var server = new Server(new QueuedThreadPool(600));
        var connector = new ServerConnector(server);
        connector.setPort(8000);
        connector.setAcceptQueueSize(4096);
        server.addConnector(connector);
        server.setHandler(new AbstractHandler() {
            public void handle(String shape, Request base, HttpServletRequest request, HttpServletResponse response)
                    throws IOException {
                for (var step : steps(shape)) {
                    if (step.equals("nap")) {
                        LockSupport.parkNanos(napNanos());
                    } else {
                        var call = RequestBuilder.get(CALLEE + step).addHeader("X-Mark", mark(request.getHeader("X-Mark")));
                        client.execute(call.build(), new BasicResponseHandler());
                    }
                }
                response.getWriter().print("ok");
                base.setHandled(true);
            }
        });
        server.start();
    }

    static CompletableFuture<?> get(ChannelPool client, String path, String mark) {
        var done = new CompletableFuture<>();
        var call = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/" + path);
        call.headers().set("Host", "callee").set("X-Mark", mark);
        client.acquire().addListener(acquired -> {
            var line = (Channel) acquired.getNow();
            line.pipeline().addLast(new SimpleChannelInboundHandler<LastHttpContent>() {
                protected void channelRead0(ChannelHandlerContext context, LastHttpContent end) {
                    line.pipeline().remove(this);
                    client.release(line);
                    done.complete(path);
                }
            });
            line.writeAndFlush(call);
        });
        return done;
    }

    static CompletableFuture<?> take(ChannelPool client, String step, String request) {
        return switch (step) {
            case "nap" -> new CompletableFuture<>().completeOnTimeout(step, napNanos(), TimeUnit.NANOSECONDS);
            case "fan" -> CompletableFuture.allOf(
                    Stream.generate(() -> take(client, "items", request)).limit(20).toArray(CompletableFuture[]::new));
            default -> get(client, step, mark(request));
        };
    }

    static void runNetty() {
        var loops = new NioEventLoopGroup();
        var dialler = new Bootstrap().group(loops).channel(NioSocketChannel.class).remoteAddress("198.18.0.3", 9000);
        var client = new SimpleChannelPool(dialler, new AbstractChannelPoolHandler() {
            public void channelCreated(Channel line) {
                line.pipeline().addLast(new HttpClientCodec());
            }
        });
        class Handler extends SimpleChannelInboundHandler<HttpRequest> {
            protected void channelRead0(ChannelHandlerContext line, HttpRequest request) {
                var mark = request.headers().get("X-Mark");
                CompletableFuture<?> done = CompletableFuture.completedFuture(null);
                for (var step : steps(request.uri())) {
                    done = done.thenCompose(last -> take(client, step, mark));
                }
                done.whenComplete((last, failure) -> {
                    var status = failure == null ? HttpResponseStatus.OK : HttpResponseStatus.BAD_GATEWAY;
                    var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status);
                    HttpUtil.setContentLength(response, 0);
                    line.writeAndFlush(response);
                });
            }
        }
        var server = new ServerBootstrap().group(loops).channel(NioServerSocketChannel.class);
        server.childHandler(new ChannelInitializer<Channel>() {
            protected void initChannel(Channel line) {
                line.pipeline().addLast(new HttpServerCodec(), new Handler());
            }
        }).bind(8000);
    }

    public static void main(String[] arguments) throws Exception {
        if (arguments[0].equals("jetty")) {
            runJetty();
        } else {
            runNetty();
        }
    }
}
