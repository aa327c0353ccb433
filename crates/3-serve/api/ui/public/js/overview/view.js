// What is failing or slow now, against the time before.

import { fixedPeriod, linkWith } from "../address.js";
import { get } from "../api.js";
import { h } from "../dom.js";
import { clock, count, percent, period, quantile, rate } from "../format.js";
import { againstCards, againstField } from "../widgets/against.js";
import { card, coverageNotice, empty, line, placeName, stack, tiles } from "../widgets/blocks.js";
import { filterForm, labelField, listOf, operationFields } from "../widgets/fields.js";
import { releasesIn } from "../widgets/releases.js";
import { seriesChart } from "../widgets/series.js";
import { didYouMean, labelNotice, operationOffers } from "../widgets/suggestions.js";
import { findingBanner } from "./finding.js";
import { entriesTable, failuresTable, looseTable, seriesColour, slowdownsTable } from "./tables.js";

/** @typedef {import("schema").Overview} Overview */

const CHARTED_FAILURES = 4;
const INCOMPLETE = "Incomplete traces";
const QUIET_MS_MIN = 15_000;

/** @param {import("../address.js").Address} address */
export async function overviewView({ query }) {
  const { since, until, entry_service, entry_method } = query;
  const label = listOf(query.label);
  const overview = await get("overview", { since, until, entry_service, entry_method, label, against: query.against });
  const releases = await releasesIn({
    ...fixedPeriod(overview.chart.since_ms, overview.chart.until_ms),
    through: label,
  });
  const entry = operationFields(["Requests entering at", "with endpoint"], "entry_", query);
  const filter = filterForm("Filter", entry, labelField("through", query), againstField(query));
  const all = linkWith({ entry_service: null, entry_method: null, label: null });
  const isNarrowed = Boolean(entry_service || entry_method || query.label);
  const toolbar = line(filter, isNarrowed && h("a", { class: "button", href: all }, "All requests"));
  if (overview.totals.requests.calls === 0) {
    const offers = await offersFor(overview, query);
    return stack(
      coverageNotice(overview.coverage),
      toolbar,
      await labelNotice(query),
      // Requests that hang, or that a dead service never got, leave no trace.
      overview.finding.place && findingBanner(overview),
      card(null, null, offers ? empty("No request enters there", null, offers) : nothingHere(overview, isNarrowed)),
      againstCards(overview.against),
      looseCard(overview),
    );
  }
  const against = overview.baseline ? `against ${period(overview.baseline.period)}` : "nothing earlier to compare with";
  return stack(
    coverageNotice(overview.coverage),
    toolbar,
    findingBanner(overview),
    totalTiles(overview),
    againstCards(overview.against),
    h(
      "div",
      { class: "columns" },
      card("Failed requests per second", "by where the failure began; drag to zoom", failuresChart(overview, releases)),
      card("Request latency", `${period(overview.period)}, ${against}`, latencyChart(overview, releases)),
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

/** @param {Overview} overview @param {import("../address.js").Address["query"]} query */
async function offersFor({ reached_from, similar = [] }, query) {
  /** @param {import("schema").Place} place @returns {[string, Record<string, string>]} */
  const offer = ({ service, method }) => [`${service} ${method}`, { entry_service: service, entry_method: method }];
  if (reached_from.length > 0)
    return didYouMean(reached_from.map(offer), "Requests pass through it after entering at:");
  return didYouMean(similar.length > 0 ? similar.map(offer) : await operationOffers(["entry_"], query));
}

/** @param {Overview} overview @param {boolean} isFiltered */
function nothingHere({ stored }, isFiltered) {
  if (!stored) {
    const command = h("code", {}, `reqpath agent --to ${location.origin}`);
    return empty("No traces yet", ["This page fills in a few seconds after the first agent reports: ", command]);
  }
  const everything = {
    ...fixedPeriod(stored.since_ms, stored.until_ms),
    entry_service: null,
    entry_method: null,
    label: null,
  };
  return empty(
    isFiltered ? "No request entered there in this period" : "No requests in this period",
    `The stored traces are from ${period(stored)}.`,
    h("a", { class: "button", href: linkWith(everything) }, "Show all that is stored"),
  );
}

/** No failure among answers that cannot be read is not "0%". @param {import("schema").Totals} totals */
function failedShare({ requests, hidden_requests }) {
  return requests.failed === 0 && hidden_requests > 0 ? "none seen" : percent(requests.failed / requests.calls);
}

/** @param {Overview} overview */
function totalTiles({ totals, baseline, period: covered, stored, settled_until_ms, coverage, against }) {
  // The figures end with the newest trace, which on a cluster may be long ago.
  const hasCeased =
    stored && covered.until_ms >= stored.until_ms && (settled_until_ms ?? 0) > covered.until_ms + QUIET_MS_MIN;
  const failed = coverage.partial_because.length > 0 ? "Failed, of those seen" : "Failed";
  /** @type {[string, (totals: import("schema").Totals) => string][]} */
  const figures = [
    [
      hasCeased ? `Requests, until ${clock(covered.until_ms)}` : "Requests",
      ({ requests }) => rate(requests.per_second),
    ],
    [failed, failedShare],
    ["Median latency", ({ requests }) => quantile(requests.p50_ns)],
    ["99th percentile", ({ requests }) => quantile(requests.p99_ns)],
    [INCOMPLETE, ({ incomplete_share }) => percent(incomplete_share)],
  ];
  const hidden = totals.hidden_requests > 0 && `${count(totals.hidden_requests)} answers unreadable`;
  const then = against?.requests && { ...totals, requests: against.requests };
  return tiles(
    figures.map(([label, show]) => ({
      label,
      value: show(totals),
      note: [
        baseline && `${show(baseline.totals)} before`,
        then && label !== INCOMPLETE && `${show(then)} then`,
        label === failed && hidden,
      ]
        .filter(Boolean)
        .join("; "),
    })),
  );
}

/** @param {Overview} overview @param {import("schema").Release[]} releases */
function failuresChart({ chart, baseline, settled_until_ms, step_ms, steps, failures }, releases) {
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
    releases,
  });
}

/** @param {Overview} overview @param {import("schema").Release[]} releases */
function latencyChart({ chart, baseline, settled_until_ms, steps }, releases) {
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
    format: quantile,
    releases,
  });
}
