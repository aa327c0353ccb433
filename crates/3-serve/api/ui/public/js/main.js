// Draws the view that the address names, and keeps it fresh.

import { currentAddress, go, linkTo, remember } from "./address.js";
import { ApiError } from "./api.js";
import { compareView } from "./compare/view.js";
import { byId, h, isTyping } from "./dom.js";
import { sayCatchingUp, sayLive, sayNothing, sayStale, sayStill } from "./freshness.js";
import { healthView } from "./health/view.js";
import { incidentsView } from "./incidents/view.js";
import { labelsView } from "./labels/view.js";
import { mapView } from "./map/view.js";
import { overviewView } from "./overview/view.js";
import { queryView } from "./query/view.js";
import { routeView } from "./route/view.js";
import { findById } from "./search/box.js";
import { searchView } from "./search/view.js";
import { serviceView } from "./service/view.js";
import { main, reasonToPause, show, showAgain, showInPlace } from "./stage.js";
import { runnerUpView, traceView } from "./trace/view.js";
import { card, empty } from "./widgets/blocks.js";
import { filterForm, labelField } from "./widgets/fields.js";
import { inWholeSteps, isOver, periodOfCopy, periodPicker } from "./widgets/period.js";

/** @typedef {(address: import("./address.js").Address) => Promise<HTMLElement>} View */
/** @type {Map<string, { title: string, view: View, defaultSince?: string, refreshes?: boolean, addsUp?: boolean }>} */
const SECTIONS = new Map([
  ["", { title: "Overview", view: overviewView, defaultSince: "5m", refreshes: true, addsUp: true }],
  ["map", { title: "Map", view: mapView, defaultSince: "5m", refreshes: true, addsUp: true }],
  ["search", { title: "Search", view: searchView, defaultSince: "15m" }],
  ["labels", { title: "Labels", view: labelsView, defaultSince: "15m", refreshes: true, addsUp: true }],
  ["compare", { title: "Compare", view: compareView, defaultSince: "15m" }],
  ["query", { title: "Query", view: queryView, defaultSince: "15m" }],
  ["health", { title: "Health", view: healthView, refreshes: true }],
  ["service", { title: "Services", view: serviceView, defaultSince: "5m", refreshes: true, addsUp: true }],
  ["route", { title: "Route", view: routeView, defaultSince: "14d" }],
  ["incidents", { title: "Incidents", view: incidentsView, refreshes: true }],
  ["trace", { title: "Trace", view: traceView }],
  ["runner-up", { title: "Trace", view: runnerUpView }],
]);
const IN_MENU = ["", "map", "search", "health", "service", "incidents", "labels", "compare", "query"];
const REFRESH_MS = 3000;
/** A view that is costly to answer is refreshed less often: after this many times as long as it took. */
const REFRESH_PER_LOAD = 20;
const REFRESH_MS_MAX = 30_000;
/** An answer is overdue after this long, or after twice as long as the last one took. */
const OVERDUE_MS_MIN = 3000;
const FAILURE_TITLES = new Map([
  [404, "Not found"],
  [503, "This node cannot answer just now"],
]);

/** Counts the loads begun, so that a slow answer never replaces a newer one. */
let newestLoad = 0;
let lastLoadMs = 0;
/** For the next refresh or, during a load, for saying that it is overdue. */
let timer = 0;
let isPaused = false;

function navigate() {
  const copied = periodOfCopy(currentAddress().query);
  if (copied) remember(copied);
  const widened = SECTIONS.get(currentAddress().section)?.addsUp && inWholeSteps(currentAddress().query);
  if (widened) remember(widened);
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
  const isBack = showAgain(section);
  main.ariaBusy = String(!isBack);
  if (!isBack) return load(false);
  if (isLive() || main.querySelector("#failure")) return catchUp();
  beginLoad();
  sayAge();
}

/** Whether the view's answer can still change. One with no period is about the present. */
function isLive() {
  const { section, query } = currentAddress();
  const { refreshes = false, defaultSince } = SECTIONS.get(section) ?? {};
  return refreshes && !(defaultSince && isOver(query));
}

function sayAge() {
  if (isLive()) sayLive();
  else if (SECTIONS.get(currentAddress().section)?.defaultSince) sayStill(() => load(false));
  else sayNothing();
}

/** Gives up any load or refresh that is under way. */
function beginLoad() {
  clearTimeout(timer);
  isPaused = false;
  return ++newestLoad;
}

/** @param {boolean} isRefresh */
async function load(isRefresh) {
  const [thisLoad, address, loadedMs] = [beginLoad(), currentAddress(), Date.now()];
  const overdue = () =>
    sayStale("warn", "Still waiting.", "This node is slow to answer. The others serve the same pages.");
  timer = window.setTimeout(overdue, Math.max(OVERDUE_MS_MIN, 2 * lastLoadMs));
  const view = SECTIONS.get(address.section)?.view ?? notFound;
  const answer = await view(address).catch((/** @type {Error} */ error) => error);
  if (thisLoad !== newestLoad) return;
  clearTimeout(timer);
  const hasFailed = answer instanceof Error;
  if (hasFailed && !(answer instanceof ApiError)) reportError(answer);
  lastLoadMs = hasFailed ? 0 : Math.min(Date.now() - loadedMs, REFRESH_MS_MAX / REFRESH_PER_LOAD);
  const pause = isRefresh && reasonToPause();
  if (hasFailed && isRefresh && !main.querySelector("#failure")) {
    sayStale("bad", "Out of date.", `${answer.message} Trying again.`);
  } else if (pause) {
    isPaused = true;
    sayStale("warn", "Paused", `while ${pause}.`);
  } else {
    const drawn = { content: hasFailed ? failure(answer) : answer, loadedMs };
    if (isRefresh) showInPlace(drawn);
    else show(drawn, address.section);
    (hasFailed ? sayNothing : sayAge)();
  }
  main.ariaBusy = "false";
  const restMs = Math.max(REFRESH_MS, lastLoadMs * REFRESH_PER_LOAD);
  if (isLive()) timer = window.setTimeout(() => document.hidden || load(true), restMs);
}

function catchUp() {
  sayCatchingUp();
  load(true);
}

async function notFound() {
  return card(null, null, empty("There is no such page", h("a", { href: "#/" }, "Go to the overview")));
}

/** @param {Error} error */
function failure(error) {
  const title = (error instanceof ApiError && FAILURE_TITLES.get(error.status)) || "This view could not be loaded";
  const retry = h("button", { onclick: navigate }, "Try again");
  const { query } = currentAddress();
  const isMistyped = error instanceof ApiError && error.status === 400 && query.label;
  const action = isMistyped ? filterForm("Try again", labelField("Labels", query)) : retry;
  return h("div", { id: "failure", role: "alert" }, card(null, null, empty(title, error.message, action)));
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
  findById(field.value);
  field.value = "";
});
addEventListener("keydown", handleShortcut);
addEventListener("hashchange", navigate);
// A hidden tab is not refreshed.
document.addEventListener(
  "visibilitychange",
  () => !document.hidden && isLive() && main.ariaBusy === "false" && catchUp(),
);
addEventListener("pointerup", () => isPaused && load(true));
document.addEventListener("selectionchange", () => isPaused && !reasonToPause() && load(true));
history.scrollRestoration = "manual";
navigate();
