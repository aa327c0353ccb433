// The shop's pages: Express, in one process or in cluster mode.

import cluster from "node:cluster";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

import grpc from "@grpc/grpc-js";
import { loadSync } from "@grpc/proto-loader";
import express from "express";

import { call, connectRedis } from "../shared/clients.js";
import { StatusError, TIMEOUT_MS, staged } from "../shared/staging.js";

/** @typedef {import("../shared/staging.js").NewMark} NewMark */

function connectPricing() {
  const proto = loadSync(fileURLToPath(new URL("../pricing/pricing.proto", import.meta.url)));
  const Client = grpc.makeClientConstructor(/** @type {grpc.ServiceDefinition} */ (proto["shop.Pricing"]), "Pricing");
  const client = new Client("pricing:50051", grpc.credentials.createInsecure());
  /** @type {(method: string, key: string, mark: string) => Promise<{ cents: number }>} */
  return (method, key, mark) =>
    promisify(client[method].bind(client))({ key, mark }, { deadline: Date.now() + TIMEOUT_MS });
}

async function serve() {
  const read = await connectRedis();
  const pricing = connectPricing();
  const app = express();

  /**
   * Every page reads its session first.
   * @param {(id: string, mark: NewMark, user: string) => Promise<unknown>} render
   * @returns {express.RequestHandler}
   */
  const page = (render) => async (request, response) => {
    try {
      const body = await staged(request, async (mark) => {
        const { user } = await read(`session:${request.headers.cookie?.split("=")[1]}`, mark());
        return render(String(request.params.id), mark, user);
      });
      response.json(body);
    } catch (error) {
      response.status(error instanceof StatusError ? error.status : 500).json({ error: "sorry" });
    }
  };

  /** @type {Record<string, Parameters<typeof page>[0]>} */
  const pages = {
    "/home": (_, mark) => Promise.all([call("http://catalog:8080/featured", mark()), read("banner", mark())]),

    async "/products/:id"(id, mark) {
      const [product, flags] = await Promise.all([
        call(`http://catalog:8080/products/${id}`, mark()),
        read("flags", mark()),
      ]);
      const [price, stock] = await Promise.all([
        pricing("GetPrice", id, mark()),
        call(`http://lb:8080/stock/${product.sku}`, mark()),
      ]);
      return { product, flags, price, stock };
    },

    async "/categories/:id"(id, mark) {
      /** @type {{ skus: string[] }} */
      const { skus } = await call(`http://catalog:8080/categories/${id}`, mark());
      return Promise.all(skus.map((sku) => call(`http://lb:8080/stock/${sku}`, mark())));
    },

    "/orders/:id": (id, mark) => call(`http://orders:8080/orders/${id}`, mark()),

    async "/cart"(_, mark, user) {
      const prices = [];
      for (const product of await read(`cart:${user}`, mark())) {
        prices.push(await pricing("GetPrice", product, mark()));
      }
      // The cart is shown without a discount, whatever the reason that there is none.
      return { prices, discount: await pricing("GetDiscount", user, mark()).catch(() => null) };
    },
  };
  for (const [route, render] of Object.entries(pages)) app.get(route, page(render));

  app.post(
    "/checkout/:id",
    page(async (id, mark) => {
      await read("flags", mark());
      return call(`http://checkout:8080/checkouts/${id}`, mark(), "POST");
    }),
  );
  // A long poll, and a stream of events that ends only when the customer leaves.
  app.get("/updates", page(() => sleep(2000 + 6000 * Math.random(), [])));
  app.get("/events", (_, response) => {
    response.type("text/event-stream").flushHeaders();
    const ticks = setInterval(() => response.write("data: tick\n\n"), 700);
    response.on("close", () => clearInterval(ticks));
  });
  app.get("/healthz", (_, response) => void response.send("ok"));

  // Longer than nginx keeps an idle connection.
  app.listen(8080, "0.0.0.0", 4096).keepAliveTimeout = 75_000;
}

const workers = Number(process.env.WEB_WORKERS);
if (workers && cluster.isPrimary) {
  for (let count = 0; count < workers; count++) cluster.fork();
  cluster.on("exit", () => cluster.fork());
} else {
  await serve();
}
