import { h } from "../dom.js";
import { count } from "../format.js";

/**
 * @template Row
 * @typedef {object} Column
 * @property {string} title
 * @property {(row: Row) => import("../dom.js").Child} cell
 * @property {(row: Row) => number | string} [sortBy]
 * @property {{ isChosen: boolean, choose: () => void }} [order] Instead of `sortBy`, if the server holds more rows.
 * @property {boolean} [numeric]
 * @property {string} [help]
 */

/**
 * Kept by table name, so that a refresh leaves a table as its reader arranged it.
 * @type {Map<string, { column: number, descending: boolean, shown: number }>}
 */
const arrangements = new Map();
const MORE_ROWS = 200;

/**
 * A column of figures, sorted by their value.
 * @template Row
 * @param {string} title
 * @param {(row: Row) => number} value
 * @param {(value: number, row: Row) => import("../dom.js").Child} show
 * @param {string} [help]
 * @returns {Column<Row>}
 */
export function figure(title, value, show, help) {
  return { title, help, numeric: true, sortBy: (row) => value(row) || 0, cell: (row) => show(value(row), row) };
}

/**
 * @template Row
 * @param {string} name
 * @param {Row[]} rows
 * @param {Column<NoInfer<Row>>[]} columns
 * @param {number} firstRows
 */
export function table(name, rows, columns, firstRows = 10) {
  const arrangement = arrangements.get(name) ?? { column: -1, descending: false, shown: firstRows };
  arrangement.shown = Math.max(arrangement.shown, firstRows);
  arrangements.set(name, arrangement);
  const frame = h("div", { class: "scroll" });

  function sorted() {
    const key = columns[arrangement.column]?.sortBy;
    const sign = arrangement.descending ? -1 : 1;
    return key ? rows.toSorted((a, b) => sign * (Number(key(a) > key(b)) - Number(key(a) < key(b)))) : rows;
  }

  /** @param {Column<Row>} column @param {number} index */
  function heading({ title, numeric = false, sortBy, order, help }, index) {
    const isSorted = index === arrangement.column;
    const sort = () => {
      Object.assign(arrangement, { column: index, descending: isSorted ? !arrangement.descending : numeric });
      draw();
      frame.querySelectorAll("th")[index].querySelector("button")?.focus();
    };
    const direction = order?.isChosen
      ? "descending"
      : isSorted && (arrangement.descending ? "descending" : "ascending");
    const label = sortBy || order ? h("button", { onclick: order?.choose ?? sort }, title) : title;
    return h("th", { scope: "col", class: numeric && "number", title: help, "aria-sort": direction }, label);
  }

  function showMore() {
    const firstNew = arrangement.shown;
    arrangement.shown += MORE_ROWS;
    draw();
    frame.querySelector("tbody")?.rows[firstNew].querySelector("a")?.focus();
  }

  function draw() {
    const body = sorted()
      .slice(0, arrangement.shown)
      .map((row) =>
        h(
          "tr",
          {},
          columns.map(({ numeric, cell }) => h("td", { class: numeric && "number" }, cell(row))),
        ),
      );
    const head = h("thead", {}, h("tr", {}, columns.map(heading)));
    frame.replaceChildren(h("table", { "aria-label": name }, head, h("tbody", {}, body)));
    const hidden = rows.length - body.length;
    if (hidden > 0)
      frame.append(h("button", { class: "more", onclick: showMore }, `Show more (${count(hidden)} left)`));
  }

  draw();
  return frame;
}
