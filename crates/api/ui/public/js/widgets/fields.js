import { go, linkWith } from "../address.js";
import { get } from "../api.js";
import { h } from "../dom.js";

/** @typedef {import("../address.js").Address["query"]} Query */

const INLINE_FIELDS_MAX = 2;

/** @param {string} label @param {string} name @param {Query} query @param {string} placeholder */
export function textField(label, name, query, placeholder = "any") {
  const input = h("input", { name, value: query[name], placeholder, autocomplete: "off", spellcheck: "false" });
  return h("label", {}, label, input);
}

/** @param {string} label @param {string} name @param {Query} query @param {[string, string][]} choices */
export function choiceField(label, name, query, choices) {
  const options = choices.map(([value, text]) => h("option", { value, selected: value === query[name] }, text));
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

/**
 * A service and one of its methods, as the parameters `${prefix}service` and `${prefix}method`.
 * @param {[string, string]} labels @param {string} prefix @param {Query} query
 */
export function operationFields([serviceLabel, methodLabel], prefix, query) {
  const service = serviceField(serviceLabel, `${prefix}service`, query);
  const chosen = () => /** @type {HTMLInputElement} */ (service.control).value;
  return [
    service,
    suggesting(textField(methodLabel, `${prefix}method`, query), () => get("methods", { service: chosen() })),
  ];
}

/** Puts its fields into the address. @param {string} action @param {import("../dom.js").Child[]} fields */
export function filterForm(action, ...fields) {
  const form = h(
    "form",
    { class: fields.flat().length > INLINE_FIELDS_MAX ? "fields" : "line inline" },
    ...fields,
    h("div", {}, h("button", { class: "primary" }, action)),
  );
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const link = linkWith(Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, String(value)])));
    if (link === location.hash) dispatchEvent(new HashChangeEvent("hashchange"));
    else go(link);
  });
  return form;
}
