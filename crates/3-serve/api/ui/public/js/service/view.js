// One service over time. Every row leads to its traces, and can take the charts' place.

import { linkTo, linkWith } from "../address.js";
import { get } from "../api.js";
import { h } from "../dom.js";
import { count, counted, duration, percent, period, quantile, rate } from "../format.js";
import { againstCards, againstField } from "../widgets/against.js";
import { card, coverageNotice, empty, line, notice, stack, tiles, toned } from "../widgets/blocks.js";
import { filterForm, labelField, listOf, serviceField } from "../widgets/fields.js";
import { seriesChart, sparkline } from "../widgets/series.js";
import { didYouMean, labelNotice, nearNames } from "../widgets/suggestions.js";
import { figure, table } from "../widgets/table.js";
import { failedShare, failureTone, refusalsChip, statusChips, TRAFFIC_COLUMNS } from "../widgets/traffic.js";
import { strainCard } from "./strain.js";

/** @typedef {import("schema").ServicePage} ServicePage */
/** @typedef {import("schema").ServiceRow} Row */
/** @typedef {import("../address.js").Parameters} Parameters */
/**
 * @typedef {object} Section
 * @property {"routes" | "versions" | "instances" | "callers" | "callees" | "calls"} key
 * @property {string} title
 * @property {string | null} hint
 * @property {(row: Row, service: string) => Parameters} traces
 * @property {boolean} [isOfServices]
 */

/** @type {Section[]} */
const SECTIONS = [
  { key: "routes", title: "Routes", hint: null, traces: ({ name }, service) => ({ service, method: name }) },
  {
    key: "versions",
    title: "Versions",
    hint: null,
    traces: ({ name }, service) => ({ service, label: `version=${name}` }),
  },
  {
    key: "instances",
    title: "Instances",
    hint: "with their hosts",
    traces: ({ name, detail }, service) => ({ service, instance: name, label: `host=${detail}` }),
  },
  {
    key: "calls",
    title: "Calls that it makes",
    hint: "by callee and method",
    traces: ({ name, detail }, caller) => ({ service: name, method: detail, side: "called", caller }),
  },
  {
    key: "callers",
    title: "Callers",
    hint: "as they saw it",
    traces: ({ name }, service) => ({ service, side: "called", caller: name }),
    isOfServices: true,
  },
  {
    key: "callees",
    title: "Callees",
    hint: null,
    traces: ({ name }, caller) => ({ service: name, side: "called", caller }),
    isOfServices: true,
  },
];

/** @param {Row} row */
const titleOf = ({ name, detail }) => (detail ? `${name} ${detail}` : name);

/** @param {import("../address.js").Address} address */
export async function serviceView({ query }) {
  const { service, since, until, against } = query;
  const scope = { since, until, against, label: listOf(query.label) };
  const finder = filterForm(
    "Show",
    serviceField("Service", "service", query),
    labelField("in requests through", query),
    againstField(query),
  );
  if (!service) return stack(line(finder), await allServices(scope, query));
  const page = await get("services/{service}", { service, ...scope });
  const around = h("a", { class: "button", href: linkTo("map", { service }) }, "On the map");
  if (!page.requests && page.calls.rows.length === 0) {
    const near = nearNames(service, await get("services")).filter((name) => name !== service);
    const offers = didYouMean(near.map((name) => [name, { service: name }])) || "Try a longer period.";
    const nothing = empty(`Nothing was seen of ${service}`, `Looked at ${period(page.period)}.`, offers);
    return stack(
      coverageNotice(page.coverage),
      line(finder),
      await labelNotice(query),
      card(null, null, nothing),
      againstCards(page.against),
    );
  }
  const section = SECTIONS.find(({ key }) => key === query.chart);
  const chosen = section && page[section.key].rows.find((row) => titleOf(row) === query.row);
  const [shown, traces] = chosen ? [chosen, section.traces(chosen, service)] : [page.requests, { service }];
  const search = (/** @type {string} */ text, /** @type {Parameters} */ more) =>
    h("a", { class: "button", href: linkToTraces(page, { ...traces, ...more }) }, text);
  const whole = chosen && h("a", { class: "button", href: linkWith({ chart: null, row: null }) }, "Whole service");
  const title = h("h1", {}, service, chosen && toned("muted", ` · ${titleOf(chosen)}`));
  const cards = SECTIONS.filter(({ key }) => page[key].rows.length > 0).map((it) => rowsCard(it, page, service));
  return stack(
    coverageNotice(page.coverage),
    line(finder, around),
    line(
      title,
      search("Traces", {}),
      search("Failed", { failed: true }),
      search("Slowest", { order: "slowest" }),
      query.chart === "routes" && chosen && routeLink(service, chosen, { class: "button" }, "Who needs it"),
      whole,
      shown && statusChips(shown),
    ),
    page.by_callers && notice("muted", "As its callers saw it.", "No agent reported a request that it served."),
    shown
      ? [figures(shown, chosen ? null : page.against?.requests), charts(shown, page)]
      : notice("muted", "It served no request.", "It only makes calls."),
    againstCards(page.against),
    h("div", { class: "columns wide" }, cards),
    strainCard(page.strains ?? []),
    page.statements.length > 0 && statementsCard(page),
  );
}

/** That page looks at all that is stored. @param {string} service @param {Row} route @param {import("../dom.js").Attributes} attributes @param {string} text */
function routeLink(service, route, attributes, text) {
  const href = linkTo("route", { service, method: route.name, since: null, until: null, label: null });
  return h("a", { href, ...attributes }, text);
}

/** The figures are of single spans, and so is the search. @param {ServicePage} page @param {Parameters} spans */
const linkToTraces = (page, spans) => linkTo("search", { side: page.by_callers ? "called" : "served", ...spans });

