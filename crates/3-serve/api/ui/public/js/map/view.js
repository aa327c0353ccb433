import { linkTo, linkWith } from "../address.js";
import { get } from "../api.js";
import { h } from "../dom.js";
import { count, counted, period } from "../format.js";
import { againstCards, againstField } from "../widgets/against.js";
import { card, chip, coverageNotice, empty, line, stack, toned } from "../widgets/blocks.js";
import { filterForm, keyField, labelField, listOf, serviceField } from "../widgets/fields.js";
import { didYouMean, labelNotice, nearNames } from "../widgets/suggestions.js";
import { figure, table } from "../widgets/table.js";
import { TRAFFIC_COLUMNS } from "../widgets/traffic.js";
import { byInterest, columnsAround, columnsOfFleet } from "./choice.js";
import { drawing, isPeer, UNSEEN } from "./drawing.js";
import { fleetGrid, groupCards } from "./fleet.js";
import { isQueue, queuesCard, withQueues } from "./queues.js";

/** @typedef {import("schema").ServiceMap} ServiceMap */

const KEY =
  "Calls run left to right. Each box shows rate, failed share and 99th percentile. A filled one is where failures begin, a dashed one has no agent's figures but its callers', a round one is a queue, and +3 means three callees not drawn.";

/** @param {import("../address.js").Address} address */
export async function mapView({ query }) {
  const scope = { since: query.since, until: query.until, label: listOf(query.label) };
  const [fleet, groups] = await Promise.all([
    get("map", { ...scope, against: query.against }).then(withCallersFigures),
    query.by ? get("labels", { ...scope, label: null, through: scope.label, by: [query.by, "service"] }) : null,
  ]);
  const map = withQueues(fleet);
  const focus = query.service;
  const whole = focus && h("a", { class: "button", href: linkWith({ service: null }) }, "Whole fleet");
  const button = (/** @type {string} */ path, /** @type {string} */ text) =>
    h("a", { class: "button", href: linkTo(path, { service: focus }) }, text);
  const traces = focus && !isQueue(focus) && [button("service", "Its page"), button("search", "Its traces")];
  const finder = filterForm(
    "Show",
    serviceField("Centre on service", "service", query),
    labelField("Requests through", query),
    keyField("Group by", query),
    againstField(query),
  );
  if (!map.services.some(({ name }) => !focus || name === focus)) {
    const title = focus ? `No calls to or from ${focus} were seen` : "No calls were seen in this period";
    const near = focus
      ? nearNames(
          focus,
          map.services.map(({ name }) => name),
        )
      : [];
    const offers = didYouMean(near.map((service) => [service, { service }]));
    return stack(
      coverageNotice(map.coverage),
      line(finder, traces, whole),
      await labelNotice(query),
      card(null, null, empty(title, `Looked at ${period(map.period)}.`, offers || "Try a longer period.")),
      againstCards(map.against),
    );
  }
  const columns = focus ? columnsAround(map, focus) : columnsOfFleet(map);
  const named = new Set(fleet.services.flatMap((it) => (isPeer(it) ? [] : it.name)));
  const drawn = columns.flat().filter((name) => named.has(name)).length;
  const choice = focus ? "the nearest" : "those failing, then the busiest";
  const hint =
    drawn < named.size
      ? `${count(drawn)} of ${counted(named.size, "service")}: ${choice}`
      : `all ${counted(drawn, "service")}`;
  return stack(
    coverageNotice(map.coverage),
    line(finder, traces, whole),
    card(
      focus ? `Around ${focus}` : "Service map",
      `${hint}; ${period(map.period)}`,
      drawing(map, columns, focus),
      h("p", { class: "legend" }, KEY, map.against?.is_stored && " What is new is blue."),
    ),
    againstCards(map.against),
    groups && groupCards(groups, String(query.by), focus ? columns.flat() : [...named]),
    !focus &&
      !groups &&
      drawn < named.size &&
      card("The whole fleet", "by name, with the failed share where it is 0.5% or more", fleetGrid(fleet)),
    queuesCard(fleet, focus),
    focus ? !isQueue(focus) && edgeCards(fleet, focus) : card("All services", null, servicesTable(fleet)),
  );
}

/** Where a service's own agents say little, its callers' figures are shown. @param {ServiceMap} map */
function withCallersFigures(map) {
  const services = map.services.map((it) =>
    UNSEEN[it.seen] || it.traffic.calls === 0 ? { ...it, traffic: it.called } : it,
  );
  return { ...map, services };
}

/** @param {string | null | undefined} name */
function serviceLink(name) {
  return name == null
    ? toned("muted", "other peers with no agent")
    : h("a", { href: linkWith({ service: name }) }, name);
}

/** @param {ServiceMap} map */
function servicesTable({ services }) {
  return table(
    "Services",
    services,
    [
      {
        title: "Service",
        sortBy: ({ name }) => name,
        cell: ({ name, seen }) =>
          line(serviceLink(name), UNSEEN[seen] && chip(seen === "agent_silent" ? "warn" : "muted", UNSEEN[seen])),
      },
      figure("First failures", ({ first_failures }) => first_failures, count, "Requests whose failure began here"),
      ...TRAFFIC_COLUMNS,
    ],
    20,
  );
}

/** @param {ServiceMap} map @param {string} focus */
function edgeCards({ edges }, focus) {
  /** @param {string} title @param {"caller" | "callee"} near @param {"caller" | "callee"} far */
  function side(title, near, far) {
    const rows = edges.filter((edge) => edge[near] === focus).sort(byInterest);
    const columns = [
      { title: "Service", cell: (/** @type {import("schema").MapEdge} */ edge) => serviceLink(edge[far]) },
      ...TRAFFIC_COLUMNS,
    ];
    return card(
      title,
      "as the caller saw it",
      rows.length ? table(title, rows, columns) : toned("muted", "None observed."),
    );
  }
  return h("div", { class: "columns" }, side("Called by", "callee", "caller"), side("Calls", "caller", "callee"));
}
