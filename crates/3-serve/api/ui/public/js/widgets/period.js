import { fixedPeriod } from "../address.js";
import { get } from "../api.js";
import { h } from "../dom.js";
import { dateTime, period } from "../format.js";
import { stack } from "./blocks.js";
import { applyFilters } from "./fields.js";

const RECENT = new Map([
  ["30s", "Last 30 seconds"],
  ["1m", "Last minute"],
  ["5m", "Last 5 minutes"],
  ["15m", "Last 15 minutes"],
  ["1h", "Last hour"],
  ["6h", "Last 6 hours"],
  ["24h", "Last 24 hours"],
  ["7d", "Last 7 days"],
  ["14d", "Last 14 days"],
]);
const CHOOSE = "choose";
const STEP_MS = 10_000;
/** Slow requests and late agents still add to a period for a while after its end. */
const SETTLED_AFTER_MS = 120_000;

/** Not a number for a time such as `15m`, which moves with the clock. @param {string | undefined} time */
function fixedMs(time = "") {
  // Unix time in any unit from seconds to nanoseconds.
  if (/^\d{10,}$/.test(time)) return Number(time.padEnd(13, "0").slice(0, 13));
  return /^\d{4}-/.test(time) ? Date.parse(time) : Number.NaN;
}

/**
 * A fixed period in whole steps of the services' figures, if it is not yet. All that a page adds up is then of one period.
 * @param {import("../address.js").Address["query"]} query
 */
export function inWholeSteps({ since, until }) {
  const [sinceMs, untilMs] = [fixedMs(since), fixedMs(until)];
  const isUneven = sinceMs < untilMs && (sinceMs % STEP_MS > 0 || untilMs % STEP_MS > 0);
  return isUneven && fixedPeriod(Math.floor(sinceMs / STEP_MS) * STEP_MS, Math.ceil(untilMs / STEP_MS) * STEP_MS);
}

/**
 * What a search adds to its address if its period moves, so that a copy shows the same requests.
 * The period itself stays relative, for the next search and for the other views.
 * @param {import("../address.js").Address["query"]} query @param {import("schema").Period} searched
 */
export function timesForCopy({ since, until, id, after }, { since_ms, until_ms }) {
  const moves = until ? !fixedMs(until) || !fixedMs(since ?? until) : Boolean(since || !id);
  return moves && !after && { searched: `${since_ms}-${until_ms}${asked(since, until)}` };
}

/** Ties the times that were searched to their question, which may be edited in the address. @param {(string | undefined)[]} times */
const asked = (...times) => (times.some(Boolean) ? `_${times.join("_")}` : "");

/** The period of a search's address that was copied, and so has no state in this history yet. @param {import("../address.js").Address["query"]} query */
export function periodOfCopy(query) {
  const [, since, until, question] = query.searched?.match(/^(\d+)-(\d+)(.*)/) ?? [];
  return !history.state && question === asked(query.since, query.until) && { since, until };
}

/** Whether nothing more will happen in the period. @param {import("../address.js").Address["query"]} query */
export const isOver = ({ until }) => fixedMs(until) < Date.now() - SETTLED_AFTER_MS;

/** @param {import("../address.js").Address["query"]} query @param {string} defaultSince */
export function periodPicker({ since, until, id }, defaultSince) {
  const [since_ms, until_ms] = [fixedMs(since), fixedMs(until)];
  const chosen = since ?? defaultSince;
  // An id is looked for in all that is stored, unless a period is given.
  const isAll = id && !since && !until;
  const ends = [since_ms ? dateTime(since_ms) : chosen, until_ms ? dateTime(until_ms) : (until ?? "now")];
  const label = since_ms && until_ms ? period({ since_ms, until_ms }) : ends.join(" to ");
  const isRecent = !until && !isAll && RECENT.has(chosen);
  const options = [...RECENT].map(([value, text]) =>
    h("option", { value, selected: isRecent && value === chosen }, text),
  );
  const current = !isRecent && h("option", { selected: true, disabled: true }, isAll ? "All that is stored" : label);
  const form = periodForm(since_ms || Date.now() - 900_000, until_ms || Date.now());
  const select = h(
    "select",
    { "aria-label": "Period" },
    current,
    options,
    h("option", { value: CHOOSE }, "Choose times…"),
  );
  const shownIndex = select.selectedIndex;
  select.addEventListener("change", async () => {
    if (select.value !== CHOOSE) return applyFilters({ since: select.value, until: null });
    select.selectedIndex = shownIndex;
    if (!since_ms || !until_ms) {
      // The node's present is that of its traces, which for a file may be long ago.
      const found = await get("traces", { since: chosen, until, limit: 1 }).catch(() => undefined);
      if (found) setTimes(form, [found.period.since_ms, found.period.until_ms]);
    }
    form.showPopover();
  });
  return [select, form];
}

const inputTime = (/** @type {number} */ ms) => dateTime(ms).replace(" ", "T");

/** @param {HTMLElement} form @param {number[]} timesMs */
function setTimes(form, timesMs) {
  for (const [index, input] of form.querySelectorAll("input").entries()) input.value = inputTime(timesMs[index]);
}

/** @param {number} sinceMs @param {number} untilMs */
function periodForm(sinceMs, untilMs) {
  const [from, to] = [sinceMs, untilMs].map((ms, index) =>
    h("input", {
      type: "datetime-local",
      step: 1,
      required: true,
      autofocus: index === 0,
      value: inputTime(ms),
    }),
  );
  /** @param {Event} event */
  const submit = (event) => {
    event.preventDefault();
    // Two times mean the period between them, in either order. One time means that minute or that second.
    const [earlier, later] = [from, to].map(({ value }) => Date.parse(value)).sort((a, b) => a - b);
    applyFilters(fixedPeriod(earlier, later > earlier ? later : earlier + (earlier % 60_000 === 0 ? 60_000 : 1000)));
  };
  const fields = stack(
    h("label", {}, "From", from),
    h("label", {}, "To", to),
    h("button", { class: "primary" }, "Show"),
  );
  const title = h("h2", {}, `Period, in ${Intl.DateTimeFormat().resolvedOptions().timeZone}`);
  return h("form", { popover: "auto", onsubmit: submit }, title, h("div", { class: "fields" }, fields));
}
