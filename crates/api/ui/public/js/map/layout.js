// Chooses which services to draw, and where. Hundreds of boxes cannot be read, so a drawing holds a few dozen.

/** @typedef {import("schema").MapService} Service */
/** @typedef {import("schema").MapEdge} Edge */
/** @typedef {import("schema").ServiceMap} ServiceMap */

const FLEET_SERVICES_MAX = 28;
const NEIGHBOURS_MAX = 14;
const ORDERING_SWEEPS = 4;

/** Failures first, then traffic. @param {Edge} a @param {Edge} b */
const byInterest = (a, b) => b.traffic.failed - a.traffic.failed || b.traffic.calls - a.traffic.calls;

/** Each service's callers and callees, the most notable first. @param {Edge[]} edges */
function neighbours(edges) {
  /** @type {Map<string, string[]>[]} */
  const [callers, callees] = [new Map(), new Map()];
  for (const { caller, callee } of edges.toSorted(byInterest)) {
    if (callee == null || callee === caller) continue;
    callers.set(callee, [...(callers.get(callee) ?? []), caller]);
    callees.set(caller, [...(callees.get(caller) ?? []), callee]);
  }
  return {
    callersOf: (/** @type {string} */ name) => callers.get(name) ?? [],
    calleesOf: (/** @type {string} */ name) => callees.get(name) ?? [],
  };
}

/** One service between two columns of callers and two of callees. @param {ServiceMap} map @param {string} focus */
export function columnsAround({ edges }, focus) {
  const { callersOf, calleesOf } = neighbours(edges);
  const placed = new Set([focus]);
  /** @param {string[]} column @param {(name: string) => string[]} next */
  function beside(column, next) {
    const names = [...new Set(column.flatMap(next))].filter((name) => !placed.has(name)).slice(0, NEIGHBOURS_MAX);
    for (const name of names) placed.add(name);
    return names;
  }
  const [callers, callees] = [beside([focus], callersOf), beside([focus], calleesOf)];
  const columns = [beside(callers, callersOf), callers, [focus], callees, beside(callees, calleesOf)];
  return untangled(
    columns.filter((column) => column.length > 0),
    edges,
  );
}

/** The most notable services, each with its main way in from an entry point. @param {ServiceMap} map */
export function columnsOfFleet({ services, edges }) {
  const { callersOf, calleesOf } = neighbours(edges);
  /** @type {Set<string>} */
  const chosen = new Set();
  for (const service of services) {
    if (chosen.size >= FLEET_SERVICES_MAX) break;
    for (let name = service.name; name !== undefined && !chosen.has(name); name = callersOf(name)[0]) chosen.add(name);
  }
  const drawn = (/** @type {string[]} */ names) => names.filter((name) => chosen.has(name));
  /** @type {string[][]} */
  const columns = [];
  const waiting = new Set(chosen);
  while (waiting.size > 0) {
    const ready = [...waiting].filter((name) => callersOf(name).every((caller) => !waiting.has(caller)));
    // In a cycle none is ready, so it is entered where an earlier column calls it.
    const entered = drawn(columns.flat().flatMap(calleesOf)).find((name) => waiting.has(name));
    const column = ready.length > 0 ? ready : [entered ?? [...waiting][0]];
    for (const name of column) waiting.delete(name);
    columns.push(column);
  }
  return untangled(columns, edges);
}

/** Moves each service towards its neighbours, so that fewer edges cross. @param {string[][]} columns @param {Edge[]} edges */
function untangled(columns, edges) {
  const { callersOf, calleesOf } = neighbours(edges);
  /** @type {Map<string, number>} */
  const heights = new Map();
  const note = (/** @type {string[]} */ column) => {
    for (const [row, name] of column.entries()) heights.set(name, row - column.length / 2);
  };
  /** @param {string} name */
  function pull(name) {
    const around = [...callersOf(name), ...calleesOf(name)].flatMap((other) => heights.get(other) ?? []);
    return around.reduce((sum, height) => sum + height, 0) / (around.length || 1);
  }
  columns.forEach(note);
  for (let sweep = 0; sweep < ORDERING_SWEEPS; sweep++) {
    for (const column of columns) note(column.sort((a, b) => pull(a) - pull(b)));
  }
  return columns;
}
