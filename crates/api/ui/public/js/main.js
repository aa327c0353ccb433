// Draws the view that the address names, and keeps it fresh.

import { currentAddress, go, linkTo } from "./address.js";
import { ApiError } from "./api.js";
import { byId, h, isTyping } from "./dom.js";
import { healthView } from "./health/view.js";
import { mapView } from "./map/view.js";
import { overviewView } from "./overview/view.js";
import { searchView } from "./search/view.js";
import { runnerUpView, traceView } from "./trace/view.js";
import { card, empty, notice } from "./widgets/blocks.js";
import { periodPicker } from "./widgets/period.js";

/** @typedef {(address: import("./address.js").Address) => Promise<HTMLElement>} View */
/** @type {Map<string, { title: string, view: View, defaultSince?: string, refreshes?: boolean }>} */
const SECTIONS = new Map([
  ["", { title: "Overview", view: overviewView, defaultSince: "5m", refreshes: true }],
  ["map", { title: "Map", view: mapView, defaultSince: "5m" }],
  ["search", { title: "Search", view: searchView, defaultSince: "15m" }],
  ["health", { title: "Health", view: healthView, refreshes: true }],
  ["trace", { title: "Trace", view: traceView }],
  ["runner-up", { title: "Trace", view: runnerUpView }],
]);
const IN_MENU = ["", "map", "search", "health"];
const REFRESH_MS = 3000;
/** A view that is costly to answer is refreshed less often: after this many times as long as it took. */
const REFRESH_PER_LOAD = 20;
const REFRESH_MS_MAX = 30_000;
const FAILURE_TITLES = new Map([
  [404, "Not found"],
  [503, "This node cannot answer just now"],
]);
const FOCUSABLE = "a[href], button, input, select, summary";

const main = byId("view");
/** Counts the loads begun, so that a slow answer never replaces a newer one. */
let newestLoad = 0;
let refreshTimer = 0;

function navigate() {
  const { section, query } = currentAddress();
  const { title = "Not found", defaultSince } = SECTIONS.get(section) ?? {};
  document.title = `${title} · reqpath`;
  const menu = IN_MENU.map((path) =>
    h("a", { href: linkTo(path), "aria-current": path === section && "page" }, SECTIONS.get(path)?.title),
  );
  byId("sections").replaceChildren(...menu);
  const pickerHadFocus = document.activeElement?.matches("#period > select");
  byId("period").replaceChildren(...(defaultSince ? periodPicker(query, defaultSince) : []));
  if (pickerHadFocus) byId("period").querySelector("select")?.focus();
  main.ariaBusy = "true";
  load(false);
}

/** @param {boolean} isRefresh */
async function load(isRefresh) {
  const thisLoad = ++newestLoad;
  clearTimeout(refreshTimer);
  const [address, beganMs] = [currentAddress(), performance.now()];
  const section = SECTIONS.get(address.section);
  const content = await (section?.view(address) ?? notFound()).catch((/** @type {Error} */ error) => error);
  if (thisLoad !== newestLoad) return;
  if (content instanceof Error) showFailure(content, isRefresh);
  else if (!isRefresh) show(content);
  else if (!isBeingUsed()) showInPlace(content);
  main.ariaBusy = "false";
  const restMs = content instanceof Error ? 0 : (performance.now() - beganMs) * REFRESH_PER_LOAD;
  if (section?.refreshes && !address.query.until) scheduleRefresh(Math.min(restMs, REFRESH_MS_MAX));
}

function scheduleRefresh(restMs = 0) {
  const refresh = () => (document.hidden ? scheduleRefresh() : load(true));
  refreshTimer = window.setTimeout(refresh, Math.max(restMs, REFRESH_MS));
}

/** A refresh must not pull a field, a selection or a chart from under the reader. */
function isBeingUsed() {
  const hasSelection = getSelection()?.isCollapsed === false;
  return hasSelection || main.querySelector("input:focus, select:focus, .plot:hover, :active") !== null;
}

/** @param {HTMLElement} content */
function show(content) {
  main.replaceChildren(content);
  scrollTo(0, 0);
  const start = /** @type {HTMLElement} */ (main.querySelector("[data-first-focus]") ?? main);
  if (!document.activeElement?.matches("#period > select")) start.focus({ preventScroll: true });
}

/** @param {HTMLElement} content */
function showInPlace(content) {
  const focusables = () => /** @type {HTMLElement[]} */ ([...main.querySelectorAll(FOCUSABLE)]);
  const focused = focusables().indexOf(/** @type {HTMLElement} */ (document.activeElement));
  main.replaceChildren(content);
  focusables()[focused]?.focus({ preventScroll: true });
}

async function notFound() {
  return card(null, null, empty("There is no such page", h("a", { href: "#/" }, "Go to the overview")));
}

/** @param {Error} error @param {boolean} isRefresh */
function showFailure(error, isRefresh) {
  if (!(error instanceof ApiError)) reportError(error);
  if (isRefresh && !main.querySelector("#failure")) {
    main.querySelector("#stale")?.remove();
    const stale = notice("bad", "Out of date.", error.message, " Trying again.");
    main.firstElementChild?.prepend(Object.assign(stale, { id: "stale" }));
    return;
  }
  const title = (error instanceof ApiError && FAILURE_TITLES.get(error.status)) || "This view could not be loaded";
  const retry = h("button", { onclick: navigate }, "Try again");
  main.replaceChildren(
    h("div", { id: "failure", role: "alert" }, card(null, null, empty(title, error.message, retry))),
  );
}

function switchTheme() {
  const systemTheme = matchMedia("(prefers-color-scheme: dark)").matches ? "dark" : "light";
  const theme = (document.documentElement.dataset.theme ?? systemTheme) === "dark" ? "light" : "dark";
  document.documentElement.dataset.theme = theme;
  localStorage.setItem("theme", theme);
}

/** @param {KeyboardEvent} event */
function handleShortcut(event) {
  if (event.key === "Escape" && event.target instanceof HTMLInputElement) main.focus({ preventScroll: true });
  if (isTyping(event)) return;
  const section = IN_MENU[Number(event.key) - 1];
  if (section !== undefined) go(linkTo(section));
  else if (event.key === "t") switchTheme();
  else if (event.key === "?") byId("keys").togglePopover();
  else if (event.key === "/") /** @type {HTMLElement | null} */ (main.querySelector("input, select"))?.focus();
  else return;
  event.preventDefault();
}

const savedTheme = localStorage.getItem("theme");
if (savedTheme) document.documentElement.dataset.theme = savedTheme;
byId("theme").addEventListener("click", switchTheme);
byId("jump").addEventListener("submit", (event) => {
  event.preventDefault();
  const field = /** @type {HTMLInputElement} */ (byId("jump").firstElementChild);
  go(linkTo(`trace/${encodeURIComponent(field.value.trim())}`));
  field.value = "";
});
addEventListener("keydown", handleShortcut);
addEventListener("hashchange", navigate);
navigate();
