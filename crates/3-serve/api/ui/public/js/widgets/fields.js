import { go, linkWith } from "../address.js";
import { get } from "../api.js";
import { h } from "../dom.js";
import { dateTime } from "../format.js";

/** @typedef {import("../address.js").Address["query"]} Query */

const INLINE_FIELDS_MAX = 4;

/** @param {string} label @param {string} name @param {Query} query @param {string} placeholder */
export function textField(label, name, query, placeholder = "any") {
  const input = h("input", { name, value: query[name], placeholder, autocomplete: "off", spellcheck: "false" });
  return h("label", {}, label, input);
}

/** @param {string} label @param {string} name @param {Query} query @param {[string, string][]} choices */
export function choiceField(label, name, query, choices) {
  // An address may hold a value that is not on offer.
  const given = query[name] ?? "";
  const all = choices.some(([value]) => value === given) ? choices : [...choices, [given, given]];
  const options = all.map(([value, text]) => h("option", { value, selected: value === query[name] }, text));
  return h("label", {}, label, h("select", { name }, options));
}

/** Suggestions are fetched when the field is entered. @param {HTMLLabelElement} field @param {() => Promise<string[]>} names */
function suggesting(field, names) {
  const input = /** @type {HTMLInputElement} */ (field.control);
  const list = h("datalist", { id: `${input.name}-names` });
  input.setAttribute("list", list.id);
  input.addEventListener("focus", async () => {
    // The field works without them, and the view's own request reports an outage.
    const found = await names().catch(() => []);
    list.replaceChildren(...found.map((value) => h("option", { value })));
  });
  field.append(list);
  return field;
}

/** @param {string} label @param {string} name @param {Query} query */
export function serviceField(label, name, query) {
  return suggesting(textField(label, name, query), () => get("services"));
}

/** @param {string} label @param {string} name @param {Query} query */
export function instanceField(label, name, query) {
  const names = async () => [...new Set((await get("instances")).map(({ instance }) => instance))].sort();
  return suggesting(textField(label, name, query), names);
}

/** @param {string} label @param {Query} query */
export function labelField(label, query, name = "label") {
  const pairs = async () => {
    const service = /** @type {HTMLInputElement | null} */ (
      document.querySelector("main [name=service]")
    )?.value.trim();
    const { keys } = await get("labels", { since: query.since, until: query.until, service });
    return keys.flatMap(({ key, values }) => values.map((value) => `${key}=${value}`));
  };
  return suggesting(textField(label, name, query, "such as version=2"), pairs);
}

/** Only while the address has such labels, beside those of its service. @param {Query} query */
export const throughField = (query) =>
  Boolean(query.through) && labelField("and, in any service, labels", query, "through");

/** A label's key, as the parameter `by`. @param {string} label @param {Query} query */
export function keyField(label, query) {
  const keys = async () => (await get("labels", { since: query.since, until: query.until })).keys.map((it) => it.key);
  return suggesting(textField(label, "by", query, "such as team"), keys);
}

/** `version=2, zone="a" team=x` as the API takes it. @param {string | undefined} labels */
export const listOf = (labels = "") =>
  labels
    .split(/,\s*(?=[^,=]+=)|\s+(?=[\w./-]+!?=)/)
    .filter(Boolean)
    .map((label) => label.replace(/^([^="]*=)?"(.+)"$/, "$1$2"));

/**
 * A service and one of its methods, as the parameters `${prefix}service` and `${prefix}method`.
 * @param {[string, string]} labels @param {string} prefix @param {Query} query
 */
export function operationFields([serviceLabel, methodLabel], prefix, query) {
  const service = serviceField(serviceLabel, `${prefix}service`, query);
  const chosen = () => /** @type {HTMLInputElement} */ (service.control).value.trim();
  return [
    service,
    suggesting(textField(methodLabel, `${prefix}method`, query), () => get("methods", { service: chosen() })),
  ];
}

/** `203.0.113.7:443` and `[2001:db8::1]:443` without their ports. @param {string} text */
function withoutPort(text) {
  const [, v6, v4] = text.match(/^\[(.+)\](?::\d+)?$|^([\d.]+):\d+$/) ?? [];
  return v6 ?? v4 ?? text;
}

/** The pages print times in the browser's zone, and today's without their day. @param {string} text */
function withZone(text) {
  const [, day = dateTime(Date.now()).slice(0, 10), time] =
    text.match(/^(?:([\d-]{10})[ T])?(\d\d:\d\d(?::\d\d)?)$/) ?? [];
  const ms = Date.parse(`${day}T${time}`);
  return Number.isNaN(ms) ? text : new Date(ms).toISOString();
}

const AS_THE_API_TAKES = new Map([
  ["client", withoutPort],
  ["at", withZone],
]);

/** Goes to this view with the filters as they are typed, and these changes. @param {import("../address.js").Parameters} changes */
export function applyFilters(changes = {}) {
  const form = /** @type {HTMLFormElement | null} */ (document.querySelector("main form"));
  const typed = [...new FormData(form ?? undefined)].map(([name, value]) => {
    const text = String(value).trim();
    return [name, AS_THE_API_TAKES.get(name)?.(text) ?? text];
  });
  go(linkWith({ ...Object.fromEntries(typed), ...changes }));
}

/** A view has at most one. @param {string} action @param {import("../dom.js").Child[]} fields */
export function filterForm(action, ...fields) {
  /** @param {Event} event */
  function onsubmit(event) {
    event.preventDefault();
    applyFilters();
  }
  return h(
    "form",
    { class: fields.flat().length > INLINE_FIELDS_MAX ? "fields" : "line inline", onsubmit },
    ...fields,
    h("div", {}, h("button", { class: "primary" }, action)),
  );
}
