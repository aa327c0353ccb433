// The overview, map and search, over simulated meshes.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { arrive, open, see, selectedCall } from "./support/browser.js";
import { viewSimulated } from "./support/reqpath.js";

/** @param {string} workload @param {string[]} options */
async function simulated(workload, ...options) {
  const server = await viewSimulated(workload, "--seed", "11", ...options);
  after(server.stop);
  return server.url;
}

const shop = await simulated("shop", "--seconds", "40");
const fleet = await simulated("marrowgate", "--load", "0.005", "--seconds", "20");

test("from a failing endpoint to the guilty call in two clicks", async (t) => {
  const page = await open(t, shop);
  await page.getByRole("link", { name: "gateway POST /checkout" }).click();
  await see(page, "All requests");
  assert.equal(await page.locator("#culprit").innerText(), "ledger");
  await page.getByRole("link", { name: "Open a failed request" }).click();
  assert.match(await selectedCall(page), /ledger POST \/entries first failure/);
});

test("the added time is traced to the service that slowed down", async (t) => {
  const page = await open(t, shop);
  assert.match(
    await page.getByRole("table", { name: "Slowdowns" }).getByRole("row").nth(1).innerText(),
    /^ledger POST/,
  );
});

test("dragging across a chart gives a shareable period, which is calm before the incident", async (t) => {
  const page = await open(t, shop);
  const box = await page.getByRole("img", { name: "Latency over time" }).boundingBox();
  assert.ok(box);
  await page.mouse.move(box.x + 2, box.y + 50);
  await page.mouse.down();
  await page.mouse.move(box.x + box.width / 4, box.y + 50);
  await page.mouse.up();
  await page.waitForURL(/since=.*until=/);
  const shared = await open(t, page.url());
  await see(shared, "Where failures began");
  assert.equal(await shared.locator("#culprit", { hasText: "ledger" }).count(), 0);
});

test("a search is made by keyboard alone, and a mistyped filter is explained", async (t) => {
  const page = await open(t, shop);
  await see(page, "Where failures began");
  await page.keyboard.press("3");
  await see(page, /, newest first/);
  await page.keyboard.press("/");
  await page.keyboard.type("fraud\n");
  await page.waitForURL(/service=fraud/);
  await page.locator('main[aria-busy="false"] input[value="fraud"]').waitFor();
  const entries = await page.getByRole("table", { name: "Traces" }).getByRole("link").allInnerTexts();
  assert.ok(entries.includes("gateway POST /checkout") && !entries.includes("gateway GET /search"));
  await page.getByLabel("Takes at least").fill("soon");
  await page.keyboard.press("Enter");
  await see(page, '"soon" is not a duration');
});

test("a map of 380 services draws a few dozen, none overlapping, and says so", async (t) => {
  const page = await open(t, `${fleet}/#/map`);
  await see(page, /\d\d of 380 services/);
  const corners = await page
    .locator(".service")
    .evaluateAll((boxes) => boxes.map(({ style }) => `${style.left} ${style.top}`));
  assert.ok(corners.length > 20 && corners.length < 50);
  assert.equal(new Set(corners).size, corners.length);
  assert.equal(await page.getByRole("region", { name: "The whole fleet" }).getByRole("link").count(), 380);
  await page.locator(".service", { hasText: "gateway" }).click();
  await see(page, "Around gateway");
  assert.match(await page.locator(".service[aria-current] .undrawn").innerText(), /^\+\d+$/);
});

test("naming a service that is no entry point leads on to the guilty one", async (t) => {
  const page = await open(t, `${shop}/#/?entry_service=checkout`);
  await see(page, "No request enters there");
  await page.getByRole("link", { name: "gateway POST /checkout" }).click();
  assert.equal(await page.locator("#culprit").innerText(), "ledger");
});

test("an endpoint typed without its verb leads on to the guilty service", async (t) => {
  const page = await open(t, `${shop}/#/?entry_method=/Checkout`);
  await see(page, "Did you mean");
  await page.getByRole("link", { name: "gateway POST /checkout" }).click();
  assert.equal(await page.locator("#culprit").innerText(), "ledger");
  assert.equal(await page.getByText("still arriving").count(), 0, "a file is whole");
});

test("a period that ends on another day says so", async (t) => {
  const address = `${shop}/#/map?since=2020-01-01T00:00:00Z&until=2020-01-02T00:00:00Z`;
  await see(await open(t, address, { timezoneId: "UTC" }), "2020-01-01 00:00:00 to 2020-01-02 00:00:00");
});

test("empty views say what to try", async (t) => {
  const page = await open(t, `${shop}/#/?since=2020-01-01T00:00:00Z&until=2020-01-02T00:00:00Z`);
  await page.getByRole("link", { name: "Show all that is stored" }).click();
  await see(page, "Where failures began");
  await see(await open(t, `${shop}/#/search?service=nobody`), "No traces found");
  await see(await open(t, `${shop}/#/map?service=nobody`), "No calls to or from nobody");
  await see(await open(t, `${shop}/#/health`), "There is no cluster here");
  await see(await open(t, `${shop}/#/nowhere`), "There is no such page");
});

/** @param {import("playwright-core").Page} page @param {number} column */
const cells = (page, column) => page.locator(`table[aria-label="Traces"] td:nth-child(${column})`).allInnerTexts();

