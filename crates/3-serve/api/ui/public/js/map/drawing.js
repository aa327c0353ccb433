import { linkWith } from "../address.js";
import { h, svg } from "../dom.js";
import { counted, duration, percent, rate } from "../format.js";
import { toned } from "../widgets/blocks.js";
import { failedShare, failureTone } from "../widgets/traffic.js";
import { BOX, COLUMN_GAP, layOut } from "./layout.js";

/** @typedef {import("./layout.js").Slot} Slot */

/**
 * Failures begin here if it has a tenth as many first failures as the worst service, and not just a trickle.
 * @param {import("schema").MapService} service @param {number} worst
 */
export function isOrigin({ first_failures, traffic }, worst) {
  return first_failures >= Math.max(2, worst / 10) && failureTone(first_failures / traffic.calls) !== "";
}

/** @param {import("schema").Traffic} traffic */
function figures(traffic) {
  const share = failedShare({ traffic });
  return [rate(traffic.per_second), " · ", toned(failureTone(share), percent(share)), " · ", duration(traffic.p99_ns)];
}

/** @param {import("schema").MapService} service @param {Slot} at @param {boolean} isFocus @param {boolean} isFilled @param {number} undrawn */
function box(service, at, isFocus, isFilled, undrawn) {
  const { name, traffic, first_failures } = service;
  const attributes = {
    class: `service ${failureTone(failedShare(service))} ${isFilled ? "origin" : ""}`,
    href: linkWith({ service: name }),
    title: `${name}: ${counted(first_failures, "request")} first failed here`,
    "aria-current": isFocus,
    style: {
      left: `${at.x}px`,
      top: `${at.middle - BOX.height / 2}px`,
      width: `${BOX.width}px`,
      height: `${BOX.height}px`,
    },
  };
  const more = undrawn > 0 && h("span", { class: "undrawn", title: `It calls ${undrawn} more` }, `+${undrawn}`);
  return h("a", attributes, h("strong", {}, name), h("small", {}, figures(traffic)), more);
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
  const tip = `${caller} → ${callee}: ${rate(traffic.per_second)}, ${percent(failedShare(edge))} failed, 99th percentile ${duration(traffic.p99_ns)}`;
  return svg("path", attributes, svg("title", {}, tip));
}

/** @param {import("schema").ServiceMap} map @param {string[][]} columns @param {string | undefined} focus */
export function drawing({ services, edges }, columns, focus) {
  const layout = layOut(columns, edges);
  const mostCalls = edges.reduce((most, { traffic }) => Math.max(most, traffic.calls), 1);
  const curves = layout.routes.map(({ edge, slots }) => ({ edge, path: curve(edge, slots, mostCalls) }));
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
  return h("div", { class: "scroll" }, h("div", { class: "map", style: size }, h("div", {}, lines, boxes)));
}
