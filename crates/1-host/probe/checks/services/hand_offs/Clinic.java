import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.*;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.*;
import io.netty.util.concurrent.DefaultEventExecutorGroup;
import java.nio.file.Files;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executors;
import org.apache.catalina.startup.Tomcat;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.handler.AbstractHandler;
import org.eclipse.jetty.server.handler.StatisticsHandler;
import org.eclipse.jetty.util.thread.QueuedThreadPool;

/** Clinic SERVER STYLE: `tomcat`, `jetty` or `netty`, with one of the styles in Visits, or Netty with `promises`. */
public class Clinic {
    static CompletionStage<?> visit(Visits visits, String shape, String patient) {
        try {
            return visits.visit(shape, patient);
        } catch (Exception failure) {
            return CompletableFuture.failedStage(failure);
        }
    }

    static void runTomcat(Visits visits) throws Exception {
        var tomcat = new Tomcat();
        tomcat.setBaseDir(Files.createTempDirectory("tomcat").toString());
        tomcat.setPort(8000);
        var connector = tomcat.getConnector();
        connector.setProperty("acceptCount", "4096");
        connector.setProperty("maxKeepAliveRequests", "-1");
        connector.setProperty("maxThreads", "600");
        if (visits instanceof Visits.Virtual) {
            connector.getProtocolHandler().setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        }
        var context = tomcat.addContext("", null);
        Tomcat.addServlet(context, "clinic", new jakarta.servlet.http.HttpServlet() {
            protected void service(jakarta.servlet.http.HttpServletRequest request, jakarta.servlet.http.HttpServletResponse response) {
                String shape = request.getRequestURI(), patient = request.getHeader("X-Mark");
                if (visits instanceof Visits.InTurn) {
                    visit(visits, shape, patient).toCompletableFuture().join();
                } else if (request.getAttribute("status") instanceof Integer status) {
                    response.setStatus(status);
                } else {
                    // As Spring MVC does, the result is dispatched to the servlet again.
                    var suspended = request.startAsync(request, response);
                    suspended.setTimeout(0);
                    visit(visits, shape, patient).whenComplete((last, failure) -> {
                        suspended.getRequest().setAttribute("status", failure == null ? 200 : 502);
                        suspended.dispatch();
                    });
                }
            }
        }).setAsyncSupported(true);
        context.addServletMappingDecoded("/", "clinic");
        tomcat.start();
        tomcat.getServer().await();
    }

    static void runJetty(Visits visits) throws Exception {
        var server = new Server(new QueuedThreadPool(visits instanceof Visits.InTurn ? 600 : 24));
        var connector = new ServerConnector(server);
        connector.setPort(8000);
        connector.setAcceptQueueSize(4096);
        server.addConnector(connector);
        var counted = new StatisticsHandler();
        counted.setHandler(new AbstractHandler() {
            public void handle(String shape, Request base, javax.servlet.http.HttpServletRequest request, javax.servlet.http.HttpServletResponse response) {
                base.setHandled(true);
                if (visits instanceof Visits.InTurn) {
                    visit(visits, shape, request.getHeader("X-Mark")).toCompletableFuture().join();
                    return;
                }
                var suspended = request.startAsync();
                suspended.setTimeout(0);
                visit(visits, shape, request.getHeader("X-Mark")).whenComplete((last, failure) -> suspended.start(() -> {
                    response.setStatus(failure == null ? 200 : 502);
                    suspended.complete();
                }));
            }
        });
        server.setHandler(counted);
        server.start();
    }

    static void respond(ChannelHandlerContext client, Throwable failure) {
        var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, failure == null ? HttpResponseStatus.OK : HttpResponseStatus.BAD_GATEWAY);
        response.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, 0);
        client.writeAndFlush(response);
    }

    /** Handlers that block have a group of threads of their own. */
    static void runNetty(String style) {
        var loops = new NioEventLoopGroup(3);
        var referrals = style.equals("promises") ? new Referrals(loops) : null;
        var visits = referrals == null ? Visits.named(style) : null;
        var group = visits instanceof Visits.InTurn ? new DefaultEventExecutorGroup(512) : null;
        new ServerBootstrap().group(loops).channel(NioServerSocketChannel.class).childHandler(new ChannelInitializer<>() {
            protected void initChannel(Channel line) {
                line.pipeline().addLast(new HttpServerCodec(), new HttpServerKeepAliveHandler()).addLast(group, new ChannelInboundHandlerAdapter() {
                    public void channelRead(ChannelHandlerContext client, Object message) {
                        if (!(message instanceof HttpRequest request)) {
                            return;
                        }
                        var patient = request.headers().get("X-Mark");
                        if (referrals != null) {
                            referrals.refer(Visits.steps(request.uri()), patient, client);
                        } else {
                            visit(visits, request.uri(), patient).whenComplete((last, failure) -> respond(client, failure));
                        }
                    }
                });
            }
        }).bind(8000);
    }

    public static void main(String[] arguments) throws Exception {
        switch (arguments[0]) {
            case "tomcat" -> runTomcat(Visits.named(arguments[1]));
            case "jetty" -> runJetty(Visits.named(arguments[1]));
            default -> runNetty(arguments[1]);
        }
    }
}
