// What the matcher has learned about a host's instances.

import { linkTo } from "../address.js";
import { get } from "../api.js";
import { h, percentOf } from "../dom.js";
import { count, duration } from "../format.js";
import { card, empty, line, stack, toned } from "../widgets/blocks.js";
import { logScale } from "../widgets/plot.js";
import { figure, table } from "../widgets/table.js";
import { accuracy, evidenceOf } from "./tables.js";

/** @typedef {import("schema").PlanStep} Step */

/** @param {string} host @param {string | undefined} name */
export async function plansView(host, name) {
  const instances = (await get("instances", { host })).filter(({ instance }) => !name || instance === name);
  const back = h("a", { href: linkTo("health") }, "Back to health");
  if (instances.length === 0)
    return card(null, null, empty(`Nothing is known of ${name ?? host}`, "No node is linking its calls.", back));
  return stack(back, instances.flatMap(instanceCards));
}

/** @param {import("schema").InstanceHealth} report */
function instanceCards(report) {
  const { host, service, instance, concurrency, plan_steps: steps } = report;
  const title = h(
    "div",
    {},
    h("h1", {}, h("strong", {}, instance), ` of ${service}, on ${host}`),
    line(toned("muted", `${count(concurrency)} requests at once. Expected accuracy:`), accuracy(report)),
    toned("muted", evidenceOf(report)),
  );
  const heading = h(
    "div",
    { class: "line spread" },
    title,
    h("a", { class: "button", href: linkTo("search", { instance }) }, "Its traces"),
  );
  if (steps.length === 0) return [heading, card(null, null, toned("muted", "No call plan has been learned yet."))];
  const scale = logScale(steps.flatMap(({ gap_ns }) => gap_ns));
  const methods = [...new Set(steps.map(({ method }) => method))];
  const plans = methods.map((method) =>
    card(
      method,
      "its learned call plan",
      planTable(
        `${instance} ${method}`,
        steps.filter((step) => step.method === method),
        scale,
      ),
    ),
  );
  return [heading, ...plans];
}

/** @param {Step} step @param {import("../widgets/plot.js").Scale} scale */
function spread({ gap_ns }, scale) {
  const [p10, p50, p90, p99] = gap_ns.map(scale.share);
  /** @param {string} kind @param {number} from @param {number} to */
  const bar = (kind, from, to) =>
    h("span", { class: `bar ${kind}`, style: { left: percentOf(from), width: percentOf(to - from) } });
  const title = `10%, 50%, 90% and 99% of gaps are under ${gap_ns.map(duration).join(", ")}`;
  return h(
    "div",
    { class: "spread-plot", title },
    bar("client", p90, p99),
    bar("server", p10, p90),
    bar("median", p50, p50),
  );
}

const STEPS_SHOWN = 40;

/** @param {string} name @param {Step[]} steps @param {import("../widgets/plot.js").Scale} scale */
function planTable(name, steps, scale) {
  return table(
    name,
    steps,
    [
      { title: "After", cell: ({ after }) => after ?? toned("muted", "the request") },
      { title: "When", cell: ({ trigger }) => toned("muted", trigger) },
      { title: "It sends", cell: ({ call }) => h("strong", {}, call ?? "its response") },
      figure(
        "Per request",
        ({ per_request }) => per_request,
        (times) => times.toFixed(2),
      ),
      figure("Median gap", ({ gap_ns }) => gap_ns[1], duration),
      figure("99th", ({ gap_ns }) => gap_ns[3], duration),
      {
        title: `Gaps, from ${duration(scale.ticks[0])} to ${duration(scale.ticks.at(-1))} on a log scale`,
        cell: (step) => spread(step, scale),
      },
    ],
    STEPS_SHOWN,
  );
}
