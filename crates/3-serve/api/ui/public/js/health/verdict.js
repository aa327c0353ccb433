// Whether tracing can be trusted just now, in one sentence.

import { counted, duration } from "../format.js";
import { verdict } from "../widgets/blocks.js";

/** @typedef {import("schema").Status} Status */
/** @typedef {import("schema").InstanceHealth} Instance */
/** @typedef {import("schema").Clock} Clock */

const LAG_MS_MAX = 10_000;
/** A gap in capture is a trouble for this long after its end. */
const GAP_RECENT_NS = 15 * 60e9;
/** For this long after an agent has stopped, answers say that they may be partial. */
const MISSED_MS = { from: 15_000, until: 10 * 60_000 };

/** A host whose agent and services have been silent for this long has gone, and is no trouble. */
const GONE_AFTER_NS = 3600e9;

const hasLatelyStopped = (/** @type {import("schema").AgentStatus} */ { state, retired, lag_ms }) =>
  state === "stopped" && !retired && lag_ms > MISSED_MS.from && lag_ms < MISSED_MS.until + GAP_RECENT_NS / 1e6;

/** @param {import("schema").AgentStatus} agent @param {number} nowNs */
const hasGone = ({ state, heard_ns, served_ns }, nowNs) =>
  state === "silent" && nowNs - (served_ns ?? heard_ns) >= GONE_AFTER_NS;

/** @param {Status} status @param {Instance[]} instances @param {Clock[]} clocks @param {boolean} isPartial */
export function healthVerdict(status, instances, clocks, isPartial) {
  const troubles = troublesOf(status, instances, clocks);
  const stopped = status.agents.filter(({ state }) => state === "stopped").length;
  const retired = status.agents.filter(({ retired }) => retired).length;
  const gone = status.agents.filter((agent) => hasGone(agent, status.now_ns)).length;
  const besides =
    (gone > 0 ? ` ${counted(gone, "host")} gone for over an hour.` : "") +
    (stopped > retired ? ` ${counted(stopped - retired, "agent")} stopped cleanly.` : "") +
    (retired > 0 ? ` ${counted(retired, "host")} retired.` : "");
  const listed = troubles.length > 0 ? `${troubles.join("; ")}.` : "";
  const attention = /** @type {const} */ ({ tone: "warn", label: "Needs attention" });
  if (status.agents.length === 0) return verdict(attention, "No agent has reported yet", listed);
  if (status.agents.every(({ state }) => state === "stopped" || state === "silent")) {
    const heardNs = status.agents.reduce((newest, { heard_ns }) => Math.max(newest, heard_ns), 0);
    const quietNs = Math.max(1e9, Math.round((status.now_ns - heardNs) / 1e9) * 1e9);
    return verdict(attention, `Nothing has arrived for ${duration(quietNs)}`, listed + besides);
  }
  if (troubles.length > 0) return verdict(attention, "Tracing needs attention", listed + besides);
  if (isPartial) {
    const unsure = /** @type {const} */ ({ tone: "muted", label: "As far as can be seen", isSure: false });
    return verdict(unsure, "Part of the cluster did not answer", `The rest shows no trouble.${besides}`);
  }
  return verdict(
    { tone: "good", label: "All clear" },
    "Tracing is healthy",
    `Every captured span is accounted for, and every node and ${stopped + gone > 0 ? "running " : ""}agent is reporting.${besides}`,
  );
}

/** @param {Status} status @param {Instance[]} instances @param {Clock[]} clocks */
function troublesOf({ nodes, agents, unaccounted_hosts = [], storage, ledger, lag_ms, now_ns }, instances, clocks) {
  const interrupted = agents.filter(({ gaps }) => gaps.some(({ until_ns }) => now_ns - until_ns < GAP_RECENT_NS));
  const unverified = ledger.dropped_by_reason.unverified_repeats ?? 0;
  /** @type {[number, string, string][]} */
  const tallies = [
    [nodes.filter(({ state }) => state === "down" || state === "benched").length, "node", "not working"],
    [unaccounted_hosts.length, "host", "whose counts are out of reach"],
    [storage.blobs_unreachable, "file", "out of reach"],
    [storage.blobs_short_of_copies, "file", "short of copies"],
    [ledger.dropped - unverified + ledger.refused, "span", "dropped or refused so far"],
    [ledger.unseen.kernel_dropped_packets ?? 0, "packet", "dropped by a kernel so far"],
    [ledger.unseen.evicted_connections ?? 0, "connection", "evicted so far"],
    [unverified + (ledger.unseen.unverified_repeats ?? 0), "span", "perhaps lost as repeats so far"],
    [ledger.unseen.possible_copies ?? 0, "span", "perhaps counted twice so far"],
    [ledger.unseen.spool_write_errors ?? 0, "write", "to a spool failed so far"],
    [interrupted.length, "agent", "with a recent gap in capture"],
    [agents.filter(hasLatelyStopped).length, "host", "not captured since its agent stopped"],
    [Math.abs(unaccounted(ledger)), "span", "unaccounted for"],
    [agents.filter((agent) => agent.state === "silent" && !hasGone(agent, now_ns)).length, "agent", "silent"],
    [agents.filter(({ state }) => state === "late").length, "agent", "late"],
    [instances.filter(({ below_floor }) => below_floor).length, "instance", "perhaps with under 90% of links right"],
    [clocks.filter(({ far_off }) => far_off).length, "clock", "far off"],
  ];
  const troubles = tallies
    .filter(([found]) => found > 0)
    .map(([found, noun, state]) => `${counted(found, noun)} ${state}`);
  if (storage.store_fault) troubles.unshift("Storage is failing");
  return lag_ms > LAG_MS_MAX ? [...troubles, `linking ${duration(lag_ms * 1e6)} behind`] : troubles;
}

/** @param {import("schema").Ledger} ledger */
export function unaccounted({ captured, in_flight, dropped, refused, in_traces, pending, expired }) {
  return captured - in_flight - dropped - refused - in_traces - pending - expired;
}
