// Charts of values at even steps of time.

import { h, percentOf, svg } from "../dom.js";
import { clock } from "../format.js";
import { swatch } from "./blocks.js";
import { linearScale, plot, shareOfPeriod } from "./plot.js";
import { releaseMarks, releaseText } from "./releases.js";

/** @typedef {{ name: string, colour: string, values: (number | null)[] }} Series */
/** @typedef {import("./plot.js").Scale} Scale */

/** The read-out names releases within this share of the chart's width. */
const RELEASE_REACH = 0.02;
const RELEASES_READ_OUT = 6;

/** One unit wide for each step, and one unit high. @param {number} steps @param {SVGElement[]} paths @param {string} [kind] */
function canvas(steps, paths, kind) {
  return svg(
    "svg",
    { class: kind, viewBox: `0 0 ${steps} 1`, preserveAspectRatio: "none", "aria-hidden": true },
    paths,
  );
}

/** @param {Series[]} series @param {Scale["share"]} share */
function stackedBars(series, share) {
  const floors = series[0].values.map(() => 0);
  return series.map(({ colour, values }) => {
    const bars = values.map((value, step) => {
      const height = share(value ?? 0);
      floors[step] += height;
      return height > 0 ? `M${step + 0.08} ${1 - floors[step]}h0.84v${height}h-0.84z` : "";
    });
    return svg("path", { d: bars.join(""), style: { fill: colour } });
  });
}

/** A step without a value breaks the line. @param {Series[]} series @param {Scale["share"]} share */
function curves(series, share) {
  return series.map(({ colour, values }) => {
    const points = values.map((value, step) =>
      value == null ? "" : `${values[step - 1] == null ? "M" : "L"}${step + 0.5} ${1 - share(value)}h0`,
    );
    return svg("path", { class: "curve", d: points.join(""), style: { stroke: colour } });
  });
}

/** @param {(number | null)[]} values @param {string} colour */
export function sparkline(values, colour) {
  const largest = Math.max(...values.map(Number)) || 1;
  return canvas(
    values.length,
    stackedBars([{ name: "", colour, values }], (value) => value / largest),
    "spark",
  );
}

/**
 * @param {object} chart
 * @param {string} chart.label
 * @param {"bars" | "curves"} chart.kind
 * @param {import("schema").Period} chart.period
 * @param {import("schema").Period | null | undefined} chart.baseline
 * @param {number | null | undefined} chart.settledUntilMs
 * @param {Series[]} chart.series
 * @param {(value: number) => string} chart.format
 * @param {import("schema").Release[]} [chart.releases]
 */
export function seriesChart({ label, kind, period, baseline, settledUntilMs, series, format, releases = [] }) {
  const steps = series[0].values.length;
  const heights = series[0].values.map((_, step) => {
    const values = series.map(({ values }) => values[step] ?? 0);
    return kind === "bars" ? values.reduce((sum, value) => sum + value) : Math.max(...values);
  });
  const scale = linearScale(Math.max(...heights));
  const shade =
    baseline &&
    h("div", { class: "before", style: { width: percentOf(shareOfPeriod(period, baseline.until_ms)) } }, "before");
  // The newest steps lack their slowest requests, and would read as a recovery.
  const settled = Math.max(0, Math.floor(shareOfPeriod(period, settledUntilMs ?? period.until_ms) * steps));
  const veil = settled < steps && h("div", { class: "arriving", style: { left: percentOf(settled / steps) } });
  const marks = [
    shade,
    canvas(steps, (kind === "bars" ? stackedBars : curves)(series, scale.share)),
    veil,
    ...releaseMarks(period, releases),
  ];

  /** @param {number} share */
  function readOut(share) {
    const step = Math.floor(share * steps);
    const rows = series.map(({ name, colour, values }) =>
      h("div", {}, swatch(colour), h("strong", {}, values[step] == null ? "–" : format(values[step])), " ", name),
    );
    return [
      h("div", { class: "muted" }, clock(period.since_ms + (step * (period.until_ms - period.since_ms)) / steps)),
      ...rows,
      ...releases
        .filter(
          ({ at_ms }) => at_ms >= period.since_ms && Math.abs(shareOfPeriod(period, at_ms) - share) < RELEASE_REACH,
        )
        .slice(0, RELEASES_READ_OUT)
        .map((release) => h("div", {}, releaseText(release))),
      ...(step < settled ? [] : [h("div", { class: "muted" }, "still arriving")]),
    ];
  }

  const legend = h(
    "div",
    { class: "legend" },
    series.map(({ name, colour }) => h("span", {}, swatch(colour), name)),
    veil && h("span", {}, "faded: still arriving"),
  );
  return [plot({ label, period, scale, format, marks, readOut }), legend];
}
