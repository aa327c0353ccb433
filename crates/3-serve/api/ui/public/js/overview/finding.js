// The headline, which looks no surer than it is.

import { linkTo } from "../address.js";
import { h } from "../dom.js";
import { verdict } from "../widgets/blocks.js";
import { aroundRelease } from "../widgets/releases.js";

/** @param {import("schema").Overview} overview */
export function findingBanner({ finding, coverage, period }) {
  const { mood, place, headline, detail, sure, rivals, example, confined_to, release } = finding;
  if (mood === "unknown") return verdict({ tone: "warn", label: "No all-clear", isSure: false }, headline, detail);
  if (!place) {
    const isPartial = coverage.partial_because.length > 0;
    return isPartial
      ? verdict({ tone: "muted", label: "As far as can be seen", isSure: false }, headline, detail)
      : verdict({ tone: "good", label: "All clear" }, headline, detail);
  }
  const onMap = linkTo("map", { service: place.service });
  const others = rivals.length > 0 && ` It may also be ${[...new Set(rivals)].join(" or ")}.`;
  const trouble = mood === "slow" ? "Slow" : "Failing";
  const open = `Open a ${mood === "slow" ? "slow" : "failed"} request`;
  const contrast = release ? aroundRelease(release, period) : { by: mood === "slow" ? "slow" : "failed" };
  const places = Object.entries(confined_to ?? {}).map(([key, value]) => [
    " ",
    h("a", { class: "chip", href: linkTo("labels", { service: place.service, by: key }) }, `only ${key} ${value}`),
  ]);
  return verdict(
    { tone: mood === "slow" ? "warn" : "bad", label: sure ? trouble : `${trouble}, cause not certain`, isSure: sure },
    [h("strong", { id: "culprit" }, place.service), " ", headline, ...places],
    [detail, others],
    example && h("a", { class: "button primary", href: linkTo(`trace/${example}`) }, open),
    h(
      "a",
      { class: "button", href: linkTo("compare", contrast) },
      release ? "See what the release changed" : "Compare",
    ),
    h("a", { class: "button", href: onMap }, "Show on the map"),
  );
}
