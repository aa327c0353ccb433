// A query's answer: series with their plot, or traces with the spans that matched.

import { fixedPeriod, linkTo, linkWith } from "../address.js";
import { h } from "../dom.js";
import { clock, count, counted, dateTime, duration, period, rate } from "../format.js";
import { card, chip, placeName, swatch, toned } from "../widgets/blocks.js";
import { seriesChart } from "../widgets/series.js";
import { figure, table } from "../widgets/table.js";

/** @typedef {import("schema").Answered} Answered */
/** @typedef {import("schema").Series} Series */

const PLOTTED_MAX = 10;
const GOLDEN_ANGLE = 137.5;
/** @type {Record<import("schema").Unit, (value: number) => string>} */
const FORMATS = {
  spans: count,
  spans_per_second: rate,
  seconds: (seconds) => duration(seconds * 1e9),
  plain: (value) => String(Number(value.toPrecision(4))),
};

/** @param {number} index */
const colour = (index) => `oklch(0.66 0.15 ${(250 + index * GOLDEN_ANGLE) % 360})`;

/** @param {import("schema").Attribute} label */
function labelText({ name, value }) {
  if (name === "p") return `p${Number((Number(value) * 100).toPrecision(6))}`;
  return name === "__bucket" ? `up to ${value}` : String(value ?? "none");
}

/** @param {Series} series */
const nameOf = ({ labels }) => labels.map(labelText).join(" · ") || "all";

/** @param {import("schema").Attribute[]} attributes */
const listed = (attributes) => attributes.map(({ name, value }) => `${name} = ${value}`).join(", ");

/** @param {Answered} answer @param {import("schema").Measurement} metric */
export function seriesCard(answer, { series, series_left_out, unit, step_ms, spans, settled_until_ms }) {
  const [format, { since_ms }] = [FORMATS[unit], answer.period];
  const show = (/** @type {number} */ value) => (Number.isFinite(value) ? format(value) : "–");
  const chart = seriesChart({
    label: "The query's series over time",
    kind: "curves",
    period: { since_ms, until_ms: since_ms + step_ms * series[0].values.length },
    baseline: null,
    settledUntilMs: settled_until_ms,
    series: series
      .slice(0, PLOTTED_MAX)
      .map((it, index) => ({ name: nameOf(it), colour: colour(index), values: it.values })),
    format,
  });
  /** @param {Series} it */
  function name(it) {
    const index = series.indexOf(it);
    return h("span", { title: listed(it.labels) }, index < PLOTTED_MAX && swatch(colour(index)), nameOf(it));
  }
  const exampleText = unit === "plain" ? format : FORMATS.seconds;
  /** @param {Series} it */
  const examples = (it) =>
    it.examples.map(({ trace_id, start_ms, value }) => [
      h("a", { href: linkTo(`trace/${trace_id}`), title: dateTime(start_ms) }, exampleText(value)),
      " ",
    ]);
  const rows = table("Series", series, [
    { title: "Series", cell: name, sortBy: nameOf },
    figure("Overall", (it) => it.overall ?? Number.NaN, show, "Over the whole period"),
    figure("Highest", (it) => Math.max(...it.values.map((value) => value ?? -Infinity)), show, "In any one step"),
    figure("Spans", (it) => it.spans, count, "How many spans it was worked out from"),
    { title: "Example traces", help: "Those with the slowest spans, or the greatest values", cell: examples },
  ]);
  const others = series_left_out > 0 && ` ${count(series_left_out)} more with fewer spans are left out.`;
  const hint = `${counted(spans, "span")} from ${period(answer.period)}, by ${duration(step_ms * 1e6)}.${others || ""}`;
  return card(`${count(series.length)} series`, hint, chart, rows);
}

/** @param {import("schema").Match} match */
function matchedSpans({ sets }) {
  return sets.flatMap(({ attributes, matched, spans }) => [
    attributes.length > 0 && h("div", {}, chip("muted", listed(attributes))),
    ...spans.map((span) =>
      h(
        "div",
        {},
        placeName(span.place),
        ` ${duration(span.duration_ns)} `,
        span.failed && [chip("bad", "error"), " "],
        toned("muted", listed(span.attributes)),
      ),
    ),
    matched > spans.length && h("div", { class: "muted" }, `and ${count(matched - spans.length)} more`),
  ]);
}

/** @param {Answered} answer */
export function tracesCard({ traces, next, period: searched }) {
  const rows = table(
    "Traces",
    traces,
    [
      { title: "Start", cell: ({ trace }) => h("span", { title: dateTime(trace.start_ms) }, clock(trace.start_ms)) },
      {
        title: "Request",
        cell: ({ trace, unsure }) => [
          h("a", { href: linkTo(`trace/${trace.trace_id}`) }, placeName(trace.entry)),
          unsure && [" ", chip("warn", "unsure")],
        ],
      },
      { title: "Duration", numeric: true, cell: ({ trace }) => duration(trace.duration_ns) },
      { title: "Spans that match", cell: matchedSpans },
    ],
    traces.length,
  );
  // A relative period would move on under the cursor.
  const nextPage = linkWith({ ...fixedPeriod(searched.since_ms, searched.until_ms), after: next });
  const onward = next && h("p", { class: "more" }, h("a", { class: "button", href: nextPage }, "Next page"));
  return card(counted(traces.length, "trace"), `from ${period(searched)}, newest first`, rows, onward);
}
