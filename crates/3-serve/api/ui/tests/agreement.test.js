// The headline, its tables, the map, search and the trace tell one story.

import assert from "node:assert/strict";
import { test } from "node:test";
import { alter, arrive, open } from "./support/browser.js";
import { during, shopWith } from "./support/shop.js";

/** @typedef {import("playwright-core").Page} Page */

/** From second 40 on. @param {string} effects @param {string[]} options */
const shopIn = (effects, ...options) =>
  shopWith(20, `during_s = [40, 200]\neffects = [${effects}]`, "--seconds", "90", ...options);

const noEmail = await shopIn('{ service = "email", error_chance = 1 }');
const slowDatabase = await shopWith(
  60,
  'during_s = [40, 200]\neffects = [{ service = "postgres", waits = 8 }]',
  "--seconds",
  "90",
);
const failingDatabase = await shopIn('{ service = "postgres", error_chance = 0.1 }');
const timeouts = await shopIn('{ service = "ledger", waits = 300, error_chance = 0.4 }');
const blinded = await shopIn('{ service = "payments", error_chance = 0.7 }', "--seed", "18", "--dead-agents", "1");
const twoTroubles = await shopIn('{ service = "catalog", waits = 400 }, { service = "ledger", error_chance = 1 }');
const INCIDENT = during(50, 80);

/** The cells of a table's rows. @param {Page} page @param {string} name */
async function rows(page, name) {
  const body = page.getByRole("table", { name }).locator("tbody tr");
  await body.first().waitFor();
  return body.evaluateAll((all) => all.map((row) => Array.from(row.children, (cell) => cell.textContent ?? "")));
}

const banner = (/** @type {Page} */ page) => page.locator(".verdict").innerText();

