// What each agent runs and costs, and how far the cluster's rules have come.

import { h } from "../dom.js";
import { bytes, count, counted } from "../format.js";
import { card, chip, line, toned } from "../widgets/blocks.js";
import { figure, table } from "../widgets/table.js";

/** @typedef {import("schema").Agent} Agent */

/** @type {Record<import("schema").RulesState, import("../widgets/blocks.js").Tone>} */
const TONES = { current: "good", behind: "warn", refused: "bad", unknown: "muted" };

/** @param {string} title @param {(agent: Agent) => string} text */
const words = (title, text) => ({ title, sortBy: text, cell: text });

/** @param {string} title @param {(agent: Agent) => number} amount @param {(amount: number) => string} format */
const cost = (title, amount, format) =>
  figure(title, amount, (value, { rules_state }) => (rules_state === "unknown" ? "" : format(value)));

/** @param {string} title @param {import("schema").AgentCount[]} counts */
function summary(title, counts) {
  const parts = counts.map(({ value, agents }) => `${value} (${count(agents)})`);
  return parts.length > 0 && h("p", {}, h("strong", {}, `${title}: `), parts.join(", "));
}

/** @param {Agent[]} agents */
function agentsTable(agents) {
  return table("Versions and rules", agents, [
    words("Host", ({ host }) => host),
    words("Version", ({ version }) => version),
    words("Kernel", ({ kernel }) => kernel),
    words("Probes", ({ probes }) => probes),
    cost(
      "CPU",
      ({ cpu_percent }) => cpu_percent,
      (percent) => `${percent.toFixed(1)}%`,
    ),
    cost("Memory", ({ memory_bytes }) => memory_bytes, bytes),
    {
      title: "Rules",
      sortBy: ({ rules_state }) => rules_state,
      cell: ({ rules_state, rules, refusal, is_restricted }) =>
        line(
          chip(TONES[rules_state], rules_state),
          rules.join(", "),
          rules_state === "refused" && refusal,
          is_restricted && toned("muted", "restricted by its own file"),
        ),
    },
  ]);
}

/** @param {import("schema").Agents} answer */
export function rolloutCards({ count: all, current, versions, kernels, probes, agents, unnamed_routes }) {
  return [
    all > 0 &&
      card(
        "Versions and rules",
        `the cluster's present rules are on ${count(current)} of ${counted(all, "agent")}`,
        summary("Versions", versions),
        summary("Kernels", kernels),
        summary("Probes", probes),
        agentsTable(agents),
        all > agents.length && toned("muted", `and ${count(all - agents.length)} more; find one by its host's name`),
      ),
    unnamed_routes.length > 0 &&
      card(
        "Unnamed routes",
        "each hides a word, which a rule can reveal",
        table("Unnamed routes", unnamed_routes, [
          { title: "Route", sortBy: ({ route }) => route, cell: ({ route }) => route },
          figure(
            "Spans a second",
            ({ spans_per_second }) => spans_per_second,
            (rate) => rate.toFixed(1),
          ),
          figure("Hosts", ({ hosts }) => hosts, count),
          { title: "Busiest host", cell: ({ busiest_host }) => busiest_host },
        ]),
      ),
  ];
}
