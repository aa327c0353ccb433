// What is failing or slow now, against the time before.

import { fixedPeriod, linkWith } from "../address.js";
import { get } from "../api.js";
import { h } from "../dom.js";
import { duration, percent, period, rate } from "../format.js";
import { card, coverageNotice, empty, stack, tiles } from "../widgets/blocks.js";
import { filterForm, operationFields } from "../widgets/fields.js";
import { seriesChart } from "../widgets/series.js";
import { entriesTable, failuresTable, seriesColour, slowdownsTable } from "./tables.js";
import { overviewVerdict } from "./verdict.js";

/** @typedef {import("schema").Overview} Overview */

const CHARTED_FAILURES = 4;

/** @param {import("../address.js").Address} address */
export async function overviewView({ query }) {
  const { since, until, service, method } = query;
  const overview = await get("overview", { since, until, service, method });
  const filter = filterForm("Filter", operationFields(["Requests that enter at service", "and endpoint"], "", query));
  if (overview.totals.requests === 0) {
    return stack(coverageNotice(overview.coverage), filter, card(null, null, nothingHere(overview, Boolean(service || method))));
  }
  const against = overview.baseline ? `against ${period(overview.baseline)}` : "nothing earlier to compare with";
  return stack(
    coverageNotice(overview.coverage),
    overviewVerdict(overview),
    totalTiles(overview),
    h(
      "div",
      { class: "columns" },
      card("Failed requests per second", "by where the failure began; drag to zoom", failuresChart(overview)),
      card("Request latency", `${period(overview.period)}, ${against}`, latencyChart(overview)),
    ),
    card("Where failures began", "each request counts by how sure its links are", failuresTable(overview, query)),
    card("Where the added time went", `own time on the critical path, per request, ${against}`, slowdownsTable(overview)),
    card("Entry points", "choose one to narrow this page to its requests", stack(filter, entriesTable(overview))),
  );
}

/** @param {Overview} overview @param {boolean} isFiltered */
function nothingHere({ stored }, isFiltered) {
  if (!stored) {
    const command = h("code", {}, `reqpath agent --to ${location.origin}`);
    return empty("No traces yet", ["This page fills in a few seconds after the first agent reports: ", command]);
  }
  const everything = { ...fixedPeriod(stored.since_ms, stored.until_ms), service: null, method: null };
  return empty(
    isFiltered ? "No request entered there in this period" : "No requests in this period",
    `The stored traces are from ${period(stored)}.`,
    h("a", { class: "button", href: linkWith(everything) }, "Show all that is stored"),
  );
}

/** @param {Overview} overview */
function totalTiles({ totals, baseline_totals: before }) {
  /** @type {[string, (totals: import("schema").Totals) => string][]} */
  const figures = [
    ["Requests", ({ per_second }) => rate(per_second)],
    ["Failed", ({ failed, requests }) => percent(failed / requests)],
    ["Median latency", ({ p50_ns }) => duration(p50_ns)],
    ["99th percentile", ({ p99_ns }) => duration(p99_ns)],
    ["Incomplete traces", ({ incomplete, requests }) => percent(incomplete / requests)],
  ];
  return tiles(figures.map(([label, show]) => ({ label, value: show(totals), note: before ? `${show(before)} before` : false })));
}

/** @param {Overview} overview */
function failuresChart({ chart, baseline, step_ms, steps, failures }) {
  const perSecond = (/** @type {number} */ requests) => (requests * 1000) / step_ms;
  const charted = failures.slice(0, CHARTED_FAILURES);
  const series = charted.map((failure, index) => ({
    name: `${failure.service} ${failure.method}`,
    colour: seriesColour(index),
    values: failure.steps.map(perSecond),
  }));
  const others = steps.map(({ failed }, step) => charted.reduce((left, failure) => left - failure.steps[step], failed));
  series.push({ name: charted.length ? "elsewhere" : "all", colour: seriesColour(CHARTED_FAILURES), values: others.map(perSecond) });
  return seriesChart({ label: "Failed requests over time", kind: "bars", period: chart, baseline, series, format: rate });
}

/** @param {Overview} overview */
function latencyChart({ chart, baseline, steps }) {
  const series = [
    { name: "99th percentile", colour: "var(--series-2)", values: steps.map(({ p99_ns }) => p99_ns ?? null) },
    { name: "median", colour: "var(--accent)", values: steps.map(({ p50_ns }) => p50_ns ?? null) },
  ];
  return seriesChart({ label: "Latency over time", kind: "curves", period: chart, baseline, series, format: duration });
}
