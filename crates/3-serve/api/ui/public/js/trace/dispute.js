// A call that may belong to another request, shown under that request.

import { callsOf } from "./calls.js";

/** @typedef {import("./calls.js").Call} Call */
/** @typedef {import("schema").TraceView} Trace */

/**
 * Adds the call to `calls`, below its runner-up parent and at its own time.
 * @param {Call[]} calls Those of `holder`.
 * @param {Trace} holder The trace of the runner-up.
 * @param {Trace} home The trace that the call was linked to.
 * @param {string | undefined} callId
 * @param {string | undefined} parentId
 * @returns {Call | undefined}
 */
export function addDisputed(calls, holder, home, callId, parentId) {
  const linked = callsOf(home.spans).calls.find(({ first }) => first.id === callId);
  const parent = calls.find(({ last }) => last.id === parentId);
  const chance = linked?.first.runners_up?.find((other) => other.parent === parentId)?.confidence;
  if (!linked || !parent || chance === undefined) return undefined;
  const shiftNs = Number(BigInt(home.start_ns) - BigInt(holder.start_ns));
  const moved = (/** @type {import("./calls.js").Span} */ span) => ({
    ...span,
    offset_ns: span.offset_ns + shiftNs,
    critical: [],
  });
  const [first, last] = [moved(linked.first), moved(linked.last)];
  const sides = { first, last, client: first, server: linked.server && last };
  const call = { ...sides, parent, depth: parent.depth + 1, descendants: 0, folded: false, dispute: { home, chance } };
  const from = calls.indexOf(parent) + 1;
  const below = calls.slice(from, from + parent.descendants);
  const next = below.findIndex((other) => other.parent === parent && other.first.offset_ns > first.offset_ns);
  calls.splice(from + (next < 0 ? below.length : next), 0, call);
  for (let above = /** @type {Call | undefined} */ (parent); above; above = above.parent) above.descendants++;
  return call;
}
