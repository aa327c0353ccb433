import { linkWith } from "../address.js";
import { h, svg } from "../dom.js";
import { counted, percent, quantile, rate } from "../format.js";
import { isNew } from "../widgets/against.js";
import { toned } from "../widgets/blocks.js";
import { failedShare, failureTone } from "../widgets/traffic.js";
import { BOX, COLUMN_GAP, layOut } from "./layout.js";
import { isQueue } from "./queues.js";

/** @typedef {import("./layout.js").Slot} Slot */

/** A map that is a little too wide is shrunk to fit. Smaller text could not be read, so a wider one scrolls. */
const ZOOM_MIN = 0.75;

const KEPT_LETTERS = 9;

/**
 * Failures begin here if it has a tenth as many first failures as the worst service, and not just a trickle.
 * @param {import("schema").MapService} service @param {number} worst
 */
export function isOrigin({ first_failures, traffic }, worst) {
  return first_failures >= Math.max(2, worst / 10) && failureTone(first_failures / traffic.calls) !== "";
}

/** Why a service's figures are those of its callers. @type {Record<import("schema").Seen, string | undefined>} */
export const UNSEEN = {
  reported: undefined,
  agent_silent: "agent silent",
  unrecorded: "not recorded",
  no_agent: "no agent",
};

/** @param {{ name: string, seen: string }} service */
export const isPeer = ({ name, seen }) => seen === "no_agent" || (seen === "unrecorded" && /:\d+$/.test(name));

/** Long names often differ only at their ends, so they are cut in the middle. @param {string} name */
export function keepingItsEnd(name) {
  const letters = [...name];
  const end = letters.splice(-KEPT_LETTERS).join("");
  return h("span", { class: "ends" }, h("span", {}, letters.join("")), h("span", {}, end));
}

/** @param {import("schema").Traffic} traffic */
function figures(traffic) {
  const share = failedShare({ traffic });
  return [rate(traffic.per_second), " · ", toned(failureTone(share), percent(share)), " · ", quantile(traffic.p99_ns)];
}

/** @param {import("schema").MapService} service @param {Slot} at @param {boolean} isFocus @param {boolean} isFilled @param {number} undrawn */
function box(service, at, isFocus, isFilled, undrawn) {
  const { name, traffic, first_failures } = service;
  const attributes = {
    class: `service ${failureTone(failedShare(service))} ${isFilled ? "origin" : ""} ${UNSEEN[service.seen] ? "unseen" : ""} ${isQueue(name) ? "queue" : ""}`,
    href: linkWith({ service: name }),
    title: isQueue(name) ? name : `${name}: ${counted(first_failures, "request")} first failed here`,
    "aria-current": isFocus,
    style: {
      left: `${at.x}px`,
      top: `${at.middle - BOX.height / 2}px`,
      width: `${BOX.width}px`,
      height: `${BOX.height}px`,
    },
  };
  const more = undrawn > 0 && h("span", { class: "undrawn", title: `It calls ${undrawn} more` }, `+${undrawn}`);
  const unseen = service.seen === "agent_silent" && h("span", { class: "undrawn" }, UNSEEN[service.seen]);
  return h(
    "a",
    attributes,
    h("div", { class: "line" }, h("strong", {}, keepingItsEnd(name)), unseen, more),
    h("small", {}, figures(traffic)),
  );
}

/** @param {import("schema").MapEdge} edge @param {Slot[]} slots @param {number} mostCalls */
function curve(edge, [from, ...onward], mostCalls) {
  let [x, y] = [from.x + BOX.width, from.middle];
  let path = `M${x} ${y}`;
  for (const to of onward) {
    path += `C${x + COLUMN_GAP / 2} ${y} ${to.x - COLUMN_GAP / 2} ${to.middle} ${to.x} ${to.middle}`;
    if (to.isLane) path += `h${BOX.width}`;
    [x, y] = [to.x + BOX.width, to.middle];
  }
  const { caller, callee, traffic } = edge;
  const attributes = {
    class: `edge ${failureTone(failedShare(edge))}`,
    d: path,
    "stroke-width": 1 + 4 * Math.sqrt(traffic.calls / mostCalls),
    "stroke-dasharray": onward[0].column <= from.column && "4 4",
  };
  const tip = `${caller} → ${callee}: ${rate(traffic.per_second)}, ${percent(failedShare(edge))} failed, 99th percentile ${quantile(traffic.p99_ns)}`;
  return svg("path", attributes, svg("title", {}, tip));
}

/** @param {import("schema").ServiceMap} map @param {string[][]} columns @param {string | undefined} focus */
export function drawing({ services, edges, against }, columns, focus) {
  const layout = layOut(columns, edges);
  const mostCalls = edges.reduce((most, { traffic }) => Math.max(most, traffic.calls), 1);
  const curves = layout.routes.map(({ edge, slots }) => ({ edge, path: curve(edge, slots, mostCalls) }));
  for (const { edge, path } of curves) path.classList.toggle("new", isNew(against, edge.caller, edge.callee ?? ""));
  /** @param {string | null} name */
  const highlight = (name) => () => {
    for (const { edge, path } of curves)
      path.classList.toggle("faded", name !== null && edge.caller !== name && edge.callee !== name);
  };
  const boxes = services.flatMap((service) => {
    const at = layout.boxes.get(service.name);
    if (!at) return [];
    const undrawn = edges.filter(
      ({ caller, callee }) => caller === service.name && callee != null && !layout.boxes.has(callee),
    );
    const drawn = box(
      service,
      at,
      service.name === focus,
      isOrigin(service, services[0].first_failures),
      undrawn.length,
    );
    drawn.classList.toggle("new", isNew(against, service.name));
    for (const event of ["pointerenter", "focus"]) drawn.addEventListener(event, highlight(service.name));
    for (const event of ["pointerleave", "blur"]) drawn.addEventListener(event, highlight(null));
    return drawn;
  });
  const size = { width: `${layout.width}px`, height: `${layout.height}px` };
  const lines = svg(
    "svg",
    { "aria-hidden": true },
    curves.map(({ path }) => path),
  );
  const map = h("div", { class: "map", style: size }, h("div", {}, lines, boxes));
  const scroller = h("div", { class: "scroll" }, map);
  const worst = services.find((service) => isOrigin(service, services[0].first_failures));
  const centre = layout.boxes.get(focus ?? worst?.name ?? "");
  // Fires when the drawing enters the page. A refresh has put the reader's own position back by then.
  const entry = new ResizeObserver(() => {
    entry.disconnect();
    const zoom = scroller.clientWidth / layout.width;
    if (zoom < 1 && zoom >= ZOOM_MIN) map.style.zoom = String(Math.floor(zoom * 100) / 100);
    else if (centre && !isRefresh) scroller.scrollLeft = centre.x + (BOX.width - scroller.clientWidth) / 2;
  });
  const isRefresh = document.querySelector(".map")?.getAttribute("data-address") === location.hash;
  map.setAttribute("data-address", location.hash);
  entry.observe(scroller);
  return scroller;
}
