// Small building blocks that every view shares.

import { linkTo } from "../address.js";
import { h, percentOf } from "../dom.js";

/** @typedef {import("../dom.js").Child} Child */
/** @typedef {"good" | "warn" | "bad" | "muted" | ""} Tone */

/** @param {Child[]} children */
export const stack = (...children) => h("div", { class: "stack" }, ...children);

/** @param {Child[]} children */
export const line = (...children) => h("div", { class: "line" }, ...children);

/** @param {Tone} tone @param {Child[]} children */
export const toned = (tone, ...children) => h("span", { class: tone }, ...children);

/** @param {Tone} tone @param {string} text */
export const chip = (tone, text) => h("span", { class: `chip ${tone}` }, text);

/** @param {string} colour */
export const swatch = (colour) => h("span", { class: "swatch", style: { background: colour } });

/** @param {Tone} tone @param {number} share */
export function meter(tone, share) {
  return h("span", { class: `meter ${tone}` }, h("span", { style: { width: percentOf(Math.min(1, share)) } }));
}

/** @param {string | null} title @param {Child} hint @param {Child[]} children */
export function card(title, hint, ...children) {
  const header = title && h("header", {}, h("h2", {}, title), toned("muted", hint));
  return h("section", { class: "card", "aria-label": title }, header, ...children);
}

/** @param {string} title @param {Child} advice @param {Child[]} actions */
export function empty(title, advice, ...actions) {
  return h("div", { class: "empty" }, h("h2", {}, title), h("p", {}, advice), ...actions);
}

/** @param {Tone} tone @param {string} lead @param {Child[]} children */
export function notice(tone, lead, ...children) {
  return h("div", { class: `notice ${tone}`, role: "note" }, h("strong", {}, lead), " ", h("span", {}, ...children));
}

/**
 * A view's conclusion, in one sentence.
 * @param {{ tone: Tone, label: string, isSure?: boolean }} look The label says in words what the colour does.
 * @param {Child} headline @param {Child} detail @param {Child[]} actions
 */
export function verdict({ tone, label, isSure = true }, headline, detail, ...actions) {
  const text = h("div", {}, h("small", {}, label), h("h1", {}, headline), h("p", {}, detail));
  return h("section", { class: `verdict ${tone} ${isSure ? "" : "unsure"}` }, text, ...actions);
}

/** @param {{ label: string, value: string, note?: string | false, tone?: Tone }[]} figures */
export function tiles(figures) {
  const drawn = figures.map(({ label, value, note, tone = "" }) =>
    card(null, null, toned("muted", label), h("div", { class: `value ${tone}` }, value), toned("muted", note)),
  );
  return h("div", { class: "tiles" }, drawn);
}

/** Those with no value are left out. @param {[string, Child][]} pairs */
export function facts(pairs) {
  const known = pairs.filter(([, value]) => value !== false && value != null);
  return h(
    "dl",
    { class: "facts" },
    known.map(([name, value]) => [h("dt", {}, name), h("dd", {}, value)]),
  );
}

/** An arrow marks a call that the service makes. @param {{ service: string, method: string, outgoing?: boolean }} place */
export function placeName({ service, method, outgoing }) {
  const title = outgoing ? `${service} calling ${method}` : `${service} ${method}`;
  return h("span", { title }, h("strong", {}, service), outgoing ? " → " : " ", method);
}

/** Says why a result may lack traces. @param {import("schema").Coverage} coverage */
export function coverageNotice({ partial_because }) {
  const health = h("a", { href: linkTo("health") }, "See health");
  return partial_because.length > 0 && notice("warn", "May be partial:", `${partial_because.join("; ")}. `, health);
}
