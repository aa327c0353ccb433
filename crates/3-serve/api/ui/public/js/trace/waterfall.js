// The scrolling tree of calls. Only the rows in sight exist, so the size of a trace does not matter.

import { h, isTyping } from "../dom.js";
import { endOf, hasFailed, isUnsure, unfolded } from "./calls.js";
import { axis, callRow, rowId } from "./row.js";

/** @typedef {import("./calls.js").Call} Call */

const ROW_PX = 26;
const SPARE_ROWS = 4;
const INDENT_PX = 14;
/** Of the waterfall's width. */
const INDENT_SHARE_MAX = 0.12;

export class Waterfall {
  #rows = h("div", { class: "rows" });
  #axis = h("div", { class: "axis", "aria-hidden": true });
  #scroller = h(
    "div",
    { class: "calls", role: "tree", tabindex: 0, "data-first-focus": true, "aria-label": "Calls" },
    this.#rows,
  );
  element = h("div", { class: "waterfall" }, this.#axis, this.#scroller);

  #calls;
  #shown;
  #selected;
  #firstFailure;
  #onSelect;
  #whole;
  #extent;

  /**
   * @param {Call[]} calls
   * @param {Call} selected
   * @param {Call | undefined} firstFailure
   * @param {(call: Call) => void} onSelect
   */
  constructor(calls, selected, firstFailure, onSelect) {
    this.#calls = calls;
    this.#shown = calls;
    this.#selected = selected;
    this.#firstFailure = firstFailure;
    this.#onSelect = onSelect;
    this.#whole = extentOf(calls);
    this.#extent = this.#whole;
    this.#scroller.addEventListener("scroll", () => this.#draw());
    this.#scroller.addEventListener("keydown", (event) => this.handleKey(event));
    this.#scroller.addEventListener("click", (event) => this.#handleClick(event));
    // Fires first when the element enters the page, and so opens on the selection.
    new ResizeObserver(() => this.#reveal()).observe(this.#scroller);
  }

  /** @param {Call | undefined} call */
  select(call) {
    if (!call) return;
    this.#selected = call;
    for (let above = call.parent; above; above = above.parent) above.folded = false;
    this.#shown = unfolded(this.#calls);
    this.#scroller.focus({ preventScroll: true });
    this.#reveal();
    this.#onSelect(call);
  }

  /** Goes round from the end to the start. @param {(call: Call) => boolean} matches */
  selectNext(matches) {
    const from = this.#calls.indexOf(this.#selected);
    this.select(this.#calls.find((call, index) => index > from && matches(call)) ?? this.#calls.find(matches));
  }

  toggleZoom() {
    this.#extent = this.#extent === this.#whole ? extentOf([this.#selected]) : this.#whole;
    this.select(this.#selected);
  }

  /** @param {Call} call @param {boolean} folded */
  #fold(call, folded) {
    call.folded = folded && call.descendants > 0;
    this.select(call);
  }

  /** @param {MouseEvent} event */
  #handleClick(event) {
    const call = this.#shown[Math.floor((event.clientY - this.#rows.getBoundingClientRect().top) / ROW_PX)];
    if (call && event.target instanceof Element && event.target.matches(".fold")) this.#fold(call, !call.folded);
    else this.select(call);
  }

  /** @param {KeyboardEvent} event */
  handleKey(event) {
    const call = this.#selected;
    const page = Math.floor(this.#scroller.clientHeight / ROW_PX);
    const move = (/** @type {number} */ rows) => () =>
      this.select(this.#shown[Math.min(this.#shown.length - 1, Math.max(0, this.#shown.indexOf(call) + rows))]);
    /** @type {Record<string, (() => void) | undefined>} */
    const actions = {
      ArrowDown: move(1),
      j: move(1),
      ArrowUp: move(-1),
      k: move(-1),
      PageDown: move(page),
      PageUp: move(-page),
      Home: move(-Infinity),
      End: move(Infinity),
      ArrowLeft: () => (call.descendants > 0 && !call.folded ? this.#fold(call, true) : this.select(call.parent)),
      ArrowRight: () => this.#fold(call, false),
      f: () => this.select(this.#firstFailure),
      e: () => this.selectNext(hasFailed),
      u: () => this.selectNext(isUnsure),
      z: () => this.toggleZoom(),
    };
    const action = actions[event.key];
    if (!action || event.defaultPrevented || isTyping(event)) return;
    event.preventDefault();
    action();
  }

  #reveal() {
    this.#rows.style.height = `${this.#shown.length * ROW_PX}px`;
    const { scrollTop, clientHeight } = this.#scroller;
    const top = this.#shown.indexOf(this.#selected) * ROW_PX;
    // Some rows stay in sight beyond the selection.
    const margin = Math.min(SPARE_ROWS * ROW_PX, clientHeight / 3);
    const nearest = Math.min(top - margin, Math.max(scrollTop, top + ROW_PX + margin - clientHeight));
    const isFar = Math.abs(nearest - scrollTop) > 2 * ROW_PX;
    this.#scroller.scrollTop = isFar ? top - clientHeight / 2 : nearest;
    this.#draw();
  }

  #draw() {
    const { scrollTop, clientHeight, clientWidth } = this.#scroller;
    const first = Math.max(0, Math.floor(scrollTop / ROW_PX) - SPARE_ROWS);
    const inSight = this.#shown.slice(first, Math.ceil((scrollTop + clientHeight) / ROW_PX) + SPARE_ROWS);
    const indentPx = indentation(
      inSight.map(({ depth }) => depth),
      INDENT_SHARE_MAX * clientWidth,
    );
    const rows = inSight.map((call) =>
      callRow(call, {
        extent: this.#extent,
        indentPx: indentPx(call.depth),
        isSelected: call === this.#selected,
        isFirstFailure: call === this.#firstFailure,
      }),
    );
    this.#rows.style.paddingTop = `${first * ROW_PX}px`;
    this.#rows.replaceChildren(...rows);
    this.#axis.replaceChildren(...axis(this.#extent));
    this.#scroller.setAttribute("aria-activedescendant", rowId(this.#selected));
  }
}

/** A deep tree is indented from the shallowest row in sight, and more tightly, so names stay readable. @param {number[]} depths @param {number} roomPx */
function indentation(depths, roomPx) {
  const deepest = Math.max(...depths);
  const base = deepest * INDENT_PX > roomPx ? Math.min(...depths) : 0;
  const stepPx = Math.min(INDENT_PX, roomPx / Math.max(1, deepest - base));
  return (/** @type {number} */ depth) => (depth - base) * stepPx;
}

/** @param {Call[]} calls */
function extentOf(calls) {
  const fromNs = calls.reduce((least, { first, last }) => Math.min(least, first.offset_ns, last.offset_ns), Infinity);
  const toNs = calls.reduce((most, { first, last }) => Math.max(most, endOf(first), endOf(last)), fromNs + 1000);
  return { fromNs, toNs };
}
