// Chooses which services to draw, and in which column. Hundreds of boxes cannot be read, so a drawing holds a few dozen.

/** @typedef {import("schema").MapService} Service */
/** @typedef {import("schema").MapEdge} Edge */
/** @typedef {import("schema").ServiceMap} ServiceMap */

const FLEET_SERVICES_MAX = 28;
const NEIGHBOURS_MAX = 14;

/** Failures first, then traffic. @param {Edge} a @param {Edge} b */
export const byInterest = (a, b) => b.traffic.failed - a.traffic.failed || b.traffic.calls - a.traffic.calls;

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

/** One service, with its callers and callees up to two calls away. @param {ServiceMap} map @param {string} focus */
export function columnsAround({ edges }, focus) {
  const { callersOf, calleesOf } = neighbours(edges);
  const placed = new Set([focus]);
  /** @param {string[]} column @param {(name: string) => string[]} next */
  function beside(column, next) {
    // By turns, so that the first service's neighbours do not take all the room.
    const lists = column.map((name) => next(name).filter((other) => !placed.has(other)));
    const byTurns = Array.from({ length: NEIGHBOURS_MAX }, (_, turn) => lists.flatMap((list) => list[turn] ?? []));
    const names = [...new Set(byTurns.flat())].slice(0, NEIGHBOURS_MAX);
    for (const name of names) placed.add(name);
    return names;
  }
  const [callers, callees] = [beside([focus], callersOf), beside([focus], calleesOf)];
  return inColumns(
    [...beside(callers, callersOf), ...callers, focus, ...callees, ...beside(callees, calleesOf)],
    edges,
  );
}

/** The most notable services, each with its main way in from an entry point. @param {ServiceMap} map */
export function columnsOfFleet({ services, edges }) {
  const { callersOf } = neighbours(edges);
  /** @type {Set<string>} */
  const chosen = new Set();
  for (const service of services) {
    if (chosen.size >= FLEET_SERVICES_MAX) break;
    for (let name = service.name; name !== undefined && !chosen.has(name); name = callersOf(name)[0]) chosen.add(name);
  }
  return inColumns([...chosen], edges);
}

/** Each service to the right of all its callers, as far as cycles allow. @param {string[]} chosen @param {Edge[]} edges */
function inColumns(chosen, edges) {
  const { callersOf, calleesOf } = neighbours(edges);
  /** @type {string[][]} */
  const columns = [];
  const waiting = new Set(chosen);
  while (waiting.size > 0) {
    const ready = [...waiting].filter((name) => callersOf(name).every((caller) => !waiting.has(caller)));
    // In a cycle none is ready, so it is entered where an earlier column calls it.
    const entered = columns
      .flat()
      .flatMap(calleesOf)
      .find((name) => waiting.has(name));
    const column = ready.length > 0 ? ready : [entered ?? [...waiting][0]];
    for (const name of column) waiting.delete(name);
    columns.push(column);
  }
  return columns;
}
