// Every service on one screen, for a fleet that is too large to draw.

import { linkWith } from "../address.js";
import { h } from "../dom.js";
import { percent, quantile, rate } from "../format.js";
import { failedShare, failureTone } from "../widgets/traffic.js";
import { isOrigin, keepingItsEnd } from "./drawing.js";

/** In order of name, so that each keeps its place and a family's stand together. @param {import("schema").ServiceMap} map */
export function fleetGrid({ services }) {
  const tiles = services
    .filter((it) => it.seen !== "no_agent" || isOrigin(it, services[0].first_failures))
    .toSorted((a, b) => a.name.localeCompare(b.name))
    .map((service) => {
      const { name, traffic } = service;
      const [share, isFilled] = [failedShare(service), isOrigin(service, services[0].first_failures)];
      const attributes = {
        class: `${failureTone(share)} ${isFilled ? "origin" : ""}`,
        href: linkWith({ service: name }),
        title: `${name}: ${rate(traffic.per_second)}, ${percent(share)} failed, 99th percentile ${quantile(traffic.p99_ns)}`,
      };
      return h("a", attributes, keepingItsEnd(name), failureTone(share) !== "" && h("small", {}, percent(share)));
    });
  return h("div", { class: "fleet" }, tiles);
}
