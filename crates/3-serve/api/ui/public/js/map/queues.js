// Queues on the map: each is a box between its producers and its consumers.

import { linkTo, linkWith } from "../address.js";
import { h } from "../dom.js";
import { percent, quantile, rate } from "../format.js";
import { card, line, toned } from "../widgets/blocks.js";
import { table } from "../widgets/table.js";
import { failedShare, failureTone } from "../widgets/traffic.js";

/** @typedef {import("schema").ServiceMap} ServiceMap */
/** @typedef {import("schema").MapQueue} Queue */

/** No service's name has a space. */
const PREFIX = "queue ";

/** @param {string} name */
export const isQueue = (name) => name.startsWith(PREFIX);

/** For drawing, with a service for each queue and edges through it. @param {ServiceMap} map @returns {ServiceMap} */
export function withQueues(map) {
  const boxes = map.queues.map(({ name, sent, consumers }) => {
    const traffic = sent ?? consumers[0].traffic;
    return {
      name: PREFIX + name,
      traffic,
      called: traffic,
      seen: /** @type {const} */ ("reported"),
      first_failures: 0,
    };
  });
  const edges = map.queues.flatMap(({ name, producers, consumers }) => [
    ...producers.map(({ service, traffic }) => ({ caller: service, callee: PREFIX + name, traffic })),
    ...consumers.map(({ service, traffic }) => ({ caller: PREFIX + name, callee: service, traffic })),
  ]);
  return { ...map, services: [...map.services, ...boxes], edges: [...map.edges, ...edges] };
}

/** @param {import("schema").QueueEnd[]} ends @param {string} method */
function endsCell(ends, method) {
  const row = (/** @type {import("schema").QueueEnd} */ { service, traffic }) =>
    line(
      h("a", { href: linkTo("search", { service, method }) }, service),
      rate(traffic.per_second),
      traffic.failed > 0 && toned(failureTone(failedShare({ traffic })), `${percent(failedShare({ traffic }))} failed`),
      toned("muted", `99th percentile ${quantile(traffic.p99_ns)}`),
    );
  return ends.length > 0 ? h("div", {}, ends.map(row)) : toned("muted", "none observed");
}

/** All of them, or those of one service or box. @param {ServiceMap} map @param {string | undefined} focus */
export function queuesCard({ queues }, focus) {
  const rows = queues.filter(
    ({ name, producers, consumers }) =>
      !focus || focus === PREFIX + name || [...producers, ...consumers].some(({ service }) => service === focus),
  );
  const columns = [
    {
      title: "Queue",
      sortBy: (/** @type {Queue} */ { name }) => name,
      cell: (/** @type {Queue} */ { name }) => h("a", { href: linkWith({ service: PREFIX + name }) }, name),
    },
    { title: "Sent by", cell: (/** @type {Queue} */ it) => endsCell(it.producers, `send ${it.name}`) },
    { title: "Processed by", cell: (/** @type {Queue} */ it) => endsCell(it.consumers, `process ${it.name}`) },
  ];
  return rows.length > 0 && card("Queues", null, table("Queues", rows, columns, 20));
}
