// Each call has a new random mark. Only the log says whose it is.
const crypto = require("crypto"), http = require("http");
const express = require("express"), grpc = require("@grpc/grpc-js"), Redis = require("ioredis"), pg = require("pg");

const wide = new http.Agent({ keepAlive: true, maxFreeSockets: 20000 });
const narrow = new http.Agent({ keepAlive: true, maxSockets: 50 });
const cache = new Redis({ host: "callee", lazyConnect: true });
const database = new pg.Pool({ host: "198.18.0.3", user: "shop", database: "postgres", max: 20 });
const channel = new grpc.Client("198.18.0.3:50051", grpc.credentials.createInsecure());
const nap = () => new Promise((wake) => setTimeout(wake, 50 + Math.random() * 100));

function mark(request) {
  for (const end = performance.now() + Math.random() * 0.2; performance.now() < end; );
  const mark = "mk" + crypto.randomBytes(8).toString("hex");
  console.log("call", request, mark);
  return mark;
}

async function get(request, path, agent = wide) {
  const url = `http://198.18.0.3:9000/${path}`, headers = { "X-Mark": mark(request) };
  if (process.argv[2] == "fetch") return (await fetch(url, { headers })).text();
  return new Promise((done, fail) => http.get(url, { agent, headers }, (reply) => reply.resume().on("end", done)).on("error", fail));
}

const price = (request) =>
  new Promise((done, fail) =>
    channel.makeUnaryRequest("/shop.Prices/Get", Buffer.from, String, mark(request), (error) => (error ? fail(error) : done())));

const shapes = {
  none: () => {},
  one: (request) => get(request, "orders"),
  async chain(request, agent) {
    for (const path of ["users", "orders", "prices"]) await get(request, path, agent);
  },
  pool: (request) => shapes.chain(request, narrow),
  async loop(request) {
    for (let count = Math.random() * 40; count > 0; count--) await get(request, "items");
  },
  fan: (request) => Promise.all(Array.from({ length: 20 }, () => get(request, "items"))),
  wait: (request) => get(request, "users").then(nap).then(() => get(request, "orders")),
  waits: (request) => shapes.wait(request).then(nap).then(() => get(request, "prices")),
  async cache(request) {
    for (const path of ["users", "orders"]) await cache.get(mark(request)), await get(request, path);
  },
  async database(request) {
    for (const path of ["users", "orders"]) await database.query(`SELECT '${mark(request)}'`), await get(request, path);
  },
  channel: (request) => price(request).then(() => price(request)),
};

const app = express();
app.get("/:shape", async (request, response) => {
  await shapes[request.params.shape](request.headers["x-mark"]);
  response.send("ok");
});
app.listen(8000, "0.0.0.0", 4096).keepAliveTimeout = 60000;
