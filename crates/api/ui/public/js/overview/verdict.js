import { linkTo } from "../address.js";
import { h } from "../dom.js";
import { count, counted, duration, percent, period, rate } from "../format.js";
import { verdict } from "../widgets/blocks.js";

/** @typedef {import("schema").Overview} Overview */

/** @param {Overview} overview */
export function overviewVerdict(overview) {
  const { finding, totals, failures, slowdowns } = overview;
  if (finding === "failing") return failing(overview, failures[0]);
  if (finding === "slow") return slow(slowdowns[0]);
  const failed = totals.failed ? `${count(totals.failed)} of them failed, no more than usual` : "none of them failed";
  return verdict("good", "Nothing new is failing or slow", `${counted(totals.requests, "request")} from ${period(overview.period)}; ${failed}.`);
}

/** @param {import("schema").Place} place */
function culprit({ service }) {
  return h("strong", { id: "culprit" }, service);
}

/** @param {import("schema").Place} place @param {string | null | undefined} example @param {string} kind */
function nextSteps({ service }, example, kind) {
  return [
    example && h("a", { class: "button primary", href: linkTo(`trace/${example}`) }, `Open a ${kind} request`),
    h("a", { class: "button", href: linkTo("map", { service }) }, "Show on the map"),
  ];
}

/** @param {Overview} overview @param {import("schema").FailureGroup} worst */
function failing({ totals, failures }, worst) {
  const share = failures.filter(({ service }) => service === worst.service).reduce((sum, { share }) => sum + share, 0);
  const headline = [culprit(worst), ` is where ${percent(Math.min(1, share))} of ${counted(totals.failed, "failed request")} began`];
  const before = worst.baseline_per_second == null ? "" : ` (${rate(worst.baseline_per_second)} before)`;
  const unseen = worst.unobserved ? " It has no agent, so the cause may lie beyond it." : "";
  const detail = `Most often in ${worst.method}, at ${rate(worst.per_second)}${before}.${unseen}`;
  return verdict("bad", headline, detail, ...nextSteps(worst, worst.examples[0], "failed"));
}

/** @param {import("schema").Slowdown} worst */
function slow(worst) {
  const headline = [culprit(worst), ` adds ${duration(worst.added_ns)} to the average request`];
  const detail = `That is ${percent(worst.share)} of all added time, in ${worst.method}. Failures have not risen.`;
  return verdict("warn", headline, detail, ...nextSteps(worst, worst.example, "slow"));
}