/** @param {Parameters} scope @param {import("../address.js").Address["query"]} query */
async function allServices(scope, query) {
  const map = await get("map", scope);
  const rows = map.services.map((it) => (it.traffic.calls > 0 ? it : { ...it, traffic: it.called }));
  if (rows.length === 0) {
    return [
      await labelNotice(query),
      card(null, null, empty("No calls were seen in this period", "Try a longer period.")),
    ];
  }
  const name = {
    title: "Service",
    sortBy: (/** @type {{ name: string }} */ row) => row.name,
    cell: (/** @type {{ name: string }} */ row) => h("a", { href: linkWith({ service: row.name }) }, row.name),
  };
  const hint = `those where most failures began, then the busiest; ${period(map.period)}`;
  const list = card(counted(rows.length, "service"), hint, table("Each service", rows, [name, ...TRAFFIC_COLUMNS], 25));
  return [coverageNotice(map.coverage), list, ...againstCards(map.against)];
}

/** @param {Row} row @param {import("schema").Traffic | null | undefined} then */
function figures({ traffic }, then) {
  /** @param {string} label @param {(traffic: import("schema").Traffic) => string} show @param {number} [all] */
  function tile(label, show, all) {
    const notes = [all !== undefined && `${count(all)} in all`, then && `${show(then)} then`];
    return { label, value: show(traffic), note: notes.filter(Boolean).join("; ") };
  }
  const failed = tile("Seen to fail", (traffic) => percent(failedShare({ traffic })), traffic.failed);
  return tiles([
    tile("Requests", ({ per_second }) => rate(per_second), traffic.calls),
    { ...failed, tone: failureTone(failedShare({ traffic })) },
    tile("Median latency", ({ p50_ns }) => quantile(p50_ns)),
    tile("99th percentile", ({ p99_ns }) => quantile(p99_ns)),
  ]);
}

/** @param {Row} row @param {ServicePage} page */
function charts({ steps }, page) {
  const frame = { period: page.period, baseline: null, settledUntilMs: page.settled_until_ms, releases: page.releases };
  const failed = steps.map((traffic) => traffic.per_second * failedShare({ traffic }));
  const others = steps.map(({ per_second }, step) => per_second - failed[step]);
  const requests = [
    { name: "failed", colour: "var(--bad)", values: failed },
    { name: "others", colour: "var(--series-4)", values: others },
  ];
  const latencies = [
    { name: "99th percentile", colour: "var(--series-2)", values: steps.map(({ p99_ns }) => p99_ns ?? null) },
    { name: "median", colour: "var(--accent)", values: steps.map(({ p50_ns }) => p50_ns ?? null) },
  ];
  const bars = seriesChart({ ...frame, label: "Requests over time", kind: "bars", series: requests, format: rate });
  const curves = seriesChart({
    ...frame,
    label: "Latency over time",
    kind: "curves",
    series: latencies,
    format: quantile,
  });
  return h(
    "div",
    { class: "columns" },
    card("Requests per second", "drag to zoom", bars),
    card("Latency", period(page.period), curves),
  );
}

/** @param {Section} section @param {ServicePage} page @param {string} service */
function rowsCard({ key, title, hint, traces, isOfServices }, page, service) {
  const { rows, left_out } = page[key];
  /** @param {Row} row */
  function name(row) {
    const href = isOfServices ? linkTo("service", { service: row.name }) : linkToTraces(page, traces(row, service));
    return [
      h("a", { href, title: titleOf(row) }, row.name, row.detail && toned("muted", ` ${row.detail}`)),
      key === "routes" && [
        " ",
        routeLink(service, row, { class: "chip muted", "aria-label": `Who needs ${row.name}` }, "callers"),
      ],
      refusalsChip(row),
      statusChips(row),
    ];
  }
  /** @param {Row} row */
  function overTime(row) {
    const isFailing = failureTone(failedShare(row)) !== "";
    const values = row.steps.map(({ failed, per_second }) => (isFailing ? failed : per_second));
    const link = { href: linkWith({ chart: key, row: titleOf(row) }), "aria-label": `Chart ${titleOf(row)}` };
    return h("a", link, sparkline(values, isFailing ? "var(--bad)" : "var(--series-4)"));
  }
  const columns = [
    { title: "Name", sortBy: titleOf, cell: name },
    ...TRAFFIC_COLUMNS,
    { title: "Over time", help: "Failures if there are any, else requests. Choose one to chart it", cell: overTime },
  ];
  const cut = left_out > 0 && h("p", { class: "muted more" }, `${count(left_out)} smaller ones are not listed.`);
  return card(title, hint, table(title, rows, columns, 8), cut);
}

/** @param {ServicePage} page */
function statementsCard({ statements }) {
  const rows = table("Statements", statements, [
    { title: "Statement", cell: ({ text }) => h("code", { title: text }, text) },
    figure("Sampled", ({ sampled }) => sampled, count),
    figure("Mean", ({ mean_ns }) => mean_ns, duration),
    figure(
      "Slowest",
      ({ slowest_ns }) => slowest_ns,
      (ns, { example, example_span, may_be_slower }) =>
        h("a", { href: linkTo(`trace/${example}`, { span: example_span }) }, may_be_slower && "≥", duration(ns)),
    ),
  ]);
  const isSampled = statements.some(({ may_be_slower }) => may_be_slower);
  const caution = "A time with ≥ is a lower bound, so the true order by the slowest may differ. Try a shorter period.";
  const source = isSampled ? "from its slowest traces and an even sample of the rest, " : "";
  return card("Statements", `${source}most time first`, rows, isSampled && h("p", { class: "muted more" }, caution));
}
