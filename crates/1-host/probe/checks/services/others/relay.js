// `fastify` with axios, or `koa` with undici.
const crypto = require("crypto"), http = require("http"), { setTimeout: sleep } = require("timers/promises");
const axios = require("axios"), undici = require("undici");

const CALLEE = "http://198.18.0.3:9000", isKoa = process.argv[2] == "koa";
const makeClient = (limit) =>
  isKoa
    ? new undici.Pool(CALLEE, { connections: limit, keepAliveTimeout: 60000 })
    : axios.create({ baseURL: CALLEE, timeout: 90000, httpAgent: new http.Agent({ keepAlive: true, maxSockets: limit, maxFreeSockets: 20000 }) });
const [wide, narrow] = [makeClient(), makeClient(50)];

async function get(request, path, client = wide) {
  for (const end = performance.now() + Math.random() * 0.2; performance.now() < end; );
  const headers = { "x-mark": "mk" + crypto.randomBytes(8).toString("hex") };
  console.log("call", request, headers["x-mark"]);
  if (isKoa) await (await client.request({ method: "GET", path, headers })).body.text();
  else await client.get(path, { headers });
}

async function serve(shape, request) {
  if (shape == "fan") await Promise.all([...Array(20)].map(() => get(request, "/items")));
  if (shape == "loop") for (let left = Math.random() * 40; left > 0; left--) await get(request, "/items");
  if (shape == "chain" || shape == "pool")
    for (const path of ["/users", "/orders", "/prices"]) await get(request, path, shape == "pool" ? narrow : wide);
  if (shape == "wait") await get(request, "/users"), await sleep(50 + Math.random() * 100), await get(request, "/orders");
  return "ok";
}

const address = { port: 8000, host: "0.0.0.0", backlog: 4096 };
if (isKoa) {
  const app = new (require("koa"))().use(async (it) => (it.body = await serve(it.path.slice(1), it.get("x-mark"))));
  app.listen(address).keepAliveTimeout = 60000;
} else {
  require("fastify")().get("/:shape", (it) => serve(it.params.shape, it.headers["x-mark"])).listen(address);
}
