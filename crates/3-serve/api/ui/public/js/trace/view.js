import { linkTo, remember } from "../address.js";
import { get } from "../api.js";
import { h } from "../dom.js";
import { chance, count, counted, dateTime, duration } from "../format.js";
import { card, chip, line, notice, placeName, stack, toned } from "../widgets/blocks.js";
import { calleeOf, callsOf, hasFailed, isUnsure, SURE_FROM } from "./calls.js";
import { callDetails } from "./details.js";
import { addDisputed } from "./dispute.js";
import { otherSdkSpans } from "./sdk.js";
import { Waterfall } from "./waterfall.js";

/** @typedef {import("schema").TraceView} Trace */
/** @typedef {import("./calls.js").Call} Call */

const KEY =
  "Thick bar: the callee's side. Thin bar: the caller's. Inner line: the critical path. Striped: detached. Dotted: in a queue. Faint and dashed: an unsure link.";
const REASONS_SHOWN = 5;

/** @param {import("../address.js").Address} address */
export async function traceView({ item, query }) {
  const tree = (/** @type {string | undefined} */ id) => get("traces/{id}/tree", { id });
  // A shared address is worth opening even if the disputed call's own trace has expired.
  const [trace, home] = await Promise.all([
    tree(item),
    query.from ? tree(query.from).catch(() => undefined) : undefined,
  ]);
  return drawTrace(trace, query, home);
}

/** @param {import("../address.js").Address} address */
export async function runnerUpView({ item, query: { span, call } }) {
  const asked = location.hash;
  const [trace, home] = await Promise.all([
    get("traces/{id}/runners-up/{span}", { id: item, span }),
    get("traces/{id}/tree", { id: item }),
  ]);
  const query = { from: item, call, under: span, span: call ?? span };
  if (location.hash === asked) history.replaceState(history.state, "", linkTo(`trace/${trace.id}`, query));
  return drawTrace(trace, query, home);
}

/**
 * @param {Trace} trace
 * @param {import("../address.js").Address["query"]} query
 * @param {Trace | undefined} home The trace of a disputed call, to be shown under its runner-up parent in this one.
 */
function drawTrace(trace, query, home) {
  const { calls, callOfSpan } = callsOf(trace.spans);
  const disputed = home && addDisputed(calls, trace, home, query.call, query.under);
  const firstFailure = trace.first_failure ? callOfSpan[trace.first_failure.span] : undefined;
  const named = callOfSpan[trace.spans.findIndex(({ id }) => id === query.span)];
  const opening = (query.span === query.call ? disputed : undefined) ?? named ?? firstFailure ?? callOfSpan[trace.root];
  const details = h("aside", { class: "card details", "aria-label": "Selected call" }, callDetails(opening, trace));
  const waterfall = new Waterfall(
    calls,
    opening,
    trace.first_failure?.shared_call ? undefined : firstFailure,
    (call) => {
      details.replaceChildren(callDetails(call, trace));
      remember({ span: call.first.id });
    },
  );
  const tree = card(null, null, waterfall.element, h("p", { class: "legend" }, KEY));
  // Letters work from anywhere in the view. Arrows are left to scroll whatever has the focus.
  return h(
    "div",
    { class: "trace", onkeydown: (event) => event.key.length === 1 && waterfall.handleKey(event) },
    stack(
      heading(
        trace,
        calls.filter((call) => call !== disputed),
        waterfall,
      ),
      disputed && disputeNotice(disputed),
      failureNotice(trace, () => waterfall.select(firstFailure)),
      gapNotices(trace),
      doubtNotice(trace),
      otherSdkSpans(trace),
    ),
    h("div", { class: "panes" }, tree, details),
  );
}

/** @param {Trace} trace @param {Call[]} calls @param {Waterfall} waterfall */
function heading(trace, calls, waterfall) {
  const root = trace.spans[trace.root];
  const services = new Set(trace.spans.map(({ service }) => service)).size;
  const sizes = `${counted(calls.length, "call")} · ${counted(trace.spans.length, "span")} · ${counted(services, "service")}`;
  const ownSpans = trace.spans.filter(({ part }) => part === 0).length;
  const own = ownSpans < trace.spans.length ? `${counted(ownSpans, "span")} of its own, shown among ` : "";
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
      trace.parts[0].reasons.length === 0 ? chip("muted", "complete") : chip("warn", "incomplete"),
      exactness(trace, calls),
    ),
    h(
      "p",
      { class: "muted" },
      `${dateTime(Number((BigInt(trace.start_ns) + BigInt(root.offset_ns)) / 1_000_000n))} · ${duration(root.duration_ns)} · ${own}${sizes} · `,
      h("code", {}, trace.id),
      Boolean(trace.propagated_id) && [" · to other tracers ", h("code", {}, trace.propagated_id)],
    ),
  );
  const actions = line(
    finder(calls, waterfall),
    stepper("error", hasFailed),
    stepper("unsure link", isUnsure),
    h("button", { onclick: () => waterfall.toggleZoom() }, "Zoom"),
    h("a", { class: "button", href: `api/v1/traces/${trace.id}`, download: `${trace.id}.json` }, "JSON"),
  );
  return h("div", { class: "line spread" }, title, actions);
}

