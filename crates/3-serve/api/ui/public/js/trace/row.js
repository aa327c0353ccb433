// One call in the waterfall.

import { h, percentOf } from "../dom.js";
import { count, duration, percent, serviceColour, signedDuration } from "../format.js";
import { chip, swatch, toned } from "../widgets/blocks.js";
import { calleeOf, endOf, failureOf, hasFailed, isAnswered, isDetached, isUnsure } from "./calls.js";
import { exceptionChip } from "./sdk.js";

/** @typedef {import("./calls.js").Call} Call */
/** @typedef {{ fromNs: number, toNs: number }} Extent */

/** @param {Extent} extent @param {number} ns */
const shareOf = ({ fromNs, toNs }, ns) => Math.min(1, Math.max(0, (ns - fromNs) / (toNs - fromNs)));

/** @param {string} kind @param {Extent} extent @param {number} fromNs @param {number} toNs */
function bar(kind, extent, fromNs, toNs) {
  if (toNs < extent.fromNs || fromNs > extent.toNs) return null;
  const [left, right] = [shareOf(extent, fromNs), shareOf(extent, toNs)];
  return h("span", { class: `bar ${kind}`, style: { left: percentOf(left), width: percentOf(right - left) } });
}

/** @param {import("./calls.js").Span | undefined} span @param {Extent} extent @param {boolean} isAlone */
function spanBars(span, extent, isAlone) {
  if (!span) return [];
  const isEndless = span.duration_ns == null;
  const kind = [isAlone ? "server" : span.kind, span.link === "caused" && "detached", isEndless && "endless"];
  return [
    bar(kind.filter(Boolean).join(" "), extent, span.offset_ns, isEndless ? extent.toNs : endOf(span)),
    ...(span.critical ?? []).map(([fromNs, toNs]) => bar("critical", extent, fromNs, toNs)),
  ];
}

/** @param {Call} call @param {Extent} extent */
function timeline(call, extent) {
  const colour = hasFailed(call) ? "var(--series-0)" : serviceColour(calleeOf(call));
  const { queue, offset_ns } = call.first;
  const sentNs = call.parent?.first.offset_ns ?? offset_ns;
  const wait = queue && bar("queued", extent, sentNs, sentNs + queue.waited_ns);
  const bars = [...spanBars(call.client, extent, !call.server), ...spanBars(call.server, extent, true)];
  return h("div", { class: "timeline", style: { color: colour } }, bars, wait);
}

/** @param {Call} call @param {boolean} isFirstFailure */
function marks(call, isFirstFailure) {
  const { first, last, dispute } = call;
  const failed = first.error ? first : last;
  return [
    isFirstFailure && chip("bad", "first failure"),
    hasFailed(call) && !(isFirstFailure && isAnswered(failed)) && chip("bad", failureOf(failed)),
    exceptionChip(call.server?.sdk_spans),
    dispute && chip("warn", `disputed, ${percent(dispute.chance)}`),
    !dispute && isUnsure(call) && chip("warn", `${percent(first.confidence ?? first.queue?.confidence)} sure`),
    first.sdk_agrees && isUnsure(call) && chip("good", "confirmed by its SDK"),
    first.sdk_agrees === false && !dispute && chip("bad", "its SDK names another request"),
    first.queue && chip("muted", `queued ${duration(first.queue.waited_ns)}`),
    first.queue?.redelivered && chip("warn", "redelivered"),
    call.client?.exchange === "send" && !call.isConsumed && !dispute && chip("muted", "no consumer found"),
    isDetached(call) && chip("muted", "detached"),
    call.folded && chip("muted", `+${count(call.descendants)}`),
  ];
}

/** @param {Call} call */
export const rowId = ({ first, dispute }) => `${dispute ? "disputed" : "span"}-${first.id}`;

/**
 * @param {Call} call
 * @param {{ extent: Extent, indentPx: number, isSelected: boolean, isFirstFailure: boolean }} look
 */
export function callRow(call, { extent, indentPx, isSelected, isFirstFailure }) {
  const canFold = call.descendants > 0;
  const label = h(
    "div",
    { class: "label", style: { paddingLeft: `${indentPx}px` } },
    h("span", { class: "fold", "aria-hidden": true }, canFold && (call.folded ? "▸" : "▾")),
    swatch(call.server ? serviceColour(calleeOf(call)) : "var(--line)"),
    h(
      "span",
      { class: "name", title: `${calleeOf(call)} ${call.last.method}` },
      call.server ? h("strong", {}, calleeOf(call)) : toned("muted", calleeOf(call)),
      " ",
      call.last.method,
    ),
    h("span", { class: "marks" }, marks(call, isFirstFailure)),
  );
  const attributes = {
    id: rowId(call),
    class: `call ${isUnsure(call) || call.dispute ? "unsure" : ""} ${isFirstFailure ? "first-failure" : ""}`,
    role: "treeitem",
    "aria-level": call.depth + 1,
    "aria-selected": isSelected,
    "aria-expanded": canFold && String(!call.folded),
  };
  return h(
    "div",
    attributes,
    label,
    h("div", { class: "number muted" }, duration(call.first.duration_ns)),
    timeline(call, extent),
  );
}

/** Zoomed in, ticks count from the first, since they would all round to the same time. @param {Extent} extent */
export function axis({ fromNs, toNs }) {
  const later = [0.25, 0.5, 0.75, 1].map((share) => Math.round(share * (toNs - fromNs)));
  const ticks = [duration(fromNs), ...later.map(fromNs === 0 ? duration : signedDuration)].map((text) =>
    h("span", {}, text),
  );
  return [
    h("div", { class: "label" }, "Call"),
    h("div", { class: "number" }, "Took"),
    h("div", { class: "ticks" }, ticks),
  ];
}
