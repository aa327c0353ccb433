// What is new, has gone or has changed since the same period at an earlier time.

import { fixedPeriod, linkTo } from "../address.js";
import { h } from "../dom.js";
import { count, period } from "../format.js";
import { card, chip, notice, toned } from "./blocks.js";
import { choiceField } from "./fields.js";
import { table } from "./table.js";

/** @typedef {import("schema").Against} Against */
/** @typedef {import("schema").Change} Change */

const UNSURE = "The calls are few, or a period may be partial";

/** @param {import("../address.js").Address["query"]} query */
export const againstField = (query) =>
  choiceField("against", "against", query, [
    ["", "nothing"],
    ["1h", "an hour before"],
    ["1d", "a day before"],
    ["7d", "a week before"],
  ]);

/** What has gone has a page only in the earlier period. @param {Change} change @param {Against} against */
function linkOf({ subject: { kind, service, name }, now }, against) {
  if (kind === "route") return linkTo("route", { service, method: name, since: null, until: null, label: null });
  const earlier = !now && { ...fixedPeriod(against.period.since_ms, against.period.until_ms), against: null };
  return linkTo("service", { service, ...earlier });
}

/** @param {string} title @param {string} hint @param {import("schema").Changes} changes @param {Against} against */
function changesCard(title, hint, { rows, left_out }, against) {
  /** @param {Change} change */
  function name(change) {
    const { service, callee, name } = change.subject;
    const text = [service, callee && ` → ${callee}`, name && toned("muted", ` ${name}`)];
    return h("a", { href: linkOf(change, against) }, text);
  }
  const how = (/** @type {Change} */ { text, sure }) => [
    text,
    !sure && h("span", { title: UNSURE }, " ", chip("muted", "not sure")),
  ];
  const columns = [
    { title: "What", cell: (/** @type {Change} */ { subject }) => toned("muted", subject.kind) },
    { title: "Name", cell: name },
    { title: "How", cell: how },
  ];
  const cut = left_out > 0 && h("p", { class: "muted more" }, `${count(left_out)} smaller ones are not listed.`);
  return card(title, hint, rows.length > 0 ? table(title, rows, columns, 8) : toned("muted", "Nothing."), cut);
}

/** @param {Against | null | undefined} against */
export function againstCards(against) {
  if (!against) return [];
  const then = period(against.period);
  const causes = against.coverage.partial_because.join("; ");
  if (!against.is_stored) {
    return [notice("muted", "Nothing to compare with.", `No call from ${then} is stored.`, causes && ` (${causes})`)];
  }
  return [
    causes !== "" && notice("warn", "The earlier period may be partial:", `${causes}.`),
    h(
      "div",
      { class: "columns" },
      changesCard("New", `not seen from ${then}`, against.new, against),
      changesCard("Gone", "seen then, and not now", against.gone, against),
    ),
    changesCard("Changed", "by more than chance and the figures' rounding explain", against.changed, against),
  ];
}

/** For the map. @param {Against | null | undefined} against @param {string} service @param {string | null} [callee] */
export const isNew = (against, service, callee = null) =>
  Boolean(against?.new.rows.some(({ subject }) => subject.service === service && (subject.callee ?? null) === callee));
