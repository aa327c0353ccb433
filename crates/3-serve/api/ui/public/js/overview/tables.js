import { linkTo, linkWith } from "../address.js";
import { h } from "../dom.js";
import { count, counted, duration, percent, rate, signedDuration, words } from "../format.js";
import { chip, line, meter, placeName, swatch, toned } from "../widgets/blocks.js";
import { sparkline } from "../widgets/series.js";
import { figure, table } from "../widgets/table.js";
import { TRAFFIC_COLUMNS } from "../widgets/traffic.js";

/** @typedef {import("schema").Overview} Overview */

/** The last colour stands for all the rest. @param {number} rank */
export const seriesColour = (rank) => `var(--series-${Math.min(rank, 4)})`;

/** @param {string[]} ids */
function exampleLinks(ids) {
  return line(
    ids.map((id) => h("a", { href: linkTo(`trace/${id}`), title: `Trace ${id}` }, h("code", {}, id.slice(-6)))),
  );
}

/** @param {number} leftOut */
function cutNote(leftOut) {
  return leftOut > 0 && h("p", { class: "muted more" }, `${counted(leftOut, "smaller group")} not listed.`);
}

/** @param {Overview} overview @param {import("../address.js").Address["query"]} query */
export function failuresTable({ failures, failures_left_out }, { entry_service, entry_method }) {
  if (failures.length === 0) return toned("muted", "No request was seen to fail in this period.");
  const colour = (/** @type {import("schema").FailureGroup} */ row) => seriesColour(failures.indexOf(row));
  /** @param {import("schema").FailureGroup} row */
  const search = ({ place }) =>
    linkTo("search", { failure_service: place.service, failure_method: place.method, entry_service, entry_method });
  const rows = table(
    "Failures",
    failures,
    [
      {
        title: "Began in",
        cell: (row) => [swatch(colour(row)), h("a", { href: search(row) }, placeName(row.place))],
      },
      {
        title: "How",
        cell: ({ fault, address, sure }) =>
          line(words(fault), toned("muted", address), !sure && chip("warn", "not certain")),
      },
      figure(
        "Share",
        ({ share }) => share,
        (share) => [percent(share), meter("bad", share)],
      ),
      figure("Requests", ({ requests }) => requests, count),
      figure("Rate", ({ per_second }) => per_second, rate),
      {
        title: "Before",
        numeric: true,
        cell: ({ baseline_per_second: before }) => (before == null ? "–" : rate(before)),
      },
      { title: "Over time", cell: (row) => sparkline(row.steps, colour(row)) },
      { title: "Examples", cell: ({ examples }) => exampleLinks(examples) },
    ],
    6,
  );
  return [rows, cutNote(failures_left_out)];
}

/** @param {Overview} overview @param {import("../address.js").Address["query"]} query */
export function slowdownsTable({ slowdowns, slowdowns_left_out, baseline }, { entry_service, entry_method }) {
  if (!baseline) return toned("muted", "This needs some seconds of earlier traffic to compare with.");
  if (slowdowns.length === 0) return toned("muted", "No part of a request was seen to take longer than before.");
  const search = (/** @type {import("schema").Place} */ { service, method }) =>
    linkTo("search", { service, method, entry_service, entry_method, order: "slowest" });
  const rows = table(
    "Slowdowns",
    slowdowns,
    [
      { title: "Spent in", cell: ({ place, named }) => h("a", { href: search(named) }, placeName(place)) },
      figure(
        "Share",
        ({ share }) => share,
        (share) => [percent(share), meter("warn", share)],
      ),
      figure("Added", ({ added_ns }) => added_ns, signedDuration),
      figure("In all", ({ mean_ns }) => mean_ns, duration),
      figure("Before", ({ mean_ns, added_ns }) => mean_ns - added_ns, duration),
    ],
    5,
  );
  return [rows, cutNote(slowdowns_left_out)];
}

/** @param {string} title @param {Overview["entries"]} roots @param {(entry: Record<string, string>) => string} link */
function rootsTable(title, roots, link) {
  return table(title, roots, [
    {
      title: "Endpoint",
      sortBy: ({ place }) => `${place.service} ${place.method}`,
      cell: ({ place }) =>
        h("a", { href: link({ entry_service: place.service, entry_method: place.method }) }, placeName(place)),
    },
    ...TRAFFIC_COLUMNS,
  ]);
}

/** @param {Overview} overview */
export function entriesTable({ entries, entries_left_out }) {
  return [rootsTable("Entry points", entries, linkWith), cutNote(entries_left_out)];
}

/** @param {Overview} overview */
export function looseTable({ loose, loose_left_out }) {
  return [rootsTable("Calls outside requests", loose, (entry) => linkTo("search", entry)), cutNote(loose_left_out)];
}
