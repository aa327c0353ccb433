// Any question, in TraceQL.

import { linkWith } from "../address.js";
import { ApiError, get } from "../api.js";
import { h } from "../dom.js";
import { count, percent, period } from "../format.js";
import { card, coverageNotice, empty, notice, stack } from "../widgets/blocks.js";
import { filterForm } from "../widgets/fields.js";
import { table } from "../widgets/table.js";
import { editor } from "./editor.js";
import { seriesCard, tracesCard } from "./results.js";

const LIMIT = 100;
const EXAMPLES = [
  ["Which services fail?", "{ kind = server && status = error } | rate() by (resource.service.name)"],
  ["How slow is each entry point?", "{ nestedSetParent < 0 } | quantile_over_time(duration, 0.95) by (name)"],
  ["Who is answered 404 or 429?", "{ span.http.response.status_code = 404 || span.http.response.status_code = 429 }"],
  ["Which errors were handled?", "{ kind = server && status != error } > { status = error }"],
  ["Which requests make many queries?", "{ span.db.system.name != nil && kind = client } | count() > 10"],
];

/** @param {import("../address.js").Address} address */
export async function queryView({ query }) {
  const { q, since, until, after, step, label } = query;
  const { input, frame } = editor(query);
  const form = card(null, null, filterForm("Run", frame));
  const unused =
    Boolean(label) && notice("muted", "Labels:", `${label} does not narrow a query. Name it as \`resource.KEY\`.`);
  if (!q) return stack(form, unused, examples());
  try {
    return stack(form, unused, ...results(q, await get("query", { q, since, until, after, step, limit: LIMIT })));
  } catch (error) {
    if (!(error instanceof ApiError)) throw error;
    const { mistake } = error;
    if (mistake) input.setSelectionRange(...inUnits(q, mistake));
    const why = mistake ? remark("bad", "Mistake:", q, mistake) : notice("bad", "No answer:", error.message);
    return stack(form, h("div", { role: "alert" }, why));
  }
}

function examples() {
  const rows = table("Examples", EXAMPLES, [
    { title: "Question", cell: ([question]) => question },
    { title: "Query", cell: ([, q]) => h("a", { href: linkWith({ q }) }, h("code", {}, q)) },
  ]);
  return card("Examples", "The language is TraceQL. Tab completes names and values.", rows);
}

/** The API counts characters, and JavaScript 16-bit units. @param {string} text @param {import("schema").Remark} place @returns {[number, number]} */
function inUnits(text, { start, end }) {
  const before = (/** @type {number} */ characters) => [...text].slice(0, characters).join("").length;
  return [before(start), before(end)];
}

/** @param {"warn" | "bad"} tone @param {string} lead @param {string} text @param {import("schema").Remark} about */
function remark(tone, lead, text, about) {
  const [start, end] = inUnits(text, about);
  const marked = h(
    "code",
    { class: "marked" },
    text.slice(0, start),
    h("mark", {}, text.slice(start, end) || " "),
    text.slice(end),
  );
  return notice(tone, lead, about.message, marked);
}

/** @param {string} text @param {import("schema").Answered} answer */
function results(text, answer) {
  const { metric, traces, unsure_share, warnings, coverage } = answer;
  const exact =
    !/\bwith\s*\(/.test(text) && h("a", { href: linkWith({ q: `${text} with(sample=false)` }) }, "Count all");
  const oneIn = metric?.sampled_one_in ?? 1;
  const nothing = card(null, null, empty("No span matches", `From ${period(answer.period)}.`));
  return [
    ...warnings.map((warning) => remark("warn", "Note:", text, warning)),
    coverageNotice(coverage),
    oneIn > 1 && notice("warn", "An estimate", `from one trace in ${count(oneIn)}. `, exact),
    Boolean(unsure_share) &&
      notice(
        "warn",
        "Unsure links:",
        `${percent(unsure_share)} of this is from traces that are incomplete or under 90% sure.`,
      ),
    metric?.series.length ? seriesCard(answer, metric) : traces.length ? tracesCard(answer) : nothing,
  ];
}