test("a failure's row leads to the failed requests of the chosen entry point", async (t) => {
  const page = await open(t, `${shop}/#/?entry_method=POST+/checkout`);
  const row = page.getByRole("table", { name: "Failures" }).getByRole("row").nth(1);
  await row.getByRole("link", { name: "ledger POST /entries" }).click();
  await arrive(page, /search/);
  assert.deepEqual([...new Set(await cells(page, 2))], ["gateway POST /checkout"]);
  assert.ok((await cells(page, 6)).every((outcome) => outcome.includes("POST /entries")));
});

test("a new period starts at its newest trace, and keeps what was typed", async (t) => {
  const page = await open(t, `${shop}/#/search`);
  const first = page.getByRole("table", { name: "Traces" }).getByRole("link").first();
  const idOfFirst = async () => (await first.getAttribute("href"))?.split("?")[0];
  const newest = await idOfFirst();
  await page.getByRole("link", { name: "Show older ones" }).click();
  await arrive(page, /after=/);
  assert.notEqual(await idOfFirst(), newest);
  await page.getByLabel("Takes at most").fill("1h");
  await page.getByLabel("Period").selectOption("1m");
  await arrive(page, /since=1m/);
  assert.equal(await idOfFirst(), newest);
  assert.equal(await page.getByLabel("Takes at most").inputValue(), "1h");
});

test("sorting by duration gives the slowest of the whole period", async (t) => {
  const page = await open(t, `${shop}/#/search`);
  await page.getByRole("button", { name: "Duration" }).click();
  await see(page, /, slowest first/);
  /** @type {import("schema").Found} */
  const { traces, next } = await (await fetch(`${shop}/api/v1/traces?min_duration=500ms&limit=2000`)).json();
  assert.equal(next, null);
  const [slowest] = traces.toSorted((a, b) => Number(b.duration_ns) - Number(a.duration_ns));
  const first = page.getByRole("table", { name: "Traces" }).getByRole("link").first();
  assert.equal(await first.getAttribute("href"), `#/trace/${slowest.id}`);
});

test("Back returns to the same place in a list, and to the filters that made it", async (t) => {
  const page = await open(t, `${shop}/#/search`);
  const link = page.getByRole("table", { name: "Traces" }).getByRole("link").nth(70);
  await link.scrollIntoViewIfNeeded();
  const before = await link.boundingBox();
  await link.click();
  await selectedCall(page);
  await page.goBack();
  await link.waitFor();
  assert.deepEqual(await link.boundingBox(), before);
  assert.ok(await link.evaluate((element) => element === document.activeElement));

  await page.getByLabel("Passes through service").fill("fraud");
  await page.keyboard.press("Enter");
  await arrive(page, /service=fraud/);
  await page.goBack();
  await arrive(page, /search\?searched=[\d-]+$/);
  assert.equal(await page.getByLabel("Passes through service").inputValue(), "");
});

test("pasted text is trimmed, and an address may have its port", async (t) => {
  const page = await open(t, `${shop}/#/search?entry_service=gateway`);
  await arrive(page, /search/);
  const [client] = await cells(page, 5);
  await page.getByLabel("Passes through service").fill(" gateway\u00a0");
  await page.getByLabel("Client address").fill(` ${client}:40312 `);
  await page.keyboard.press("Enter");
  await arrive(page, /client=/);
  assert.deepEqual([...new Set(await cells(page, 5))], [client]);
  await page.getByLabel("Client address").fill("[2001:db8::7]:443");
  await page.keyboard.press("Enter");
  await see(page, "No traces found");
});

test("a name that is mistyped, in the wrong field or pasted whole is offered rightly", async (t) => {
  const page = await open(t, shop);
  for (const [address, offer, found] of [
    ["?entry_service=POST+/checkout", "POST /checkout", "Where failures began"],
    ["?entry_service=gateway+POST+/checkout", "gateway POST /checkout", "Where failures began"],
    ["map?service=Paymnets", "payments", "Around payments"],
    ["map?service=ledger-1", "ledger", "Around ledger"],
    ["search?failure_service=leger", "ledger", "Outcome and first failure"],
  ]) {
    await page.goto(`${shop}/#/${address}`);
    await page.locator(".empty").getByRole("link", { name: offer, exact: true }).click();
    await see(page, found);
  }
});

test("times chosen in reverse mean the period between them", async (t) => {
  const page = await open(t, `${shop}/#/map`, { timezoneId: "UTC" });
  await page.getByLabel("Period").selectOption("choose");
  await page.getByLabel("From").fill("2020-01-02T00:00");
  await page.getByLabel("To", { exact: true }).fill("2020-01-01T00:00");
  await page.keyboard.press("Enter");
  await see(page, "Looked at 2020-01-01 00:00:00 to 2020-01-02 00:00:00");
});

test("the theme follows the system until it is switched, and then stays", async (t) => {
  const page = await open(t, shop, { colorScheme: "dark" });
  const background = () => page.evaluate(() => getComputedStyle(document.body).backgroundColor);
  assert.equal(await background(), "rgb(14, 17, 23)");
  await page.keyboard.press("t");
  await page.reload();
  assert.equal(await background(), "rgb(244, 245, 248)");
});
