// All state that is worth sharing lives in the address, after its `#`, so the UI also works behind a path prefix.

/** @typedef {Record<string, string | string[] | number | boolean | null | undefined>} Parameters */
/** @typedef {{ section: string, item: string | undefined, query: Record<string, string | undefined> }} Address */

/** @returns {Address} */
export function currentAddress() {
  const url = new URL(`ui:/${location.hash.replace(/^#\/*/, "")}`);
  const [, section, item] = url.pathname.split("/");
  return { section, item, query: Object.fromEntries(url.searchParams) };
}

/** @param {Parameters} parameters */
export function queryString(parameters) {
  const pairs = Object.entries(parameters).flatMap(([name, values]) => [values].flat().map((value) => [name, value]));
  const given = pairs.filter(([, value]) => value != null && value !== "");
  return given.length ? `?${new URLSearchParams(given.map((pair) => pair.map(String)))}` : "";
}

/** These views seek `label` in their service, and take `through` for any instance of a request. */
const BY_SERVICE = ["search", "compare", "labels"];

/** These views take `against`. */
const COMPARING = ["", "map", "service"];

/** One filter with the labels of all. @param {(string | undefined)[]} filters */
export const allLabels = (...filters) => [...new Set(filters.filter(Boolean))].join(", ");

/** The address of another view, over the same period and labels. @param {string} path @param {Parameters} parameters */
export function linkTo(path, parameters = {}) {
  const { since, until, label, through, against } = currentAddress().query;
  const apart = through ? { through, label } : { through: label };
  const narrowing = BY_SERVICE.includes(path) && parameters.service ? apart : { label: allLabels(through, label) };
  const kept = { since, until, ...narrowing, against: COMPARING.includes(path) ? against : null };
  return `#/${path}${queryString({ ...kept, ...parameters })}`;
}

/** The address of this view with some parameters changed. @param {Parameters} changes */
export function linkWith(changes) {
  const { section, item, query } = currentAddress();
  // A page's cursor and the times that were searched do not outlive their question.
  const kept = { ...query, after: null, searched: null };
  return `#/${item ? `${section}/${item}` : section}${queryString({ ...kept, ...changes })}`;
}

/** Going to the present address loads it again. @param {string} link */
export function go(link) {
  if (link === location.hash) dispatchEvent(new HashChangeEvent("hashchange"));
  else location.hash = link;
}

/** Notes a change that the view has already drawn. @param {Parameters} changes */
export function remember(changes) {
  history.replaceState(history.state, "", linkWith(changes));
}

/** @param {number} sinceMs @param {number} untilMs */
export function fixedPeriod(sinceMs, untilMs) {
  return { since: new Date(sinceMs).toISOString(), until: new Date(untilMs).toISOString() };
}
