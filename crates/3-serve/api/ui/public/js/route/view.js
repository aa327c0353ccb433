// Who needs one route, and when each was last seen.

import { fixedPeriod, linkTo } from "../address.js";
import { get } from "../api.js";
import { h } from "../dom.js";
import { count, counted, percent, period, quantile } from "../format.js";
import { card, chip, coverageNotice, empty, line, notice, placeName, stack, tiles, toned } from "../widgets/blocks.js";
import { filterForm, operationFields } from "../widgets/fields.js";
import { sparkline } from "../widgets/series.js";
import { didYouMean } from "../widgets/suggestions.js";
import { figure, table } from "../widgets/table.js";
import { failedShare, failureTone } from "../widgets/traffic.js";

/** @typedef {import("schema").RoutePage} RoutePage */
/** @typedef {import("schema").Usage} Usage */
/** @typedef {{ name: import("../dom.js").Child, teams: string[], usage: Usage, traces: import("../address.js").Parameters }} Row */

/** @param {import("../address.js").Address} address */
export async function routeView({ query }) {
  const { service, method, since, until } = query;
  const finder = line(filterForm("Show", operationFields(["Service", "Route"], "", query)));
  if (!service || !method) {
    return stack(finder, card(null, null, empty("Who needs a route?", "Name a service and one of its routes.")));
  }
  const page = await get("services/{service}/route", { service, method, since, until });
  if (!page.requests) {
    const offers = didYouMean(page.similar.map((it) => [`${it.service} ${it.method}`, { ...it, outgoing: null }]));
    const nothing = empty(`Nothing was seen of ${service} ${method}`, `Looked at ${period(page.period)}.`, offers);
    return stack(coverageNotice(page.coverage), finder, card(null, null, nothing));
  }
  const unexplained = "Its side was lost, or its agent names the route otherwise.";
  return stack(
    coverageNotice(page.coverage),
    finder,
    line(h("h1", {}, serviceLink(service), toned("muted", ` · ${method}`)), toned("muted", period(page.period))),
    page.by_callers && notice("muted", "As its callers saw it.", "No agent reported a request that it served."),
    page.unexplained > 0 &&
      notice("warn", `No caller is known for ${counted(page.unexplained, "request")}.`, unexplained),
    figures(page.requests),
    card("Callers", "as they saw it", usageTable("Callers", callerRows(page, service, method)), cut(page.callers)),
    card(
      "Entry points",
      "where the traces of its requests begin",
      usageTable("Entry points", entryRows(page, service, method)),
      cut(page.entries),
    ),
    teamsCard(page),
  );
}

/** The service's page has a period of its own. @param {string} service */
const serviceLink = (service) => h("a", { href: linkTo("service", { service, since: null, until: null }) }, service);

/** @param {import("schema").Dependents} dependents */
const cut = ({ left_out }) =>
  left_out > 0 && h("p", { class: "muted more" }, `${count(left_out)} smaller ones are not listed.`);

/** @param {Usage} usage */
function figures(usage) {
  const { calls, failed, p50_ns, p99_ns } = usage.traffic;
  const share = failedShare(usage);
  return tiles([
    { label: "Requests", value: count(calls), note: `last seen ${period(usage.last_seen)}` },
    { label: "Seen to fail", value: percent(share), note: `${count(failed)} in all`, tone: failureTone(share) },
    { label: "Median latency", value: quantile(p50_ns) },
    { label: "99th percentile", value: quantile(p99_ns) },
  ]);
}

/** @param {RoutePage} page @param {string} service @param {string} method @returns {Row[]} */
function callerRows({ callers, from_outside }, service, method) {
  const rows = callers.rows.map(({ service: caller, teams, usage }) => ({
    name: serviceLink(caller),
    teams,
    usage,
    traces: { service, method, side: "called", caller },
  }));
  const [name, traces] = ["outside the monitored hosts", { entry_service: service, entry_method: method }];
  return from_outside ? [{ name: toned("muted", name), teams: [], usage: from_outside, traces }, ...rows] : rows;
}

/** @param {RoutePage} page @param {string} service @param {string} method @returns {Row[]} */
function entryRows({ entries }, service, method) {
  return entries.rows.map(({ entry, is_background, teams, usage }) => ({
    name: [entry && placeName(entry), is_background && [" ", chip("muted", "no user's request")]],
    teams,
    usage,
    traces: { service, method, entry_service: entry?.service, entry_method: entry?.method },
  }));
}

/** @param {string} title @param {Row[]} rows */
function usageTable(title, rows) {
  /** @param {Row} row */
  function lastSeen({ usage: { last_seen }, traces }) {
    const href = linkTo("search", { ...traces, ...fixedPeriod(last_seen.since_ms, last_seen.until_ms) });
    return h("a", { href, title: "Its traces of that time, if they are still stored" }, period(last_seen));
  }
  const rates = (/** @type {Row} */ { usage }) => usage.steps.map(({ per_second }) => per_second);
  if (rows.length === 0) return toned("muted", "None observed.");
  return table(title, rows, [
    { title: "Name", cell: ({ name }) => name },
    { title: "Team", sortBy: ({ teams }) => teams.join(), cell: ({ teams }) => teams.join(", ") || "–" },
    figure("Calls", ({ usage }) => usage.traffic.calls, count),
    figure(
      "Failed",
      ({ usage }) => failedShare(usage),
      (share) => toned(failureTone(share), percent(share)),
    ),
    { title: "Over time", cell: (row) => sparkline(rates(row), "var(--series-4)") },
    { title: "Last seen", sortBy: ({ usage }) => usage.last_seen.until_ms, cell: lastSeen },
  ]);
}

/** @param {RoutePage} page */
function teamsCard({ teams }) {
  const rows = table("Teams", teams, [
    { title: "Team", sortBy: ({ name }) => name, cell: ({ name }) => name },
    { title: "Calls it from", cell: ({ callers }) => callers.join(", ") || "–" },
    { title: "Enters at", cell: ({ entry_services }) => entry_services.join(", ") || "–" },
    { title: "Last seen", sortBy: ({ last_seen }) => last_seen.until_ms, cell: ({ last_seen }) => period(last_seen) },
  ]);
  const none = toned("muted", "None of these services has that label.");
  return card("Teams", "by the label “team”", teams.length > 0 ? rows : none);
}
