// Search: Fastify, which only its sidecar can reach.

import Fastify from "fastify";

import { call, connectRedis } from "../shared/clients.js";
import { StatusError, staged } from "../shared/staging.js";

const read = await connectRedis();
const app = Fastify();

/** @param {unknown} error */
function skipIfGone(error) {
  if (!(error instanceof StatusError && error.status === 404)) throw error;
}

app.get("/healthz", async () => "ok");
app.get("/search/:term", (request) =>
  staged(request.raw, async (mark) => {
    const { term } = /** @type {{ term: string }} */ (request.params);
    /** @type {string[]} */
    const hits = await read(`index:${term}`, mark());
    return Promise.all(hits.map((hit) => call(`http://catalog:8080/products/${hit}`, mark()).catch(skipIfGone)));
  }),
);
await app.listen({ host: "127.0.0.1", port: 3000 });
