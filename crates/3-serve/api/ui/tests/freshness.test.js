// A page shows fresh figures, or says that it does not. The page's clock is moved by hand.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { alter, holdClock, open, see } from "./support/browser.js";
import { viewSimulated } from "./support/reqpath.js";

/** @typedef {import("playwright-core").Page} Page */

const server = await viewSimulated("shop", "--seed", "11", "--seconds", "20", "--incident", "100..110");
after(server.stop);

const NOW = "2027-01-05T12:00:00Z";
const LONGEST_REST_MS = 30_000;

/** @param {import("node:test").TestContext} t @param {string} address */
async function openCalm(t, address = "") {
  const page = await open(t, `${server.url}/#/${address}`, { prepare: (page) => holdClock(page, NOW) });
  await page.locator(".verdict.good").waitFor();
  return page;
}

/** @param {Page} page */
const breakLedger = (page) =>
  alter(page, "overview", ({ finding }) =>
    Object.assign(finding, { mood: "failing", place: { service: "ledger", method: "POST /entries" } }),
  );

/** Moves the clock on until the page asks again. @param {Page} page */
async function refresh(page) {
  await Promise.all([page.waitForRequest(/\/api\//), page.clock.fastForward(LONGEST_REST_MS)]);
}

/** @param {Page} page */
const colourOfVerdict = (page) => page.locator(".verdict").evaluate((element) => getComputedStyle(element).color);

test("an incident shows while the cursor is in a field and the pointer on a chart, and disturbs neither", async (t) => {
  const page = await openCalm(t);
  await page.getByLabel("Requests entering at").pressSequentially("gatway");
  for (let left = 0; left < 3; left++) await page.keyboard.press("ArrowLeft");
  await page.getByRole("img", { name: "Latency over time" }).hover();
  await breakLedger(page);
  await refresh(page);
  await page.locator(".verdict.bad").waitFor();
  await page.keyboard.type("e");
  assert.equal(await page.getByLabel("Requests entering at").inputValue(), "gateway");
  await page.locator(".tip", { hasText: "median" }).waitFor();
});

test("selected text pauses the page, which says so and is no longer green", async (t) => {
  const page = await openCalm(t);
  const green = await colourOfVerdict(page);
  await page.locator(".verdict h1").selectText();
  await breakLedger(page);
  await refresh(page);
  await see(page, "while text is selected");
  assert.notEqual(await colourOfVerdict(page), green);
  await page.evaluate(() => getSelection()?.removeAllRanges());
  await page.locator(".verdict.bad").waitFor();
  assert.equal(await page.getByText("Paused").count(), 0);
});

test("a node that hangs or refuses is reported soon, and the page recovers", async (t) => {
  const page = await openCalm(t);
  const green = await colourOfVerdict(page);
  /** @type {Promise<import("playwright-core").Route>} */
  const held = new Promise((resolve) => page.route("**/api/**", resolve));
  await refresh(page);
  await page.clock.fastForward(3000);
  await see(page, "Still waiting.");
  assert.notEqual(await colourOfVerdict(page), green);
  await (await held).abort();
  await see(page, "Out of date.");
  await see(page, "Where failures began");
  await page.unrouteAll();
  await refresh(page);
  await page.getByText("Out of date.").waitFor({ state: "detached" });
  assert.equal(await colourOfVerdict(page), green);
});

test("a period that has not ended is refreshed, and one that is over says when it was loaded", async (t) => {
  const page = await openCalm(t, "?since=2027-01-05T11:50:00Z&until=2027-01-05T13:00:00Z");
  await breakLedger(page);
  await refresh(page);
  await page.locator(".verdict.bad").waitFor();
  const past = await openCalm(t, "?since=2027-01-05T11:50:00Z&until=2027-01-05T11:55:00Z");
  await breakLedger(past);
  await past.getByRole("button", { name: /^As of/ }).click();
  await past.locator(".verdict.bad").waitFor();
});

test("a view that Back leads to is brought up to date", async (t) => {
  const page = await openCalm(t);
  await page.getByRole("link", { name: "Search", exact: true }).click();
  await page.getByRole("table", { name: "Traces" }).waitFor();
  await breakLedger(page);
  await page.goBack();
  await page.locator(".verdict.bad").waitFor();
});
