// A service's page and the list of incidents.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { alter, arrive, open, see } from "./support/browser.js";
import { viewSimulated } from "./support/reqpath.js";
import { during, shopWith } from "./support/shop.js";

const url = await shopWith(
  20,
  'during_s = [20, 40]\neffects = [{ service = "ledger", error_chance = 0.4 }]',
  "--seconds",
  "40",
);

/** @param {import("playwright-core").Page} page @param {string} name */
const rows = (page, name) => page.getByRole("table", { name, exact: true }).locator("tbody tr");

test("a service's page agrees with its traces, and each row leads on", async (t) => {
  const page = await open(t, `${url}/#/service?${during(0, 40)}`);
  await rows(page, "Each service").getByRole("link", { name: "ledger", exact: true }).click();
  await arrive(page, /service=ledger/);
  const traces = await (await fetch(`${url}/api/v1/export?${during(0, 40)}&service=ledger`)).text();
  const spans = traces.split("\n").flatMap((line) => (line ? JSON.parse(line).spans : []));
  const served = spans.filter(({ service, kind }) => service === "ledger" && kind === "server");
  const counts = [served, served.filter(({ error }) => error)].map(({ length }) => `${length} in all`);
  assert.deepEqual(await page.locator(".tiles").getByText("in all").allInnerTexts(), counts);

  await page.getByRole("link", { name: `Chart ${served[0].method}` }).click();
  await arrive(page, /chart=routes/);
  assert.equal(await page.getByRole("heading", { level: 1 }).innerText(), `ledger · ${served[0].method}`);
  await page.getByRole("link", { name: "Failed", exact: true }).click();
  await arrive(page, /search.*failed=true/);
  await rows(page, "Traces").first().waitFor();
  await page.goBack();
  await rows(page, "Callers").getByRole("link").first().click();
  await rows(page, "Callees").getByRole("link", { name: "ledger", exact: true }).waitFor();
});

test("a route that answers only 404 shows it, though nothing failed", async (t) => {
  const page = await open(t, `${url}/#/service?${during(0, 20)}`);
  await alter(page, "services/ledger", ({ routes }) => {
    const [route] = routes.rows;
    route.statuses = [{ status: 404, class: "4xx", calls: route.traffic.calls }];
  });
  await rows(page, "Each service").getByRole("link", { name: "ledger", exact: true }).click();
  await rows(page, "Routes").first().getByText("404: 100%").waitFor();
});

test("a name that nothing has offers the nearest", async (t) => {
  const page = await open(t, `${url}/#/service?service=ledgre`);
  await see(page, "Nothing was seen of ledgre");
  await page.getByRole("link", { name: "ledger", exact: true }).click();
  await rows(page, "Routes").first().waitFor();
});

test("among 380 services, the busiest one's page fits the window", async (t) => {
  const fleet = await viewSimulated("production", "--scale", "0.02", "--load", "0.05", "--seconds", "4");
  after(fleet.stop);
  const page = await open(t, `${fleet.url}/#/service`);
  await page.getByRole("heading", { name: /^3\d\d services/ }).waitFor();
  await rows(page, "Each service").getByRole("link").first().click();
  await rows(page, "Routes").first().waitFor();
  const frames = await page
    .locator("html, .scroll")
    .evaluateAll((all) => all.map((it) => it.scrollWidth - it.clientWidth));
  assert.equal(Math.max(...frames), 0);
});

test("an incident leads to the overview of its period, and says who has not been told", async (t) => {
  const [since_ms, until_ms] = [...new URLSearchParams(during(20, 40)).values()].map(
    (seconds) => 1000 * Number(seconds),
  );
  const incident = { service: "ledger", headline: "<b>ledger</b> fails", detail: "", mood: "failing", since_ms };
  const incidents = [
    { ...incident, since_ms: until_ms + 60_000, until_ms: null, untold: ["the webhook at pager"] },
    { ...incident, until_ms, all_clear: true },
  ];
  const page = await open(t, `${url}/#/incidents`);
  await see(page, "No notices are sent");
  await alter(page, "incidents", (answer) => Object.assign(answer, { incidents }));
  await see(page, "not told: the webhook at pager");
  await see(page, "<b>ledger</b> fails");
  await rows(page, "Incidents").filter({ hasText: "over" }).getByRole("link").first().click();
  await page.locator(".verdict.bad #culprit", { hasText: /^ledger$/ }).waitFor();
});