test("a service that fails every call is named, with the share that the map has", async (t) => {
  const page = await open(t, `${noEmail}/#/?${INCIDENT}`);
  assert.equal(await page.locator(".verdict.bad #culprit").innerText(), "email");
  assert.match(await banner(page), /Users' requests still succeed. 100% of the calls from checkout to email fail/);
  await page.getByRole("link", { name: "Show on the map" }).click();
  assert.equal((await rows(page, "Called by"))[0][2], "100%");
});

test("the headline has the method and the rate of its table", async (t) => {
  for (const [shop, table] of [
    [slowDatabase, "Slowdowns"],
    [failingDatabase, "Failures"],
  ]) {
    const page = await open(t, `${shop}/#/?${INCIDENT}`);
    const [culprit, method] = (await rows(page, table))[0][0].split(" ");
    assert.equal(await page.locator("#culprit").innerText(), culprit);
    assert.match(await banner(page), new RegExp(`That is .*, and the largest part is in ${method}\\.`));
  }
});

test("a service's usual errors are not put on its database when that slows down", async (t) => {
  const page = await open(t, `${slowDatabase}/#/`);
  const errors = (await rows(page, "Failures")).filter(([, how]) => !how.startsWith("hangs"));
  assert.ok(
    errors.length > 0 && errors.every(([place, how]) => !/:\d+ /.test(place) && how.startsWith("errors")),
    `${errors}`,
  );
});

test("a database with no agent has a box of its own, which is in sight and alone is where failures begin", async (t) => {
  const page = await open(t, `${failingDatabase}/#/?${INCIDENT}`, { viewport: { width: 800, height: 900 } });
  const culprit = await page.locator("#culprit").innerText();
  await page.getByRole("link", { name: "Map", exact: true }).click();
  const origin = page.locator(".service.origin");
  assert.match((await origin.textContent()) ?? "", new RegExp(`^${culprit}`));
  assert.ok((await page.locator(".service.unseen").count()) > 1, "Redis has another");
  await page.waitForFunction(
    () => (document.querySelector(".service.origin")?.getBoundingClientRect().right ?? 999) <= 800,
  );
  await origin.click();
  assert.ok((await rows(page, "Called by")).length > 1);
  await page.getByRole("link", { name: "Its traces" }).click();
  assert.ok((await rows(page, "Traces")).length > 50);
});

test("a service whose agent is silent has its callers' figures, and says so", async (t) => {
  const page = await open(t, `${blinded}/#/map?${INCIDENT}`);
  const [name, , , failed] = (await rows(page, "Services"))[0];
  assert.equal(name, "paymentsagent silent");
  assert.ok(Number.parseFloat(failed) > 50, failed);
});

test("a row of failures opens all its requests, and so does a search through its service", async (t) => {
  const period = during(50, 60);
  const page = await open(t, `${timeouts}/#/?${period}`);
  const [place, , , requests] = (await rows(page, "Failures"))[0];
  assert.match(place, /^ledger /);
  await page.getByRole("table", { name: "Failures" }).getByRole("link").first().click();
  const ofUsers = async () => (await rows(page, "Traces")).filter((row) => row[1].startsWith("gateway POST")).length;
  await arrive(page, /search/);
  for (const address of [
    `${page.url()}&entry_service=gateway`,
    `${timeouts}/#/search?service=ledger&failed=true&entry_service=gateway&${period}`,
  ]) {
    await page.goto("about:blank");
    await page.goto(address);
    assert.equal(await ofUsers(), Number(requests), address);
  }
});

test("while requests fail, a larger slowdown does not make the label say only that they are slow", async (t) => {
  await (await open(t, `${twoTroubles}/#/?${INCIDENT}`)).locator(".verdict.bad", { hasText: /^Failing/ }).waitFor();
});

test("the overview and the map add up the same period, and round their quantiles", async (t) => {
  const page = await open(t, `${failingDatabase}/#/?${during(38, 59)}`);
  const failed = await page.locator(".tiles .card", { hasText: "Failed" }).locator(".value").innerText();
  await page.getByRole("link", { name: "Map", exact: true }).click();
  const gateway = (await rows(page, "Services")).find(([name]) => name === "gateway") ?? [];
  assert.equal(gateway[3], failed);
  assert.match(gateway[4], /^≈(\d\.?\d?|\d\d0) ms$/);
});

test("an empty search says that linking is behind, and does not advise a longer period", async (t) => {
  const behind = (/** @type {import("schema").Found} */ found) =>
    Object.assign(found, { traces: [], coverage: { partial_because: ["linking is 44 s behind"] } });
  const page = await open(t, `${noEmail}/#/search`, { prepare: (page) => alter(page, "traces", behind) });
  assert.match(
    await page.locator(".empty").innerText(),
    /so far\s+Traces from .* may be missing, since linking is 44 s behind\.\s+Clear/,
  );
});

test("a page of results says how long it is and ends in a link to the next, and instances are suggested", async (t) => {
  const prepare = (/** @type {Page} */ page) =>
    page.route("**/api/v1/instances", (request) => request.fulfill({ json: [{ instance: "cart-1" }] }));
  const page = await open(t, `${noEmail}/#/search?limit=500`, { prepare });
  assert.equal(await page.getByLabel("Show").inputValue(), "500");
  await page.getByLabel("Passes through instance").focus();
  await page.locator('#instance-names [value="cart-1"]').waitFor({ state: "attached" });
  await page.getByRole("link", { name: "Next page" }).click();
  await arrive(page, /after=/);
});

test("times are chosen from a file's own, and one minute in both fields means that minute", async (t) => {
  const page = await open(t, `${noEmail}/#/search`, { timezoneId: "UTC" });
  await page.getByLabel("Period").selectOption("choose");
  const from = page.getByLabel("From", { exact: true });
  await from.waitFor();
  assert.match(await from.inputValue(), /^2027-01-05/);
  for (const field of [from, page.getByLabel("To", { exact: true })]) await field.fill("2027-01-05T11:54");
  await page.keyboard.press("Enter");
  await arrive(page, /since=2027-01-05T11%3A54%3A00.*until=2027-01-05T11%3A55%3A00/);
});

test("long names on the map keep the ends by which they differ", async (t) => {
  /** @param {import("schema").ServiceMap} map */
  function lengthen(map) {
    map.edges = [];
    map.services = ["east", "west"].map((end) => ({
      ...map.services[0],
      name: `customer-notification-dispatcher-${end}`,
    }));
  }
  const page = await open(t, `${noEmail}/#/map`, { prepare: (page) => alter(page, "map", lengthen) });
  const box = page.locator(".service", { hasText: "west" });
  const [outer, end] = [await box.boundingBox(), await box.locator(".ends > :last-child").boundingBox()];
  assert.ok(outer && end && end.width > 30 && end.x + end.width <= outer.x + outer.width);
});
