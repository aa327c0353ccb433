// The HTTP and Redis clients of the Node.js services. Both keep their connections and give up after a while.

import http from "node:http";
import { json } from "node:stream/consumers";

import { createClient } from "redis";

import { logRefusal, StatusError, TIMEOUT_MS } from "./staging.js";

const agent = new http.Agent({ keepAlive: true, maxFreeSockets: 1024 });

/**
 * @param {string} url
 * @param {string} mark
 * @returns {Promise<any>}
 */
export function call(url, mark, method = "GET") {
  return new Promise((resolve, reject) => {
    const request = http.request(url, { method, agent, timeout: TIMEOUT_MS, headers: { "x-mark": mark } });
    logRefusal(request, mark);
    request.on("timeout", () => request.destroy(new StatusError(504)));
    request.on("error", reject).end();
    request.on("response", (response) => {
      if (response.statusCode === 200) return json(response).then(resolve, reject);
      response.resume();
      reject(new StatusError(response.statusCode === 404 ? 404 : 502));
    });
  });
}

/** Gives a reader that pipelines all its commands on one connection. */
export async function connectRedis() {
  const client = createClient({ url: "redis://redis:6379", disableOfflineQueue: true });
  await client.on("error", () => {}).connect();
  /** @type {(key: string, mark: string) => Promise<any>} */
  return (key, mark) =>
    new Promise((resolve, reject) => {
      const timer = setTimeout(() => reject(new StatusError(504)), TIMEOUT_MS);
      client
        .mGet([key, mark])
        .then(([value]) => resolve(JSON.parse(value ?? "null")), reject)
        .finally(() => clearTimeout(timer));
    });
}