/** Enter goes to the next call whose name holds the text. @param {Call[]} calls @param {Waterfall} waterfall */
function finder(calls, waterfall) {
  const input = h("input", { type: "search", placeholder: "Find a call", "aria-label": "Find a call" });
  const found = h("output", { class: "muted" });
  /** @param {Call} call */
  const matches = (call) =>
    `${calleeOf(call)} ${call.last.method}`.toLowerCase().includes(input.value.trim().toLowerCase());
  input.addEventListener("input", () => {
    found.textContent = input.value.trim() && `${count(calls.filter(matches).length)} found`;
  });
  input.addEventListener("keydown", (event) => {
    if (event.key !== "Enter") return;
    waterfall.selectNext(matches);
    input.focus();
  });
  return [found, input];
}

/** @param {Trace} trace @param {Call[]} calls */
function exactness({ confidence }, calls) {
  if (confidence == null) return chip("muted", "exactness not rated");
  // The rating covers neither the linked traces nor the links to them.
  const hasDoubtAround = calls.some(
    (call) => isUnsure(call) && (call.first.part > 0 || call.first.link !== "inferred"),
  );
  const text = `${chance(confidence)} likely exact${hasDoubtAround ? ", but links around it are unsure" : ""}`;
  const drawn = chip(confidence >= SURE_FROM && !hasDoubtAround ? "good" : "warn", text);
  return Object.assign(drawn, {
    title: "The probability that this trace has all its own calls, and none of another request's",
  });
}

/** An incomplete trace has notices of its own. @param {Trace} trace */
function doubtNotice({ confidence, doubt, parts }) {
  const isShown = doubt && (confidence ?? 1) < SURE_FROM && parts[0].reasons.length === 0;
  return isShown ? notice("warn", "Unsure:", doubt.explanation) : false;
}

/** @param {Call} call */
function disputeNotice({ first, dispute }) {
  const home = h("a", { href: linkTo(`trace/${dispute?.home.id}`, { span: first.id }) }, "the likelier request");
  const chances = `. It is ${chance(dispute?.chance)} likely to belong here, and ${chance(first.confidence)} there.`;
  return notice("warn", "Disputed:", `the marked call, ${first.method}, is linked to `, home, chances);
}

/** @param {Trace} trace @param {() => void} show */
function failureNotice({ first_failure: first }, show) {
  if (!first) return null;
  const { place, callee, address, culprit, confidence, shared_call: shared } = first;
  const isSure = confidence >= SURE_FROM;
  return notice(
    isSure ? "bad" : "warn",
    shared ? "Failed with others:" : isSure ? "First failure:" : "Possible first failure:",
    h("button", { class: "link", id: "culprit", onclick: show }, placeName(place)),
    address && `, to ${callee ? `${callee} at ` : ""}${address}`,
    `. ${first.explanation} `,
    shared?.trace && [
      h("a", { href: linkTo(`trace/${shared.trace}`, { span: shared.span }) }, "That call is in another trace"),
      shared.place ? [", whose failure began at ", placeName(shared.place), ". "] : ". ",
    ],
    culprit && [
      `The traffic of that time ${culprit.sure ? "points" : "may point"} to `,
      h("strong", {}, culprit.place.service),
      `: it ${culprit.explanation}. `,
    ],
    toned(
      isSure ? "muted" : "warn",
      `It is ${chance(confidence)} sure that the links down to it are right and no failed call is missing.`,
    ),
  );
}

/** @param {Trace} trace */
function gapNotices({ parts, parts_left_out, root, spans }) {
  const reasons = [...new Set(parts[0].reasons.map(({ explanation }) => explanation))];
  const notes = (parts[0].notes ?? []).map(({ explanation }) => explanation);
  const more =
    reasons.length > REASONS_SHOWN && ` And ${count(reasons.length - REASONS_SHOWN)} more, listed in the JSON.`;
  return [
    reasons.length > 0 && notice("warn", "Incomplete:", reasons.slice(0, REASONS_SHOWN).join(" "), more),
    notes.length > 0 && notice("muted", "Note:", notes.slice(0, REASONS_SHOWN).join(" ")),
    root > 0 &&
      (spans[root].queue
        ? notice("muted", "Queued:", "this trace is shown in place, under the send of its message.")
        : notice("muted", "Detached:", "this trace is shown in place, inside the request that caused it.")),
    parts_left_out &&
      notice(
        "warn",
        "Cut:",
        "traces that are linked to this one may be missing, since they are too many, expired or out of reach.",
      ),
  ];
}
