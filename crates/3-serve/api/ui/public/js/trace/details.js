// All that is known about the selected call.

import { linkTo } from "../address.js";
import { h } from "../dom.js";
import { bytes, chance, count, duration, signedDuration } from "../format.js";
import { facts, meter, placeName, stack, toned } from "../widgets/blocks.js";
import { calleeOf, failureOf, isUnsure, statusOf } from "./calls.js";
import { sdkSection } from "./sdk.js";

/** @typedef {import("./calls.js").Span} Span */
/** @typedef {import("schema").TraceView} Trace */

/** Less is the rounding of the chances. */
const REST_SHOWN_MIN = 0.005;

/** Kept while the selection moves, so that raw times can be compared. */
let showsRawTimes = false;

/** @param {import("./calls.js").Call} call @param {Trace} shown */
export function callDetails(call, shown) {
  const trace = call.dispute?.home ?? shown;
  const criticalNs = [call.client, call.server]
    .flatMap((span) => span?.critical ?? [])
    .reduce((sum, [from, to]) => sum + to - from, 0);
  return stack(
    h("h2", {}, placeName({ service: calleeOf(call), method: call.last.method })),
    facts([
      ["Starts at", signedDuration(call.first.offset_ns)],
      [
        "Critical path",
        !call.dispute && (criticalNs > 0 ? `${duration(criticalNs)} of its own` : "no time of its own"),
      ],
      ["Depth", count(call.depth)],
    ]),
    call.first.confidence != null && parentage(call, trace),
    call.first.exchange === "process" && message(call, trace),
    call.client && side("Caller", call.client, trace),
    call.server ? side("Callee", call.server, trace) : h("p", { class: "muted" }, missingCallee(call.first)),
    sdkSection(call.server?.sdk_spans),
    rawTimes([call.client, call.server].filter((span) => span !== undefined)),
  );
}

/** @param {import("./calls.js").Call} call @param {Trace} trace */
function message({ first: { queue, part }, parent }, trace) {
  if (!queue || !parent) return h("p", { class: "muted" }, "The send of its message was not found.");
  const linkToPart = (/** @type {number} */ index, /** @type {string} */ text) =>
    h("a", { href: linkTo(`trace/${trace.parts[index].id}`) }, text);
  const pairs = facts([
    ["In the queue", `${duration(queue.waited_ns)}${queue.redelivered ? ", and delivered before" : ""}`],
    ["Like messages", queue.confidence < 1 && `${chance(queue.confidence)} sure that it is this one`],
    ["Sent in", linkToPart(parent.first.part, `a trace of ${parent.first.service}`)],
    ["Processed in", linkToPart(part, "a trace of its own")],
  ]);
  return h("section", {}, h("h3", {}, "Message"), pairs);
}

/** @param {Span} client */
function missingCallee({ unobserved_beyond, peer }) {
  return unobserved_beyond
    ? `Not observed beyond here: ${peer} has no agent.`
    : `No record of this call came from ${peer}.`;
}

/** @param {import("./calls.js").Call} call @param {Trace} trace */
function parentage(call, trace) {
  const { id, confidence, runners_up = [], part } = call.first;
  /** @param {number} share @param {import("../dom.js").Child} name @param {import("../widgets/blocks.js").Tone} tone */
  const candidate = (share, name, tone) =>
    h("div", { class: "line spread" }, name, h("span", {}, chance(share), meter(tone, share)));
  const others = runners_up.map(({ parent, confidence }) =>
    candidate(
      confidence,
      call.dispute && parent === call.parent?.last.id
        ? "The request above"
        : h(
            "a",
            { href: linkTo(`runner-up/${trace.parts[part].id}`, { span: parent, call: id }) },
            "Runner-up ",
            h("code", {}, parent),
          ),
      "muted",
    ),
  );
  const home =
    call.dispute && h("a", { href: linkTo(`trace/${trace.id}`, { span: id }) }, "The request it is linked to");
  const chosen = candidate(confidence ?? 0, home ?? "The request above", isUnsure(call) ? "warn" : "good");
  const rest = runners_up.reduce((left, other) => left - other.confidence, 1 - (confidence ?? 0));
  const elsewhere = rest >= REST_SHOWN_MIN && candidate(rest, "Any other request, or none", "muted");
  return h("section", {}, h("h3", {}, "Which request made this call?"), chosen, others, elsewhere);
}

/** @param {Span} span */
function outcome(span) {
  if (span.error == null) return toned("warn", "not seen");
  const status = statusOf(span);
  const how = status ? `, status ${status}` : span.error && `, ${failureOf(span)}`;
  return toned(span.error ? "bad" : "", span.error ? "failed" : "succeeded", how);
}

/** @param {string} title @param {Span} span @param {Trace} trace */
function side(title, span, trace) {
  const part = trace.parts[span.part];
  const detached = span.link === "caused" && [
    "It outlived its parent or was reported late, so it is stored as ",
    h("a", { href: linkTo(`trace/${part.id}`) }, "a trace of its own"),
    ".",
  ];
  const pairs = facts([
    ["Service", h("a", { href: linkTo("map", { service: span.service }) }, span.service)],
    ["Instance", `${span.instance} on ${span.host}`],
    ...Object.entries(span.labels ?? {}).map(
      ([key, value]) =>
        /** @type {[string, HTMLElement]} */ ([
          key,
          h("a", { href: linkTo("labels", { service: span.service, by: key }) }, value),
        ]),
    ),
    ["Took", span.duration_ns == null ? toned("warn", "no end was seen") : duration(span.duration_ns)],
    ["Outcome", outcome(span)],
    ["Connection", span.kind === "client" ? `${span.local} → ${span.peer}` : `${span.peer} → ${span.local}`],
    [
      "Sizes",
      span.req_bytes + span.resp_bytes > 0 && `${bytes(span.req_bytes)} request, ${bytes(span.resp_bytes)} response`,
    ],
    ["Protocol", span.opaque ? "unreadable, so the call was made out from the connection's turns" : span.protocol],
    ["Statement", span.statement && h("code", {}, span.statement)],
    ["Trace header", span.propagated_id && h("code", {}, span.propagated_id)],
    ["Logs", span.logs && h("a", { href: span.logs, target: "_blank", rel: "noreferrer" }, `of ${span.instance}`)],
    ["Detached", detached],
  ]);
  return h("section", {}, h("h3", {}, title), pairs);
}

/** @param {Span[]} spans */
function rawTimes(spans) {
  const code = (/** @type {string | null | undefined} */ text) => text && h("code", {}, text);
  const sides = spans.map((span) =>
    facts([
      [span.kind === "client" ? "Caller span" : "Callee span", code(span.id)],
      ["Raw start, ns", code(span.raw_start_ns)],
      ["Raw end, ns", code(span.raw_end_ns)],
      ["Clock offset", `${signedDuration(span.clock_offset_ns)} on ${span.host}`],
    ]),
  );
  const details = h("details", { open: showsRawTimes }, h("summary", {}, "Raw times and clock offsets"), stack(sides));
  details.addEventListener("toggle", () => {
    showsRawTimes = details.open;
  });
  return details;
}
