import { percent, quantile, rate } from "../format.js";
import { chip, toned } from "./blocks.js";
import { figure } from "./table.js";

/** @typedef {{ traffic: import("schema").Traffic }} Row */

/** @param {Row} row */
export const failedShare = ({ traffic }) => (traffic.calls ? traffic.failed / traffic.calls : 0);

/** @param {number} share @returns {import("./blocks.js").Tone} */
export function failureTone(share) {
  if (share >= 0.05) return "bad";
  return share >= 0.005 ? "warn" : "";
}

/** @type {import("./table.js").Column<Row>[]} */
export const TRAFFIC_COLUMNS = [
  figure("Rate", ({ traffic }) => traffic.per_second, rate),
  figure("Failed", failedShare, (share) => toned(failureTone(share), percent(share))),
  figure(
    "Median",
    ({ traffic }) => traffic.p50_ns ?? 0,
    (_, { traffic }) => quantile(traffic.p50_ns),
  ),
  figure(
    "99th",
    ({ traffic }) => traffic.p99_ns ?? 0,
    (_, { traffic }) => quantile(traffic.p99_ns),
  ),
];

/** A host tells of about one a second, so their number says little. @param {{ refusals?: number }} row */
export const refusalsChip = ({ refusals = 0 }) => refusals > 0 && [" ", chip("bad", "refused connections")];

/** Rarer answers are part of any route's day. */
const STATUS_SHARE_MIN = 0.01;

/** The commonest answers that were no success, with their shares. @param {import("schema").ServiceRow} row */
export function statusChips({ statuses = [], traffic }) {
  const common = statuses.filter(({ calls }) => calls >= STATUS_SHARE_MIN * traffic.calls).slice(0, 2);
  return common.flatMap((it) => {
    const share = it.calls / traffic.calls;
    const tone = it.class !== "3xx" && share >= 0.5 ? "warn" : "muted";
    return [" ", chip(tone, `${it.class === "grpc" ? "gRPC " : ""}${it.status}: ${percent(share)}`)];
  });
}
