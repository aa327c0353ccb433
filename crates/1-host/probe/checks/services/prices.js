// A gRPC server that answers every call with an empty message, after about this many milliseconds.
const server = require("http2").createServer({ maxSessionMemory: 1000 });
server.on("stream", (stream) => {
  const answer = () => {
    if (stream.closed || stream.destroyed) return;
    stream.respond({ "content-type": "application/grpc" }, { waitForTrailers: true });
    stream.on("wantTrailers", () => stream.sendTrailers({ "grpc-status": 0 })).end(Buffer.alloc(5));
  };
  stream.resume().on("end", () => setTimeout(answer, process.argv[2] * (0.5 + Math.random())));
});
server.listen(50051, "0.0.0.0");
