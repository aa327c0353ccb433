// What held a service's instances back.

import { count, percent } from "../format.js";
import { card } from "../widgets/blocks.js";
import { figure, table } from "../widgets/table.js";

/** @typedef {import("schema").InstanceStrain} Row */

const TITLES = {
  cpu_wait: "CPU wait",
  throttled: "Throttled",
  memory_pressure: "Memory pressure",
  io_pressure: "I/O pressure",
  retransmitted: "Retransmitted",
  killed_for_memory: "Killed for memory",
};

/** @param {Row[]} rows */
export function strainCard(rows) {
  if (rows.length === 0) return false;
  const name = (/** @type {Row} */ { instance, host }) => `${instance} on ${host}`;
  const share = (/** @type {[string, string]} */ [word, title]) =>
    figure(
      title,
      (/** @type {Row} */ { shares }) => shares[word] ?? 0,
      (amount) => (amount > 0 ? percent(amount) : ""),
    );
  return card(
    "Strain",
    "the share of each instance's sampled requests that met it",
    table("Strain", rows, [
      { title: "Instance", sortBy: name, cell: name },
      ...Object.entries(TITLES).map(share),
      figure("Starts", ({ starts }) => starts, count),
      figure("Sampled", ({ sampled }) => sampled, count),
    ]),
  );
}
