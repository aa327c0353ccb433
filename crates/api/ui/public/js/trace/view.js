import { linkTo, remember } from "../address.js";
import { get } from "../api.js";
import { h } from "../dom.js";
import { count, counted, dateTime, duration, percent } from "../format.js";
import { card, chip, line, notice, placeName, stack, toned } from "../widgets/blocks.js";
import { callsOf, hasFailed, isUnsure } from "./calls.js";
import { callDetails } from "./details.js";
import { Waterfall } from "./waterfall.js";

/** @typedef {import("schema").TraceView} Trace */
/** @typedef {import("./calls.js").Call} Call */

const KEY =
  "Thick bar: the callee's side. Thin bar: the caller's. Inner line: the critical path. Striped: detached. Faint and dashed: an unsure link.";
const REASONS_SHOWN = 5;

/** @param {import("../address.js").Address} address */
export async function traceView({ item, query }) {
  return drawTrace(await get("traces/{id}/tree", { id: item }), query.span);
}

/** @param {import("../address.js").Address} address */
export async function runnerUpView({ item, query: { span } }) {
  const trace = await get("traces/{id}/runners-up/{span}", { id: item, span });
  history.replaceState(null, "", linkTo(`trace/${trace.id}`, { span }));
  return drawTrace(trace, span);
}

/** @param {Trace} trace @param {string | undefined} spanId */
function drawTrace(trace, spanId) {
  const { calls, callOfSpan } = callsOf(trace.spans);
  const firstFailure = trace.first_failure ? callOfSpan[trace.first_failure.span] : undefined;
  const named = callOfSpan[trace.spans.findIndex(({ id }) => id === spanId)];
  const opening = named ?? firstFailure ?? callOfSpan[trace.root];
  const details = h("aside", { class: "card details", "aria-label": "Selected call" }, callDetails(opening, trace));
  const waterfall = new Waterfall(calls, opening, firstFailure, (call) => {
    details.replaceChildren(callDetails(call, trace));
    remember({ span: call.first.id });
  });
  const tree = card(null, null, waterfall.element, h("p", { class: "legend" }, KEY));
  // Letters work from anywhere in the view. Arrows are left to scroll whatever has the focus.
  return h(
    "div",
    { class: "trace", onkeydown: (event) => event.key.length === 1 && waterfall.handleKey(event) },
    stack(
      heading(trace, calls, waterfall),
      failureNotice(trace, () => waterfall.select(firstFailure)),
      gapNotices(trace),
    ),
    h("div", { class: "panes" }, tree, details),
  );
}

/** @param {Trace} trace @param {Call[]} calls @param {Waterfall} waterfall */
function heading(trace, calls, waterfall) {
  const root = trace.spans[trace.root];
  const services = new Set(trace.spans.map(({ service }) => service)).size;
  const sizes = `${counted(calls.length, "call")} · ${counted(trace.spans.length, "span")} · ${counted(services, "service")}`;
  /** @param {string} noun @param {(call: Call) => boolean} matches */
  function stepper(noun, matches) {
    const found = calls.filter(matches).length;
    return h(
      "button",
      { disabled: found === 0, onclick: () => waterfall.selectNext(matches) },
      `Next ${noun}`,
      toned("muted", count(found)),
    );
  }
  const title = h(
    "div",
    {},
    line(
      h("h1", {}, placeName({ ...root, outgoing: root.kind === "client" })),
      trace.parts[0].reasons.length === 0 ? chip("good", "complete") : chip("warn", "incomplete"),
    ),
    h(
      "p",
      { class: "muted" },
      `${dateTime(trace.start_ms)} · ${duration(root.duration_ns)} · ${sizes} · `,
      h("code", {}, trace.id),
    ),
  );
  const actions = line(
    stepper("error", hasFailed),
    stepper("unsure link", isUnsure),
    h("button", { onclick: () => waterfall.toggleZoom() }, "Zoom"),
    h("a", { class: "button", href: `api/v1/traces/${trace.id}`, download: `${trace.id}.json` }, "JSON"),
  );
  return h("div", { class: "line spread" }, title, actions);
}

/** @param {Trace} trace @param {() => void} show */
function failureNotice({ first_failure: first }, show) {
  if (!first) return null;
  const place = h("button", { class: "link", id: "culprit", onclick: show }, placeName(first.place));
  return notice(
    "bad",
    "First failure:",
    place,
    `. ${first.explanation} `,
    toned("muted", `The links down to it are ${percent(first.confidence)} sure.`),
  );
}

/** @param {Trace} trace */
function gapNotices({ parts, parts_left_out, root }) {
  const reasons = [...new Set(parts[0].reasons.map(({ explanation }) => explanation))];
  const more =
    reasons.length > REASONS_SHOWN && ` And ${count(reasons.length - REASONS_SHOWN)} more, listed in the JSON.`;
  return [
    reasons.length > 0 && notice("warn", "Incomplete:", reasons.slice(0, REASONS_SHOWN).join(" "), more),
    root > 0 && notice("muted", "Detached:", "this trace is shown in place, inside the request that caused it."),
    parts_left_out &&
      notice(
        "warn",
        "Cut:",
        "some traces that are linked to this one are not shown, since they are too many, expired or out of reach.",
      ),
  ];
}
