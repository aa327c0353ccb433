// The frame of every chart over time: axes, a read-out under the pointer, and dragging to choose a period.

import { fixedPeriod } from "../address.js";
import { h, percentOf } from "../dom.js";
import { clock } from "../format.js";
import { applyFilters } from "./fields.js";

/** @typedef {import("schema").Period} Period */
/** @typedef {{ ticks: number[], share: (value: number) => number }} Scale */

const TICK_SECONDS = [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 21_600, 43_200, 86_400];
const TIME_TICKS_MAX = 6;
const DRAG_SHARE_MIN = 0.01;

/** From zero to a round number. @param {number} largest @returns {Scale} */
export function linearScale(largest) {
  const rough = (largest || 1) / 4;
  const power = 10 ** Math.floor(Math.log10(rough));
  const step = power * ([1, 2, 5].find((factor) => factor * power >= rough) ?? 10);
  const steps = Math.ceil((largest || 1) / step);
  return {
    ticks: Array.from({ length: steps + 1 }, (_, index) => index * step),
    share: (value) => value / (steps * step),
  };
}

/** Between powers of ten. @param {number[]} values @returns {Scale} */
export function logScale(values) {
  const log = (/** @type {number} */ value) => Math.log10(Math.max(value, 1000));
  const low = Math.floor(Math.min(...values.map(log)));
  const decades = Math.max(1, Math.ceil(Math.max(...values.map(log))) - low);
  const ticks = Array.from({ length: decades + 1 }, (_, index) => 10 ** (low + index));
  return { ticks, share: (value) => (log(value) - low) / decades };
}

/** @param {Period} period @param {number} ms */
export function shareOfPeriod({ since_ms, until_ms }, ms) {
  return Math.min(1, Math.max(0, (ms - since_ms) / (until_ms - since_ms)));
}

/** @param {Period} period */
function timeTicks(period) {
  const roughMs = (period.until_ms - period.since_ms) / TIME_TICKS_MAX;
  const stepMs = 1000 * (TICK_SECONDS.find((seconds) => seconds * 1000 >= roughMs) ?? Math.ceil(roughMs / 1000));
  const ticks = [];
  for (let ms = Math.ceil(period.since_ms / stepMs) * stepMs; ms < period.until_ms; ms += stepMs) {
    ticks.push(h("span", { class: "tick", style: { left: percentOf(shareOfPeriod(period, ms)) } }, clock(ms)));
  }
  return ticks;
}

/**
 * @param {object} chart
 * @param {string} chart.label
 * @param {Period} chart.period
 * @param {Scale} chart.scale
 * @param {(value: number) => string} chart.format
 * @param {import("../dom.js").Child} chart.marks
 * @param {(share: number) => Node[]} [chart.readOut]
 */
export function plot({ label, period, scale, format, marks, readOut }) {
  const rules = scale.ticks.map((value) =>
    h("div", { class: "rule", style: { bottom: percentOf(scale.share(value)) } }, h("span", {}, format(value))),
  );
  const area = h("div", { class: "plot", role: "img", "aria-label": label }, rules, timeTicks(period), marks);
  followPointer(area, period, readOut);
  return h("div", { class: "chart" }, area);
}

/** @param {HTMLElement} area @param {Period} period @param {(share: number) => Node[]} [readOut] */
function followPointer(area, period, readOut) {
  const brush = h("div", { class: "brush", hidden: true });
  const tip = h("div", { class: "tip", hidden: true });
  area.append(brush, tip);
  /** @type {number | null} */
  let dragStart = null;

  /** @param {PointerEvent} event */
  function covered(event) {
    const { left, width } = area.getBoundingClientRect();
    const at = Math.min(0.9999, Math.max(0, (event.clientX - left) / width));
    return { at, from: Math.min(at, dragStart ?? at), to: Math.max(at, dragStart ?? at) };
  }

  area.addEventListener("pointerdown", (event) => {
    if (event.button !== 0 || event.target instanceof HTMLAnchorElement) return;
    dragStart = covered(event).at;
    area.setPointerCapture(event.pointerId);
  });
  /** @param {PointerEvent} event */
  function point(event) {
    const { at, from, to } = covered(event);
    Object.assign(brush.style, { left: percentOf(from), width: percentOf(to - from) });
    Object.assign(tip.style, { left: percentOf(at), translate: at > 0.5 ? "calc(-100% - 10px)" : "10px" });
    tip.replaceChildren(...(readOut?.(at) ?? []));
    brush.hidden = false;
    tip.hidden = !readOut;
  }
  area.addEventListener("pointermove", point);
  // A refreshed chart appears under a pointer that has not moved.
  area.addEventListener("pointerenter", point);
  area.addEventListener("pointerup", (event) => {
    const { from, to } = covered(event);
    dragStart = null;
    const seconds = (/** @type {number} */ share) =>
      (period.since_ms + share * (period.until_ms - period.since_ms)) / 1000;
    if (to - from > DRAG_SHARE_MIN)
      applyFilters(fixedPeriod(Math.floor(seconds(from)) * 1000, Math.ceil(seconds(to)) * 1000));
  });
  area.addEventListener("pointerleave", () => {
    brush.hidden = true;
    tip.hidden = true;
  });
}
