import { linkTo, linkWith } from "../address.js";
import { h } from "../dom.js";
import { count, counted, duration, percent, rate, signedDuration, words } from "../format.js";
import { chip, line, meter, operationName, swatch, toned } from "../widgets/blocks.js";
import { sparkline } from "../widgets/series.js";
import { figure, table } from "../widgets/table.js";
import { TRAFFIC_COLUMNS } from "../widgets/traffic.js";

/** @typedef {import("schema").Overview} Overview */

/** The last colour stands for all the rest. @param {number} rank */
export const seriesColour = (rank) => `var(--series-${Math.min(rank, 4)})`;

/** @param {import("schema").Place} place @param {string} link */
function placeLink(place, link) {
  return [h("a", { href: link }, operationName(place)), " ", place.unobserved && chip("muted", "no agent")];
}

/** @param {string[]} ids */
function exampleLinks(ids) {
  return line(ids.map((id) => h("a", { href: linkTo(`trace/${id}`), title: `Trace ${id}` }, h("code", {}, id.slice(-6)))));
}

/** @param {number} leftOut */
function cutNote(leftOut) {
  return leftOut > 0 && h("p", { class: "muted more" }, `${counted(leftOut, "smaller group")} not listed.`);
}

/** @param {Overview} overview @param {import("../address.js").Address["query"]} query */
export function failuresTable({ failures, failures_left_out }, { service, method }) {
  if (failures.length === 0) return toned("muted", "No request failed in this period.");
  const colour = (/** @type {import("schema").FailureGroup} */ row) => seriesColour(failures.indexOf(row));
  const search = (/** @type {import("schema").Place} */ place) =>
    linkTo("search", { failure_service: place.service, failure_method: place.method, service, method });
  const rows = table("Failures", failures, [
    { title: "First failure", cell: (row) => [swatch(colour(row)), placeLink(row, search(row))] },
    { title: "How", cell: ({ reasons }) => reasons.slice(0, 2).map(words).join(", ") },
    figure("Share", ({ share }) => share, (share) => [percent(share), meter("bad", share)]),
    figure("Requests", ({ requests }) => requests, count),
    figure("Now", ({ per_second }) => per_second, rate),
    { title: "Before", numeric: true, cell: ({ baseline_per_second: before }) => (before == null ? "–" : rate(before)) },
    { title: "Over time", cell: (row) => sparkline(row.steps, colour(row)) },
    { title: "Examples", cell: ({ examples }) => exampleLinks(examples) },
  ], 6);
  return [rows, cutNote(failures_left_out)];
}

/** @param {Overview} overview */
export function slowdownsTable({ slowdowns, baseline }) {
  if (!baseline) return toned("muted", "This needs some seconds of earlier traffic to compare with.");
  if (slowdowns.length === 0) return toned("muted", "No part of a request takes longer than before.");
  const search = (/** @type {import("schema").Place} */ { service, method, unobserved }) =>
    linkTo("search", { service: unobserved ? null : service, method, order: "slowest" });
  return table("Slowdowns", slowdowns, [
    { title: "Spent in", cell: (row) => placeLink(row, search(row)) },
    figure("Share", ({ share }) => share, (share) => [percent(share), meter("warn", share)]),
    figure("Added", ({ added_ns }) => added_ns, signedDuration),
    figure("Now", ({ mean_ns }) => mean_ns, duration),
    figure("Before", ({ baseline_mean_ns }) => baseline_mean_ns, duration),
    { title: "Example", cell: ({ example }) => exampleLinks(example ? [example] : []) },
  ], 5);
}

/** @param {Overview} overview */
export function entriesTable({ entries, entries_left_out }) {
  const rows = table("Entry points", entries, [
    {
      title: "Endpoint",
      sortBy: ({ service, method }) => `${service} ${method}`,
      cell: (row) => h("a", { href: linkWith({ service: row.service, method: row.method }) }, operationName(row)),
    },
    ...TRAFFIC_COLUMNS,
  ]);
  return [rows, cutNote(entries_left_out)];
}
