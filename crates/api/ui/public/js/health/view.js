// The cluster's account of itself.

import { linkTo } from "../address.js";
import { ApiError, get } from "../api.js";
import { h } from "../dom.js";
import { bytes, count, counted, duration, words } from "../format.js";
import { card, empty, notice, stack, tiles, toned, verdict } from "../widgets/blocks.js";
import { filterForm, textField } from "../widgets/fields.js";
import { plansView } from "./plans.js";
import { agentsTable, instancesTable, nodesTable } from "./tables.js";

/** @typedef {import("schema").Status} Status */

const LAG_MS_MAX = 10_000;

/** @param {import("../address.js").Address} address */
export async function healthView({ query }) {
  if (query.host) return plansView(query.host, query.instance);
  const [status, instances, clocks] = await Promise.allSettled([get("status"), get("instances"), get("clocks")]);
  if (status.status === "rejected") {
    if (!(status.reason instanceof ApiError && status.reason.status === 404)) throw status.reason;
    const advice = "These traces come from a file. Health shows a running cluster's ledger, agents and matchers.";
    return card(
      null,
      null,
      empty("There is no cluster here", advice, h("a", { href: linkTo("") }, "Go to the overview")),
    );
  }
  const unanswered = [instances, clocks].find((answer) => answer.status === "rejected");
  return report(status.value, valueOr(instances), valueOr(clocks), query, unanswered?.reason.message);
}

/** @template T @param {PromiseSettledResult<T[]>} answer */
const valueOr = (answer) => (answer.status === "fulfilled" ? answer.value : []);

/**
 * @param {Status} status
 * @param {import("schema").InstanceHealth[]} instances
 * @param {import("schema").Clock[]} clocks
 * @param {import("../address.js").Address["query"]} query
 * @param {string | undefined} unanswered
 */
function report(status, instances, clocks, query, unanswered) {
  const troubles = troublesOf(status, instances, clocks);
  const working = status.nodes.filter(({ state }) => state === "working").length;
  const prompt = status.agents.filter(({ state }) => state === "prompt").length;
  const named = (/** @type {string[]} */ ...names) => names.some((name) => name.includes(query.find ?? ""));
  const agents = status.agents.filter(({ host }) => named(host));
  return stack(
    troubles.length
      ? verdict("warn", "Tracing needs attention", `${troubles.join("; ")}.`)
      : verdict(
          "good",
          "Tracing is healthy",
          "Every captured span is accounted for, and every node and agent is reporting.",
        ),
    unanswered && notice("warn", "Instances or clocks are missing:", unanswered),
    tiles([
      { label: "Nodes working", value: `${working} of ${status.nodes.length}` },
      { label: "Agents prompt", value: `${count(prompt)} of ${count(status.agents.length)}` },
      { label: "Linking behind by", value: duration(status.lag_ms * 1e6) },
      {
        label: "Stored, one copy",
        value: bytes(status.storage.bytes),
        note: `${bytes(status.storage.trace_bytes)} of it final traces`,
      },
      {
        label: "Files short of copies",
        value: count(status.storage.blobs_short_of_copies),
        note: `of ${count(status.storage.blobs)}`,
      },
    ]),
    h(
      "div",
      { class: "columns" },
      card("Ledger", "in spans", ledger(status.ledger)),
      card("Nodes", null, nodesTable(status.nodes)),
    ),
    filterForm("Find", textField("Host, service or instance", "find", query, "part of a name")),
    card(
      "Instances",
      "the least accurate first; open one to see what was learned",
      instancesTable(instances.filter((it) => named(it.host, it.service, it.instance))),
    ),
    card("Agents", "the furthest behind first", agentsTable(agents, clocks, status.now_ns)),
  );
}

/** @param {Status} status @param {import("schema").InstanceHealth[]} instances @param {import("schema").Clock[]} clocks */
function troublesOf({ nodes, agents, storage, ledger, lag_ms }, instances, clocks) {
  /** @type {[number, string, string][]} */
  const tallies = [
    [nodes.filter(({ state }) => state === "down" || state === "benched").length, "node", "not working"],
    [storage.blobs_unreachable, "file", "out of reach"],
    [storage.blobs_short_of_copies, "file", "short of copies"],
    [ledger.dropped + ledger.refused, "span", "dropped or refused so far"],
    [Math.abs(unaccounted(ledger)), "span", "unaccounted for"],
    [agents.filter(({ state }) => state === "silent").length, "agent", "silent"],
    [agents.filter(({ state }) => state === "late").length, "agent", "late"],
    [
      instances.filter(({ below_floor }) => below_floor).length,
      "instance",
      "expected to have under 90% of links right",
    ],
    [clocks.filter(({ far_off }) => far_off).length, "clock", "far off"],
  ];
  const troubles = tallies
    .filter(([found]) => found > 0)
    .map(([found, noun, state]) => `${counted(found, noun)} ${state}`);
  return lag_ms > LAG_MS_MAX ? [...troubles, `linking ${duration(lag_ms * 1e6)} behind`] : troubles;
}

/** @param {import("schema").Ledger} ledger */
function unaccounted({ captured, in_flight, dropped, refused, in_traces, pending, expired }) {
  return captured - in_flight - dropped - refused - in_traces - pending - expired;
}

/** @param {import("schema").Ledger} totals */
function ledger(totals) {
  /** @param {number} depth @param {string} name @param {number} value @param {boolean} isLoss */
  const row = (depth, name, value, isLoss = false) =>
    h(
      "tr",
      {},
      h("td", { style: { paddingLeft: `${8 + 20 * depth}px` } }, name),
      h("td", { class: "number" }, toned(isLoss && value !== 0 ? "bad" : "", count(value))),
    );
  /** @param {number} depth @param {Record<string, number>} counts */
  const reasons = (depth, counts) =>
    Object.entries(counts).map(([reason, value]) => row(depth, words(reason), value, true));
  const rows = [
    row(0, "Captured", totals.captured),
    row(1, "Stored", totals.stored),
    row(2, "In final traces", totals.in_traces),
    row(2, "Pending", totals.pending),
    row(2, "Expired", totals.expired),
    row(1, "In flight", totals.in_flight),
    row(1, "Dropped by agents", totals.dropped, true),
    reasons(2, totals.dropped_by_reason),
    row(1, "Refused", totals.refused, true),
    reasons(2, totals.refused_by_reason),
    row(1, "Unaccounted for", unaccounted(totals), true),
    reasons(0, totals.unseen),
  ];
  return h("table", { "aria-label": "Ledger" }, h("tbody", {}, rows));
}
