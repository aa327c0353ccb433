// The overview, map and search, over simulated meshes.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, test } from "node:test";
import { open, see, selectedCall } from "./support/browser.js";
import { reconstruct, run, scratch, view } from "./support/reqpath.js";

/** @param {string} workload @param {string[]} options */
async function simulated(workload, ...options) {
  run("sim", workload, "--seed", "11", "--out", join(scratch, workload), ...options);
  const server = await view(reconstruct(join(scratch, workload, "spans.jsonl")));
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
  await see(page, "newest first");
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

test("when the node stops answering, the overview stays, says that it is old, and recovers", async (t) => {
  const page = await open(t, shop);
  await see(page, "Where failures began");
  await page.route("**/api/**", (request) => request.abort());
  await see(page, "Out of date.");
  await see(page, "Where failures began");
  await page.unrouteAll();
  await page.getByText("Out of date.").waitFor({ state: "detached" });
});

test("the theme follows the system until it is switched, and then stays", async (t) => {
  const page = await open(t, shop, { colorScheme: "dark" });
  const background = () => page.evaluate(() => getComputedStyle(document.body).backgroundColor);
  assert.equal(await background(), "rgb(14, 17, 23)");
  await page.keyboard.press("t");
  await page.reload();
  assert.equal(await background(), "rgb(244, 245, 248)");
});
