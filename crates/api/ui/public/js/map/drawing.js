import { linkWith } from "../address.js";
import { h, svg } from "../dom.js";
import { counted, duration, percent, rate } from "../format.js";
import { toned } from "../widgets/blocks.js";
import { failedShare, failureTone } from "../widgets/traffic.js";

/** @typedef {{ x: number, y: number }} Point */

const BOX = { width: 168, height: 44 };
/** A service is marked as where failures begin if it has this many, and half as many as the worst. */
const ORIGIN_FAILURES_MIN = 5;
const PITCH = { x: 226, y: 54 };

/** @param {import("schema").Traffic} traffic */
function figures(traffic) {
  const share = failedShare({ traffic });
  return [rate(traffic.per_second), " · ", toned(failureTone(share), percent(share)), " · ", duration(traffic.p99_ns)];
}

/** @param {import("schema").MapService} service @param {Point} at @param {boolean} isFocus @param {boolean} isOrigin */
function box(service, at, isFocus, isOrigin) {
  const { name, traffic, first_failures } = service;
  const attributes = {
    class: `service ${failureTone(failedShare(service))} ${isOrigin ? "origin" : ""}`,
    href: linkWith({ service: name }),
    title: `${name}: ${counted(first_failures, "request")} first failed here`,
    "aria-current": isFocus,
    style: { left: `${at.x}px`, top: `${at.y}px`, width: `${BOX.width}px`, height: `${BOX.height}px` },
  };
  return h("a", attributes, h("strong", {}, name), h("small", {}, figures(traffic)));
}

/** @param {import("schema").MapEdge} edge @param {Point} from @param {Point} to @param {number} mostCalls */
function curve(edge, from, to, mostCalls) {
  const [x, y, endY] = [from.x + BOX.width, from.y + BOX.height / 2, to.y + BOX.height / 2];
  const bend = Math.max(PITCH.x - BOX.width, to.x - x) / 2;
  const { caller, callee, traffic } = edge;
  const attributes = {
    class: `edge ${failureTone(failedShare(edge))}`,
    d: `M${x} ${y}C${x + bend} ${y} ${to.x - bend} ${endY} ${to.x} ${endY}`,
    "stroke-width": 1 + 4 * Math.sqrt(traffic.calls / mostCalls),
    "stroke-dasharray": to.x <= from.x && "4 4",
  };
  const tip = `${caller} → ${callee}: ${rate(traffic.per_second)}, ${percent(failedShare(edge))} failed, 99th percentile ${duration(traffic.p99_ns)}`;
  return svg("path", attributes, svg("title", {}, tip));
}

/** @param {import("schema").ServiceMap} map @param {string[][]} columns @param {string | undefined} focus */
export function drawing({ services, edges }, columns, focus) {
  const rows = Math.max(...columns.map((column) => column.length));
  const points = new Map(
    columns.flatMap((column, index) =>
      column.map((name, row) => [name, { x: index * PITCH.x, y: (row + (rows - column.length) / 2) * PITCH.y }]),
    ),
  );
  const mostCalls = edges.reduce((most, { traffic }) => Math.max(most, traffic.calls), 1);
  const curves = edges.flatMap((edge) => {
    const [from, to] = [points.get(edge.caller), edge.callee != null && points.get(edge.callee)];
    return from && to && from !== to ? { edge, path: curve(edge, from, to, mostCalls) } : [];
  });
  /** @param {string | null} name */
  const highlight = (name) => () => {
    for (const { edge, path } of curves)
      path.classList.toggle("faded", name !== null && edge.caller !== name && edge.callee !== name);
  };
  const originFailures = Math.max(ORIGIN_FAILURES_MIN, services[0].first_failures / 2);
  const boxes = services.flatMap((service) => {
    const at = points.get(service.name);
    if (!at) return [];
    const drawn = box(service, at, service.name === focus, service.first_failures >= originFailures);
    for (const event of ["pointerenter", "focus"]) drawn.addEventListener(event, highlight(service.name));
    for (const event of ["pointerleave", "blur"]) drawn.addEventListener(event, highlight(null));
    return drawn;
  });
  const size = { width: `${(columns.length - 1) * PITCH.x + BOX.width}px`, height: `${rows * PITCH.y}px` };
  const lines = svg(
    "svg",
    { "aria-hidden": true },
    curves.map(({ path }) => path),
  );
  return h("div", { class: "scroll" }, h("div", { class: "map", style: size }, lines, boxes));
}
