const twoDigits = new Intl.NumberFormat("en", { maximumSignificantDigits: 2 });
const threeDigits = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const whole = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });

/**
 * @param {number} value
 * @param {[number, string][]} units From the largest down.
 */
function inUnits(value, units, digits = threeDigits) {
  const [size, unit] = units.find(([size]) => Math.abs(value) >= size * 0.9995) ?? units[units.length - 1];
  return `${digits.format(value / size)} ${unit}`;
}

/** @type {[number, string][]} */
const TIME_UNITS = [
  [3600e9, "h"],
  [60e9, "min"],
  [1e9, "s"],
  [1e6, "ms"],
  [1e3, "µs"],
  [1, "ns"],
];

/** @param {number | null | undefined} ns */
export function duration(ns) {
  if (ns == null) return "–";
  return ns === 0 ? "0" : inUnits(ns, TIME_UNITS);
}

/** Quantiles are known only within 12%. @param {number | null | undefined} ns */
export const quantile = (ns) => (ns ? `≈${inUnits(ns, TIME_UNITS, twoDigits)}` : duration(ns));

/** @param {number} ns */
export const signedDuration = (ns) => (ns > 0 ? "+" : "") + duration(ns);

/** @param {number} size */
export const bytes = (size) =>
  inUnits(size, [
    [1e12, "TB"],
    [1e9, "GB"],
    [1e6, "MB"],
    [1e3, "kB"],
    [1, "B"],
  ]);

/** @param {number} value */
export const count = (value) => whole.format(value);

/** @param {number} value @param {string} noun */
export const counted = (value, noun) => `${count(value)} ${noun}${value === 1 ? "" : "s"}`;

/** @param {number} perSecond */
export const rate = (perSecond) => `${(perSecond < 1 ? twoDigits : compact).format(perSecond)}/s`;

/** Never rounds a small share to none, nor a large one to all. @param {number | null | undefined} share */
export function percent(share) {
  if (share == null || Number.isNaN(share)) return "–";
  if (share > 0 && share < 0.0001) return "<0.01%";
  if (share < 1 && share > 0.999) return ">99.9%";
  return `${Number((share * 100).toFixed(share < 0.01 ? 2 : 1))}%`;
}

/** A confidence. Those are stored to a thousandth, so none is known to be whole. @param {number | null | undefined} share */
export const chance = (share) => percent(share && Math.min(share, 0.9995));

/** @param {number} ms */
export const clock = (ms) => new Date(ms).toLocaleTimeString("en-GB");

/** Local time as `2027-01-05 13:05:32`. @param {number} ms */
export const dateTime = (ms) => new Date(ms).toLocaleString("sv-SE");

/** @param {import("schema").Period} period */
export function period({ since_ms, until_ms }) {
  /** @param {number} ms @param {number} knownMs A time whose day goes without saying. */
  const time = (ms, knownMs) =>
    new Date(ms).toDateString() === new Date(knownMs).toDateString() ? clock(ms) : dateTime(ms);
  return `${time(since_ms, Date.now())} to ${time(until_ms, since_ms)}`;
}

/** A code such as `agent_silent` as words. @param {string} code */
export const words = (code) => code.replaceAll("_", " ");

/** The same colour for a service everywhere. Reds are kept for errors. @param {string} service */
export function serviceColour(service) {
  let hash = 0;
  for (const letter of service) hash = Math.imul(hash ^ (letter.codePointAt(0) ?? 0), 0x9e3779b1) >>> 0;
  return `oklch(0.68 0.12 ${95 + ((hash >>> 8) % 225)})`;
}
