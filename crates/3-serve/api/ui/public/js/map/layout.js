// Places columns of services. An edge that skips a column gets a lane there, so it never runs behind a box.

/** @typedef {import("schema").MapEdge} Edge */
/** @typedef {{ name: string, column: number, isLane: boolean, neighbours: Slot[], x: number, middle: number }} Slot */

export const BOX = { width: 176, height: 44 };
export const COLUMN_GAP = 46;
const ROW_GAP = 10;
const ORDERING_SWEEPS = 6;

const heightOf = (/** @type {Slot} */ { isLane }) => (isLane ? 0 : BOX.height) + ROW_GAP;

/** @param {string} name @param {number} column @param {boolean} isLane @returns {Slot} */
function newSlot(name, column, isLane) {
  return { name, column, isLane, neighbours: [], x: column * (BOX.width + COLUMN_GAP), middle: 0 };
}

/** Heights count from the middle of the drawing. @param {string[][]} names @param {Edge[]} edges */
export function layOut(names, edges) {
  const columns = names.map((column, index) => column.map((name) => newSlot(name, index, false)));
  const boxes = new Map(columns.flat().map((slot) => [slot.name, slot]));
  const routes = edges.flatMap((edge) => {
    const [from, to] = [boxes.get(edge.caller), edge.callee != null && boxes.get(edge.callee)];
    return from && to && from !== to ? { edge, slots: route(columns, from, to) } : [];
  });
  untangle(columns);
  const height = Math.max(...columns.map(stackUp));
  return { boxes, routes, height, width: columns.length * (BOX.width + COLUMN_GAP) - COLUMN_GAP };
}

/** All of a caller's edges share its lanes. @param {Slot[][]} columns @param {Slot} from @param {Slot} to */
function route(columns, from, to) {
  const lanes = columns.slice(from.column + 1, to.column).map((column) => {
    const lane = column.find(({ name }) => name === from.name) ?? newSlot(from.name, column[0].column, true);
    if (!column.includes(lane)) column.push(lane);
    return lane;
  });
  const slots = [from, ...lanes, to];
  for (const [index, slot] of slots.slice(1).entries()) {
    slot.neighbours.push(slots[index]);
    slots[index].neighbours.push(slot);
  }
  return slots;
}

/** Centres a column, and gives its height. @param {Slot[]} column */
function stackUp(column) {
  const height = column.reduce((sum, slot) => sum + heightOf(slot), 0);
  let top = -height / 2;
  for (const slot of column) {
    slot.middle = top + heightOf(slot) / 2;
    top += heightOf(slot);
  }
  return height;
}

/** Moves each slot towards its neighbours, by turns those on its left and on its right. @param {Slot[][]} columns */
function untangle(columns) {
  columns.forEach(stackUp);
  for (let sweep = 0; sweep <= ORDERING_SWEEPS; sweep++) {
    const side = sweep % 2 === 0 ? -1 : 1;
    /** @param {Slot} slot */
    const pull = (slot) => {
      const pulling = slot.neighbours.filter(({ column }) => Math.sign(column - slot.column) === side);
      return pulling.length ? pulling.reduce((sum, { middle }) => sum + middle, 0) / pulling.length : slot.middle;
    };
    for (const column of side < 0 ? columns : columns.toReversed()) stackUp(column.sort((a, b) => pull(a) - pull(b)));
  }
}
