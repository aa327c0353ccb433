//! The way from a call to whoever waits for it, through Java's libraries.

use crate::abi::kind;
use crate::runtimes::objects::{Entry, end, step};

/// A class of these ends a walk unless it is listed, since pools and maps lead to other requests.
/// Of any other class or lambda, all references are followed.
pub(super) const LIBRARIES: [&str; 8] =
    ["java/", "javax/", "jdk/", "sun/", "com/sun/", "io/netty/", "org/apache/", "org/eclipse/"];

/// Of a `ForkJoinTask`'s status.
const DONE: u32 = 1 << 31;

/// A subclass has the entry of its nearest ancestor.
#[rustfmt::skip]
pub(super) const CLASSES: &[(&str, Entry)] = &[
    ("java/lang/VirtualThread", end(kind::VIRTUAL_THREAD, "tid")),
    ("java/lang/Thread", end(kind::THREAD, "tid eetop")),
    ("sun/nio/ch/SocketChannelImpl", end(kind::SOCKET, "fdVal")),

    // Waiters are stacked, so `next` comes first: the earliest is the likeliest to have begun the work.
    // A function comes last, since only the last stage's is likely to hold the request.
    ("java/util/concurrent/FutureTask", step("waiters callable").task("state")),
    ("java/util/concurrent/Executors$RunnableAdapter", step("task")),
    ("java/util/concurrent/FutureTask$WaitNode", step("next thread")),
    ("java/util/concurrent/CompletableFuture", step("stack").task("result")),
    ("java/util/concurrent/CompletableFuture$Completion", step("next thread dep base fn")),
    // Other tasks of a `ForkJoinPool` only wrap something that has the waiters.
    ("java/util/concurrent/ForkJoinTask$AdaptedCallable", step("aux callable").task_without("status", DONE)),
    ("java/util/concurrent/ForkJoinTask$AdaptedInterruptibleCallable", step("aux callable").task_without("status", DONE)),
    ("java/util/concurrent/ForkJoinTask$AdaptedRunnable", step("aux runnable").task_without("status", DONE)),
    ("java/util/concurrent/ForkJoinTask$AdaptedRunnableAction", step("aux runnable").task_without("status", DONE)),
    ("java/util/concurrent/ForkJoinTask$AdaptedInterruptibleRunnable", step("aux runnable").task_without("status", DONE)),
    ("java/util/concurrent/RecursiveAction", step("aux").task_without("status", DONE)),
    ("java/util/concurrent/RecursiveTask", step("aux").task_without("status", DONE)),
    ("java/util/concurrent/ForkJoinTask$Aux", step("next thread")),
    ("java/util/concurrent/atomic/AtomicReference", step("value")),
    ("java/util/concurrent/atomic/AtomicReferenceArray", step("array")),

    // The JDK's server.
    ("sun/net/httpserver/HttpExchangeImpl", step("impl")),
    ("sun/net/httpserver/HttpsExchangeImpl", step("impl")),
    ("sun/net/httpserver/ExchangeImpl", step("connection")),
    ("sun/net/httpserver/HttpConnection", step("chan")),

    // The JDK's client.
    ("jdk/internal/net/http/SocketTube", step("writeSubscriber readPublisher").channel("channel")),
    ("jdk/internal/net/http/SocketTube$InternalReadPublisher", step("this$0 subscription").channel("this$0")),
    ("jdk/internal/net/http/SocketTube$InternalReadPublisher$InternalReadSubscription", step("this$1").channel("this$1")),
    ("jdk/internal/net/http/SocketTube$InternalWriteSubscriber", step("subscription this$0").channel("this$0")),
    ("jdk/internal/net/http/SocketTube$InternalWriteSubscriber$WriteSubscription", step("upstreamSubscription")),
    ("jdk/internal/net/http/Http1Exchange$Http1Publisher$Http1WriteSubscription", step("this$1")),
    ("jdk/internal/net/http/Http1Exchange$Http1Publisher", step("this$0")),
    ("jdk/internal/net/http/Http1Exchange", step("exchange response bodySentCF headersSentCF")),
    ("jdk/internal/net/http/Exchange", step("multi")),
    ("jdk/internal/net/http/MultiExchange", step("").made_for_call()),
    ("jdk/internal/net/http/Http1Response", step("headersReader")),
    ("jdk/internal/net/http/Http1Response$HeadersReader", step("cf")),
    // With TLS, the way to the exchange leads through the side that decrypts.
    ("jdk/internal/net/http/SocketTube$InternalReadPublisher$ReadSubscription", step("subscriber")),
    ("jdk/internal/net/http/common/FlowTube$AbstractTubeSubscriber$TubeSubscriberWrapper", step("delegate")),
    ("jdk/internal/net/http/common/SSLFlowDelegate$Reader", step("this$0")),
    ("jdk/internal/net/http/common/SSLFlowDelegate", step("writer")),
    ("jdk/internal/net/http/common/SSLFlowDelegate$Writer", step("upstreamSubscription")),
    ("jdk/internal/net/http/common/SSLTube$SSLSubscriptionWrapper", step("delegate")),

    ("io/netty/channel/nio/AbstractNioChannel", step("ch attributes pipeline").channel("ch")),
    ("io/netty/channel/AbstractChannel$AbstractUnsafe", step("this$0").channel("this$0")),
    ("io/netty/channel/DefaultChannelPipeline", step("channel head").channel("channel")),
    ("io/netty/channel/AbstractChannelHandlerContext", step("pipeline handler next")),
    ("io/netty/util/DefaultAttributeMap$DefaultAttribute", step("value next")),
    ("io/netty/channel/DefaultChannelPromise", step("listener listeners")),
    ("io/netty/util/concurrent/DefaultPromise", step("listener listeners").made_for_call()),
    ("io/netty/util/concurrent/PromiseCombiner$1", step("this$0")),
    ("io/netty/util/concurrent/PromiseCombiner", step("aggregatePromise")),
    ("io/netty/util/concurrent/PromiseNotifier", step("promises")),
    ("io/netty/util/concurrent/DefaultFutureListeners", step("listeners")),

    // Tomcat's asynchronous servlets.
    ("org/apache/catalina/core/AsyncContextImpl", step("request")),
    ("org/apache/catalina/connector/RequestFacade", step("request")),
    ("org/apache/catalina/connector/ResponseFacade", step("response")),
    ("org/apache/catalina/connector/Response", step("request")),
    ("org/apache/catalina/connector/Request", step("coyoteRequest")),
    ("org/apache/coyote/Request", step("hook")),
    ("org/apache/coyote/AbstractProcessor", step("socketWrapper")),
    ("org/apache/tomcat/util/net/SocketWrapperBase", step("socket")),
    ("org/apache/tomcat/util/net/NioChannel", step("sc")),

    // Jetty's.
    ("org/eclipse/jetty/server/AsyncContextState", step("_state")),
    ("org/eclipse/jetty/server/HttpChannelState", step("_channel")),
    ("org/eclipse/jetty/server/Request", step("_channel")),
    ("org/eclipse/jetty/server/Response", step("_channel")),
    ("org/eclipse/jetty/server/HttpChannel", step("_endPoint")),
    ("org/eclipse/jetty/io/SocketChannelEndPoint", step("_channel")),
];
