// The shop's busy service. It calls Redis, PostgreSQL, the catalog over gRPC, stock through a proxy, and payments over TLS.

import { readFileSync } from "node:fs";
import http from "node:http";
import https from "node:https";
import { json } from "node:stream/consumers";
import { promisify } from "node:util";

import grpc from "@grpc/grpc-js";
import { loadSync } from "@grpc/proto-loader";
import pg from "pg";
import { createClient } from "redis";

const [protoFile, certificateFile] = process.argv.slice(2);

const cache = await createClient({ url: "redis://cache:6379" }).connect();
const database = new pg.Pool({ host: "database", user: "shop", database: "postgres", max: 20 });
const definition = /** @type {grpc.ServiceDefinition} */ (loadSync(protoFile)["shop.Catalog"]);
const catalog = new (grpc.makeClientConstructor(definition, "Catalog"))("catalog:50051", grpc.credentials.createInsecure());
const getProduct = promisify(catalog.GetProduct.bind(catalog));
const search = promisify(catalog.Search.bind(catalog));
const stock = { client: http, host: "proxy", port: 8080, agent: new http.Agent({ keepAlive: true }) };
const payments = {
  client: https,
  host: "payments",
  port: 8443,
  agent: new https.Agent({ keepAlive: true, ca: readFileSync(certificateFile) }),
};

/** @typedef {() => string} NextVisit Gives each outgoing call its own mark, for the accuracy check alone. */

/**
 * @param {typeof stock | typeof payments} service
 * @param {string} path
 * @param {string} visit
 * @param {object} [body]
 * @returns {Promise<unknown>}
 */
function call({ client, ...where }, path, visit, body) {
  return new Promise((resolve, reject) => {
    const request = client.request({ ...where, path, method: body ? "POST" : "GET", headers: { "x-visit": visit } });
    request.on("error", reject).end(body && JSON.stringify(body));
    request.on("response", (response) => {
      const failure = new Error(`${path} answered ${response.statusCode}`);
      json(response).then((answer) => (response.statusCode === 200 ? resolve(answer) : reject(failure)), reject);
    });
  });
}

/** @type {Record<string, (id: number, visit: NextVisit) => Promise<unknown>>} */
const pages = {
  async products(id, visit) {
    const [cached] = await cache.mGet([`product:${id}`, visit()]);
    const product = cached ? JSON.parse(cached) : await getProduct({ id, visit: visit() });
    if (!cached) {
      await cache.set(`product:${id}`, JSON.stringify({ ...product, visit: visit() }), { EX: 5 });
    }
    return { product, stock: await call(stock, `/stock/${id}`, visit()) };
  },

  async search(id, visit) {
    /** @type {{ products: { id: number }[] }} */
    const { products } = await search({ id, visit: visit() });
    return Promise.all(products.map((product) => call(stock, `/stock/${product.id}`, visit())));
  },

  async orders(id, visit) {
    const { rows } = await database.query("SELECT product, $2::text FROM lines WHERE cart = $1", [id, visit()]);
    const products = [];
    for (const { product } of rows) {
      products.push(await getProduct({ id: product, visit: visit() }));
    }
    return products;
  },

  async checkout(id, visit) {
    const { rows } = await database.query("SELECT count(*), $2::text FROM lines WHERE cart = $1", [id, visit()]);
    const receipt = await call(payments, "/charges", visit(), { cart: id, cents: 499 * rows[0].count });
    await database.query("INSERT INTO orders VALUES ($1, $2)", [id, visit()]);
    return receipt;
  },
};

const server = http.createServer(async (request, response) => {
  const [, page, id] = (request.url ?? "").split("/");
  let calls = 0;
  const visit = () => `${request.headers["x-visit"]}.${++calls}`;
  if (!Object.hasOwn(pages, page)) {
    response.writeHead(404).end();
    return;
  }
  try {
    response.end(JSON.stringify(await pages[page](Number(id), visit)));
  } catch (error) {
    response.writeHead(502).end(JSON.stringify({ error: String(error) }));
  }
});
server.keepAliveTimeout = 120_000;
server.listen({ port: 8080, backlog: 4096 });
