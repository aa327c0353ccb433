// Releases, and their marks on a chart.

import { get } from "../api.js";
import { h, percentOf } from "../dom.js";
import { clock } from "../format.js";
import { shareOfPeriod } from "./plot.js";

/** @typedef {import("schema").Release} Release */

/** A name takes about this share of a chart, and marks that are closer share one. */
const NAME_SHARE = 0.2;

/** A comparison has at least this long before its release. */
const BEFORE_MS_MIN = 300_000;

/** What compares the release with the time before. @param {Release} release @param {import("schema").Period} period */
export function aroundRelease({ service, at_ms }, period) {
  const [at, since] = [at_ms, Math.min(period.since_ms, at_ms - BEFORE_MS_MIN)].map((ms) => new Date(ms).toISOString());
  return { by: "release", service, at, since };
}

/** A view works without them, and its own request reports an outage. @param {import("../address.js").Parameters} question */
export function releasesIn(question) {
  return get("releases", question).then(
    ({ releases }) => releases,
    () => [],
  );
}

/** @param {Release} release */
export const releaseText = ({ service, version, at_ms }) => `${service} ${version} released at ${clock(at_ms)}`;

/** @param {import("schema").Period} period @param {Release[]} releases Oldest first. */
export function releaseMarks(period, releases) {
  const shown = releases.filter(({ at_ms }) => period.since_ms <= at_ms && at_ms < period.until_ms);
  let namedAt = -1;
  return shown.map((release, index) => {
    const at = shareOfPeriod(period, release.at_ms);
    const mark = h("div", { class: "release", style: { left: percentOf(at) } });
    if (at - namedAt < NAME_SHARE) return mark;
    namedAt = at;
    const near = shown.slice(index).filter(({ at_ms }) => shareOfPeriod(period, at_ms) - at < NAME_SHARE).length;
    const name = near > 1 ? `${near} releases` : `${release.service} ${release.version}`;
    mark.append(h("span", { class: at > 1 - NAME_SHARE && "leftward" }, name));
    return mark;
  });
}
