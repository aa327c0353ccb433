// What the scoreboard adds to a Node.js service: the log of who called whom, and faults on demand.

import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

export const TIMEOUT_MS = 1000 * Number(process.env.TIMEOUT_S);

export class StatusError extends Error {
  /** @param {number} status */
  constructor(status) {
    super(`status ${status}`);
    this.status = status;
  }
}

/** @typedef {() => string} NewMark */

/** @type {{ share?: number, route: string, after: boolean, status: number, delay_ms: number, burn_ms: number }} */
let fault;
const readOrders = () => (fault = JSON.parse(readFileSync(String(process.env.ORDERS), "utf8")));
readOrders();
setInterval(readOrders, 200);

/**
 * @param {string} route
 * @param {boolean} after
 */
async function strike(route, after) {
  if (Math.random() >= (fault.share ?? 0) || fault.after !== after || !route.includes(fault.route)) return;
  const until = performance.now() + fault.burn_ms;
  while (performance.now() < until);
  if (fault.status) throw new StatusError(fault.status);
  const normal = Math.sqrt(-2 * Math.log(1 - Math.random())) * Math.cos(2 * Math.PI * Math.random());
  if (fault.delay_ms) await sleep(fault.delay_ms * Math.exp(0.5 * normal));
}

/**
 * Runs a handler, which gives each of its calls a new mark.
 * @param {import("node:http").IncomingMessage} request
 * @param {(newMark: NewMark) => Promise<unknown>} handle
 */
export async function staged(request, handle) {
  await strike(request.url ?? "", false);
  const answer = await handle(() => {
    const mark = `mk${randomUUID().replaceAll("-", "")}`;
    process.stdout.write(`call ${request.headers["x-mark"]} ${mark}\n`);
    return mark;
  });
  await strike(request.url ?? "", true);
  return answer;
}

/**
 * A call whose connection is refused never sends its mark, so the log gives its port.
 * @param {import("node:http").ClientRequest} request
 * @param {string} mark
 */
export function logRefusal(request, mark) {
  request.once("socket", (socket) => {
    const watch = () => {
      const client = `${socket.localAddress}:${socket.localPort}`;
      const log = () => process.stdout.write(`refused ${client} ${Date.now() + 1}000000 ${mark}\n`);
      socket.once("error", log).once("connect", () => socket.off("error", log));
    };
    if (socket.connecting) socket.once("lookup", () => process.nextTick(watch));
  });
}
