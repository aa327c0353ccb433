// A server, or a client that makes the requests of each line of its input at once. See peer.py.
const fs = require("fs"), http2 = require("http2"), https = require("https"), readline = require("readline");
const grpc = require("@grpc/grpc-js");

const [mode, server] = process.argv.slice(2), secret = process.env.SECRET, large = secret.repeat(10000);
const authorization = `Bearer ${secret}`, trusting = { rejectUnauthorized: false };
const newAgent = () => new https.Agent({ keepAlive: true, maxFreeSockets: 500, ...trusting });
const parts = (path) => (path.endsWith("/upload") ? ["POST", path, large] : ["GET", `${path}?token=${secret}`]);

const fetch = (agent, url, padding = "x") =>
  new Promise((done) => {
    const [method, target, body] = parts(url), headers = { authorization, "x-padding": padding };
    https.request(target, { agent, method, headers }, (reply) => reply.resume().on("end", done)).end(body);
  });

function serve() {
  const keys = { cert: fs.readFileSync("server.crt"), key: fs.readFileSync("server.key"), allowHTTP1: true };
  const backend = newAgent();
  http2.createSecureServer(keys, (request, response) => {
    request.resume().on("end", async () => {
      const path = request.url.split("?")[0];
      if (path == "/report") await fetch(backend, `${process.env.BACKEND}/stock`, request.headers["x-padding"]);
      response.statusCode = path == "/broken" ? 503 : 200;
      response.end(path == "/export" ? large : secret);
    });
  }).listen(server, "0.0.0.0");
}

const clients = {
  http1: [newAgent, (agent, path) => fetch(agent, `https://${server}${path}`)],
  http2: [
    () => http2.connect(`https://${server}`, trusting),
    (session, path) =>
      new Promise((done) => {
        const [method, target, body] = parts(path);
        const stream = session.request({ ":method": method, ":path": target, authorization });
        stream.resume().on("end", done);
        if (body) stream.end(body);
      }),
  ],
  grpc: [
    () => new grpc.Client(server, grpc.credentials.createSsl(fs.readFileSync("server.crt")), { "grpc.use_local_subchannel_pool": 1 }),
    (channel, path) => new Promise((done) => channel.makeUnaryRequest(path, Buffer.from, String, `\n${String.fromCharCode(secret.length)}${secret}`, done)),
  ],
};

async function ask([connect, request]) {
  let client;
  for await (const line of readline.createInterface({ input: process.stdin })) {
    await Promise.all(line.split(" ").map((path) => (path == "connect" ? (client = connect()) : request(client, path))));
    console.log("done");
  }
}

mode == "serve" ? serve() : ask(clients[mode]);
