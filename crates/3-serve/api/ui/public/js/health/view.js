// The cluster's account of itself.

import { linkTo } from "../address.js";
import { ApiError, get } from "../api.js";
import { h } from "../dom.js";
import { bytes, count, duration, words } from "../format.js";
import { card, empty, notice, stack, tiles, toned } from "../widgets/blocks.js";
import { filterForm, textField } from "../widgets/fields.js";
import { didYouMean, nearNames } from "../widgets/suggestions.js";
import { plansView } from "./plans.js";
import { rolloutCards } from "./rollout.js";
import { agentsTable, instancesTable, nodesTable } from "./tables.js";
import { healthVerdict, unaccounted } from "./verdict.js";

/** @typedef {import("schema").Status} Status */

const HOSTS_NAMED = 20;

/** @param {import("../address.js").Address} address */
export async function healthView({ query }) {
  if (query.host) return plansView(query.host, query.instance);
  const [status, instances, clocks, rollout] = await Promise.allSettled([
    get("status", { partial: true }),
    get("instances"),
    get("clocks"),
    get("agents", { host: query.find }),
  ]);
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
  const page = report(status.value, valueOr(instances), valueOr(clocks), query, unanswered?.reason.message);
  // A refresh keeps the block that holds the form as it is, so these cannot share a wrapper with the rest.
  page.append(
    ...(rollout.status === "fulfilled"
      ? rolloutCards(rollout.value).filter((it) => it !== false)
      : [card("Versions and rules", null, toned("muted", `Not known just now: ${rollout.reason.message}`))]),
  );
  return page;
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
  const working = status.nodes.filter(({ state }) => state === "working").length;
  const prompt = status.agents.filter(({ state }) => state === "prompt").length;
  const unreached = status.unaccounted_hosts ?? [];
  const sought = (query.find ?? "").toLowerCase();
  const isSought = (/** @type {string} */ name) => name.toLowerCase().includes(sought);
  const namesOf = (/** @type {import("schema").InstanceHealth} */ it) => [it.service, it.instance, it.host];
  const found = instances.filter((instance) => namesOf(instance).some(isSought));
  const itsHosts = new Set(found.map(({ host }) => host));
  const agents = status.agents.filter(({ host }) => isSought(host) || itsHosts.has(host));
  const names = [...instances.flatMap(namesOf), ...status.agents.map(({ host }) => host)];
  const near = found.length + agents.length > 0 ? [] : nearNames(sought, names);
  return stack(
    Boolean(query.label) && notice("muted", "The whole cluster:", `health is not narrowed to ${query.label}.`),
    healthVerdict(status, instances, clocks, unanswered !== undefined),
    unreached.length > 0 &&
      notice(
        "warn",
        "Out of reach:",
        `the counts of ${unreached.slice(0, HOSTS_NAMED).join(", ")}${unreached.length > HOSTS_NAMED ? " and others" : ""}.`,
      ),
    unanswered && notice("warn", "Instances or clocks are missing:", unanswered),
    tiles([
      { label: "Nodes working", value: `${working} of ${status.nodes.length}` },
      {
        label: "Agents prompt",
        value: `${count(prompt)} of ${count(status.agents.length + unreached.length)}`,
        note: unreached.length > 0 && `${count(unreached.length)} unknown`,
      },
      lagTile(status),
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
    didYouMean(near.map((find) => [find, { find }])),
    card(
      "Instances",
      "the least accurate first; open one to see what was learned",
      unanswered && instances.length === 0 ? toned("muted", "Not known just now.") : instancesTable(found),
    ),
    card("Agents", "the furthest behind first", agentsTable(agents, clocks, status.now_ns)),
  );
}

/** Linking is measured against what the agents have sent, so it keeps up with those that send nothing. @param {Status} status */
function lagTile({ lag_ms, agents }) {
  const running = agents.filter(({ state, retired }) => state !== "stopped" && !retired);
  const isHeard = running.length === 0 || running.some(({ state }) => state === "prompt");
  if (isHeard) return { label: "Linking behind by", value: duration(lag_ms * 1e6) };
  const lagMs = running.reduce((least, agent) => Math.min(least, agent.lag_ms), Number.POSITIVE_INFINITY);
  return { label: "Traces behind by", value: duration(Math.max(lagMs, lag_ms) * 1e6), note: "no agent is prompt" };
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
