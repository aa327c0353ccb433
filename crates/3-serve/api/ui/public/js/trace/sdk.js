// The spans that OpenTelemetry's SDKs sent, with their attributes and exceptions.

import { h } from "../dom.js";
import { duration, signedDuration } from "../format.js";
import { card, chip, facts, notice, toned } from "../widgets/blocks.js";

/** @typedef {import("schema").SdkSpanView} SdkSpan */

const INDENT_PX = 12;
const LEVELS_MAX = 10;
const STACK = "exception.stacktrace";

/** @param {SdkSpan} span */
const exceptionsOf = ({ events }) => events.filter(({ name }) => name === "exception");

/** The first, for a call's row. @param {SdkSpan[] | undefined} spans */
export function exceptionChip(spans = []) {
  const [first] = spans.flatMap(exceptionsOf);
  return Boolean(first) && chip("bad", first.attributes["exception.type"] ?? "exception");
}

/** @param {import("schema").SdkEvent} event */
function eventDetails({ name, offset_ns, attributes: { [STACK]: stackTrace, ...attributes } }) {
  const pairs = facts([["Event", `${name} at ${signedDuration(offset_ns)}`], ...Object.entries(attributes)]);
  return [pairs, Boolean(stackTrace) && h("pre", { class: "scroll" }, stackTrace)];
}

/** One with an exception is open at first. @param {SdkSpan} span */
function spanDetails(span) {
  const summary = h(
    "summary",
    {},
    toned(span.failed ? "bad" : "", span.name),
    " ",
    toned("muted", duration(span.duration_ns)),
  );
  const pairs = facts([
    ["Service", span.depth === 0 && span.service],
    ["Starts at", signedDuration(span.offset_ns)],
    ["Status", span.failed && (span.status_message || "error")],
    ...Object.entries(span.attributes),
  ]);
  const style = { marginLeft: `${Math.min(span.depth, LEVELS_MAX) * INDENT_PX}px` };
  return h("details", { open: exceptionsOf(span).length > 0, style }, summary, span.events.map(eventDetails), pairs);
}

/** @param {SdkSpan[] | undefined} spans */
export function sdkSection(spans = []) {
  return spans.length > 0 && h("section", { class: "sdk" }, h("h3", {}, "From its SDK"), spans.map(spanDetails));
}

/** @param {import("schema").TraceView} trace */
export function otherSdkSpans({ other_sdk_spans = [], sdk_spans_left_out }) {
  const list = h("div", { class: "sdk" }, other_sdk_spans.map(spanDetails));
  return [
    sdk_spans_left_out ? notice("warn", "May be partial:", `${sdk_spans_left_out}.`) : null,
    other_sdk_spans.length > 0 &&
      card("Other spans from SDKs", "They have this trace's id, and fit none of its requests", list),
  ];
}
