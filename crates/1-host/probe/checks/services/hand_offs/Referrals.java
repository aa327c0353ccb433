import io.netty.bootstrap.Bootstrap;
import io.netty.channel.*;
import io.netty.channel.pool.*;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.*;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.*;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The steps of Visits with Netty's own client and promises, and no future of the JDK's. */
class Referrals {
    static final AttributeKey<Promise<Integer>> REPLY = AttributeKey.valueOf("reply");
    final ChannelPool lines;

    Referrals(EventLoopGroup loops) {
        var dialler = new Bootstrap().group(loops).channel(NioSocketChannel.class).remoteAddress("198.18.0.3", 9000);
        lines = new FixedChannelPool(dialler, new AbstractChannelPoolHandler() {
            public void channelCreated(Channel line) {
                line.pipeline().addLast(new HttpClientCodec(), new HttpObjectAggregator(1 << 16), new Replies());
            }
        }, 2000);
    }

    class Replies extends SimpleChannelInboundHandler<FullHttpResponse> {
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
            var reply = context.channel().attr(REPLY).getAndSet(null);
            lines.release(context.channel());
            reply.setSuccess(response.status().code());
        }
    }

    Future<Integer> get(String path, String patient, EventLoop loop) {
        var call = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/" + path);
        call.headers().set("Host", "callee").set("X-Mark", Others.mark(patient));
        Promise<Integer> reply = loop.newPromise();
        lines.acquire().addListener((FutureListener<Channel>) acquired -> {
            acquired.getNow().attr(REPLY).set(reply);
            acquired.getNow().writeAndFlush(call).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        });
        return reply;
    }

    Future<?> take(String step, String patient, EventLoop loop) {
        if (step.equals("nap")) {
            return loop.schedule(() -> step, Others.napNanos(), TimeUnit.NANOSECONDS);
        }
        if (!step.equals("fan")) {
            return get(step, patient, loop);
        }
        var calls = new PromiseCombiner(loop);
        for (int index = 0; index < Visits.WIDTH; index++) {
            calls.add(get("items", patient, loop));
        }
        Promise<Void> all = loop.newPromise();
        calls.finish(all);
        return all;
    }

    void refer(List<String> steps, String patient, ChannelHandlerContext client) {
        if (steps.isEmpty()) {
            Clinic.respond(client, null);
            return;
        }
        take(steps.get(0), patient, client.channel().eventLoop())
                .addListener(done -> refer(steps.subList(1, steps.size()), patient, client));
    }
}
