import { fixedPeriod, go, linkWith } from "../address.js";
import { h } from "../dom.js";
import { dateTime, period } from "../format.js";
import { stack } from "./blocks.js";

const RECENT = new Map([
  ["30s", "Last 30 seconds"],
  ["1m", "Last minute"],
  ["5m", "Last 5 minutes"],
  ["15m", "Last 15 minutes"],
  ["1h", "Last hour"],
  ["6h", "Last 6 hours"],
  ["24h", "Last 24 hours"],
]);
const CHOOSE = "choose";

/** @param {import("../address.js").Address["query"]} query @param {string} defaultSince */
export function periodPicker({ since, until }, defaultSince) {
  const [since_ms, until_ms] = [since, until].map((time) => (time?.includes("T") ? Date.parse(time) : Number.NaN));
  const chosen = since ?? defaultSince;
  const label = since_ms && until_ms ? period({ since_ms, until_ms }) : `${chosen} to ${until ?? "now"}`;
  const isRecent = !until && RECENT.has(chosen);
  const options = [...RECENT].map(([value, text]) =>
    h("option", { value, selected: isRecent && value === chosen }, text),
  );
  const current = !isRecent && h("option", { selected: true, disabled: true }, label);
  const form = periodForm(since_ms || Date.now() - 900_000, until_ms || Date.now());
  const select = h(
    "select",
    { "aria-label": "Period" },
    current,
    options,
    h("option", { value: CHOOSE }, "Choose times…"),
  );
  const shownIndex = select.selectedIndex;
  select.addEventListener("change", () => {
    if (select.value !== CHOOSE) return go(linkWith({ since: select.value, until: null }));
    select.selectedIndex = shownIndex;
    form.showPopover();
  });
  return [select, form];
}

/** @param {number} sinceMs @param {number} untilMs */
function periodForm(sinceMs, untilMs) {
  const [from, to] = [sinceMs, untilMs].map((ms, index) =>
    h("input", {
      type: "datetime-local",
      step: 1,
      required: true,
      autofocus: index === 0,
      value: dateTime(ms).replace(" ", "T"),
    }),
  );
  /** @param {Event} event */
  const submit = (event) => {
    event.preventDefault();
    go(linkWith(fixedPeriod(Date.parse(from.value), Date.parse(to.value))));
  };
  const fields = stack(
    h("label", {}, "From", from),
    h("label", {}, "To", to),
    h("button", { class: "primary" }, "Show"),
  );
  const title = h("h2", {}, `Period, in ${Intl.DateTimeFormat().resolvedOptions().timeZone}`);
  return h("form", { popover: "auto", onsubmit: submit }, title, h("div", { class: "fields" }, fields));
}
