// What may come next in a query, by the text before the cursor.

import { get } from "../api.js";

/** @typedef {{ start: number, choices: string[] }} Completion */

const CHOICES_MAX = 12;
const FUNCTIONS = [
  "rate()",
  "count_over_time()",
  "quantile_over_time(duration, 0.5, 0.99)",
  "histogram_over_time(duration)",
  "avg_over_time(duration)",
  "max_over_time(duration)",
  "min_over_time(duration)",
  "sum_over_time(duration)",
  "count() > 1",
  "max(duration) > 100ms",
  "select(",
  "by(",
  "topk(5)",
];
/** The rare ones may be missing from a sample. */
const KEYWORDS = new Map([
  ["status", ["error", "unset"]],
  ["kind", ["server", "client", "producer", "consumer"]],
]);
const STRINGS = /"(?:[^"\\]|\\.)*"|`[^`]*`/g;

/** Each list is asked for once. @param {{ since?: string, until?: string }} period */
export function completer(period) {
  /** @type {Map<string, Promise<string[]>>} */
  const lists = new Map();

  /** The field works without them. @param {string} key @param {() => Promise<string[]>} load */
  function listed(key, load) {
    const list = lists.get(key) ?? load().catch(() => []);
    lists.set(key, list);
    return list;
  }
  const fields = () => listed("", async () => (await get("query/fields", period)).map(({ name }) => name));
  /** @param {string} field */
  const values = (field) =>
    KEYWORDS.get(field.replace("span:", "")) ?? listed(field, () => get("query/values", { field, ...period }));

  /** @param {string} before @returns {Promise<Completion>} */
  return async (before) => {
    const blanked = before.replace(STRINGS, (text) => "\0".repeat(text.length));
    const isInBraces = blanked.lastIndexOf("{") > blanked.lastIndexOf("}");
    const [, field, value] = (isInBraces && blanked.match(/([\w.:]+)\s*(?:!?=|[<>]=?)\s*("[^"]*|[\w.]*)$/)) || [];
    const typed = value ?? blanked.match(/[\w.:]*$/)?.[0] ?? "";
    const lead = blanked.slice(0, blanked.length - typed.length).trimEnd();
    let all = /** @type {string[]} */ ([]);
    if (field) all = await values(field);
    else if (/["`]/.test(blanked)) all = [];
    else if (isInBraces ? /(\{|\(|&&|\|\||!)$/.test(lead) : /\w\s*\(([^(){}]*,)?$/.test(lead)) all = await fields();
    else if (/[^|]\|$/.test(lead)) all = FUNCTIONS;
    const wanted = typed.replace(/^["]/, "").toLowerCase();
    const place = (/** @type {string} */ choice) => choice.replace(/^"/, "").toLowerCase().indexOf(wanted);
    const fitting = all.includes(typed) ? [] : all.filter((choice) => place(choice) >= 0);
    const choices = fitting.sort((a, b) => Math.sign(place(a)) - Math.sign(place(b))).slice(0, CHOICES_MAX);
    return { start: before.length - typed.length, choices };
  };
}
