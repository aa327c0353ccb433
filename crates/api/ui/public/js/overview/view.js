// What is failing or slow now, against the time before.

import { fixedPeriod, linkTo, linkWith } from "../address.js";
import { get } from "../api.js";
import { h } from "../dom.js";
import { duration, percent, period, rate } from "../format.js";
import { card, coverageNotice, empty, line, placeName, stack, tiles, verdict } from "../widgets/blocks.js";
import { filterForm, operationFields } from "../widgets/fields.js";
import { seriesChart } from "../widgets/series.js";
import { entriesTable, failuresTable, looseTable, seriesColour, slowdownsTable } from "./tables.js";

/** @typedef {import("schema").Overview} Overview */

const CHARTED_FAILURES = 4;

/** @param {import("../address.js").Address} address */
export async function overviewView({ query }) {
  const { since, until, entry_service, entry_method } = query;
  const overview = await get("overview", { since, until, entry_service, entry_method });
  const filter = filterForm("Filter", operationFields(["Requests entering at", "with endpoint"], "entry_", query));
  const all = linkWith({ entry_service: null, entry_method: null });
  const isNarrowed = Boolean(entry_service || entry_method);
  const toolbar = line(filter, isNarrowed && h("a", { class: "button", href: all }, "All requests"));
  if (overview.totals.requests.calls === 0) {
    return stack(
      coverageNotice(overview.coverage),
      toolbar,
      card(null, null, nothingHere(overview, isNarrowed)),
      looseCard(overview),
    );
  }
  const against = overview.baseline ? `against ${period(overview.baseline.period)}` : "nothing earlier to compare with";
  return stack(
    coverageNotice(overview.coverage),
    toolbar,
    findingBanner(overview.finding),
    totalTiles(overview),
    h(
      "div",
      { class: "columns" },
      card("Failed requests per second", "by where the failure began; drag to zoom", failuresChart(overview)),
      card("Request latency", `${period(overview.period)}, ${against}`, latencyChart(overview)),
    ),
    card("Where failures began", "each request counts by how sure its links are", failuresTable(overview, query)),
    card(
      "Where the added time went",
      `own time on the critical path, per request, ${against}`,
      slowdownsTable(overview, query),
    ),
    card("Entry points", "choose one to narrow this page to its requests", entriesTable(overview)),
    looseCard(overview),
  );
}

/** @param {Overview} overview */
function looseCard(overview) {
  const hint = "background work, and calls that outlived their request or were not linked to it; not counted above";
  return overview.loose.length > 0 && card("Calls outside requests", hint, looseTable(overview));
}

/** @param {import("schema").Finding} finding */
function findingBanner({ mood, place, headline, detail, example }) {
  if (!place) return verdict(mood === "calm" ? "good" : "warn", headline, detail);
  const open = `Open a ${mood === "slow" ? "slow" : "failed"} request`;
  return verdict(
    mood === "slow" ? "warn" : "bad",
    [h("strong", { id: "culprit" }, place.service), " ", headline],
    detail,
    example && h("a", { class: "button primary", href: linkTo(`trace/${example}`) }, open),
    h("a", { class: "button", href: linkTo("map", { service: place.service }) }, "Show on the map"),
  );
}

/** @param {Overview} overview @param {boolean} isFiltered */
function nothingHere({ stored, reached_from, similar = [] }, isFiltered) {
  const offered = [...reached_from, ...similar];
  if (offered.length > 0) {
    const button = (/** @type {import("schema").Place} */ place) =>
      h(
        "a",
        { class: "button", href: linkWith({ entry_service: place.service, entry_method: place.method }) },
        placeName(place),
      );
    const hint = similar.length > 0 ? "Did you mean:" : "Requests pass through it after entering at:";
    return empty("No request enters there", hint, ...offered.map(button));
  }
  if (!stored) {
    const command = h("code", {}, `reqpath agent --to ${location.origin}`);
    return empty("No traces yet", ["This page fills in a few seconds after the first agent reports: ", command]);
  }
  const everything = { ...fixedPeriod(stored.since_ms, stored.until_ms), entry_service: null, entry_method: null };
  return empty(
    isFiltered ? "No request entered there in this period" : "No requests in this period",
    `The stored traces are from ${period(stored)}.`,
    h("a", { class: "button", href: linkWith(everything) }, "Show all that is stored"),
  );
}

/** @param {Overview} overview */
function totalTiles({ totals, baseline }) {
  /** @type {[string, (totals: import("schema").Totals) => string][]} */
  const figures = [
    ["Requests", ({ requests }) => rate(requests.per_second)],
    ["Failed", ({ requests }) => percent(requests.failed / requests.calls)],
    ["Median latency", ({ requests }) => duration(requests.p50_ns)],
    ["99th percentile", ({ requests }) => duration(requests.p99_ns)],
    ["Incomplete traces", ({ incomplete_share }) => percent(incomplete_share)],
  ];
  return tiles(
    figures.map(([label, show]) => ({
      label,
      value: show(totals),
      note: baseline ? `${show(baseline.totals)} before` : false,
    })),
  );
}

/** @param {Overview} overview */
function failuresChart({ chart, baseline, settled_until_ms, step_ms, steps, failures }) {
  const perSecond = (/** @type {number} */ requests) => (requests * 1000) / step_ms;
  const charted = failures.slice(0, CHARTED_FAILURES);
  const series = charted.map((failure, index) => ({
    name: placeName(failure.place).textContent,
    colour: seriesColour(index),
    values: failure.steps.map(perSecond),
  }));
  const others = steps
    .map(({ failed }, step) => charted.reduce((left, failure) => left - failure.steps[step], failed))
    .map(Math.round);
  series.push({
    name: charted.length ? "elsewhere" : "all",
    colour: seriesColour(CHARTED_FAILURES),
    values: others.map(perSecond),
  });
  return seriesChart({
    label: "Failed requests over time",
    kind: "bars",
    period: chart,
    baseline: baseline?.period,
    settledUntilMs: settled_until_ms,
    series,
    format: rate,
  });
}

/** @param {Overview} overview */
function latencyChart({ chart, baseline, settled_until_ms, steps }) {
  const series = [
    { name: "99th percentile", colour: "var(--series-2)", values: steps.map(({ p99_ns }) => p99_ns ?? null) },
    { name: "median", colour: "var(--accent)", values: steps.map(({ p50_ns }) => p50_ns ?? null) },
  ];
  return seriesChart({
    label: "Latency over time",
    kind: "curves",
    period: chart,
    baseline: baseline?.period,
    settledUntilMs: settled_until_ms,
    series,
    format: duration,
  });
}
