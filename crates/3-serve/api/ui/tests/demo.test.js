// The demo as a new user meets it: one command, then the address that it prints.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { arrive, open, see, selectedCall } from "./support/browser.js";
import { run, scratch, serve } from "./support/reqpath.js";

const NAMED_WITHIN_MS = 60_000;
const FINAL_WITHIN_MS = 10_000;

/** Where the simulator says that most failures of the demo's workload and seed began. */
function brokenService() {
  run("sim", "demo", "--seed", "1", "--out", scratch);
  const lines = (/** @type {string} */ name) =>
    readFileSync(join(scratch, name), "utf8")
      .trim()
      .split("\n")
      .map((line) => JSON.parse(line));
  const causes = new Set(lines("truth.jsonl").flatMap(({ id, cause }) => (cause ? id : [])));
  // The truth marks both sides of a call, and the callee is the one that broke.
  const callees = lines("spans.jsonl").filter(({ id, kind }) => kind === "server" && causes.has(id));
  const services = callees.map(({ service }) => service);
  const share = (/** @type {string} */ name) => services.filter((service) => service === name).length / services.length;
  return services.find((service) => share(service) > 0.5);
}

test("within a minute the demo's first page names the service that the incident broke", async (t) => {
  const truth = brokenService();
  const began = performance.now();
  const demo = await serve("demo");
  t.after(demo.stop);
  const page = await open(t, demo.url);

  const culprit = page.locator(".verdict.bad #culprit", { hasText: new RegExp(`^${truth}$`) });
  await culprit.waitFor({ timeout: Math.max(1, NAMED_WITHIN_MS - (performance.now() - began)) });
  t.diagnostic(`named ${truth} after ${Math.round((performance.now() - began) / 1000)} s`);
  await see(page, "still arriving");
  await page.getByRole("link", { name: "Open a failed request" }).click();
  assert.match(await selectedCall(page), new RegExp(`^${truth} .* first failure`));

  await page.getByRole("link", { name: "Map" }).click();
  await page.locator(".service.queue", { hasText: "receipts" }).waitFor();
  await page.getByRole("table", { name: "Queues" }).getByRole("link", { name: "mailer" }).click();
  // The chart's dots can cover each other.
  await page.locator('a[href^="#/trace/"]:not(.dot)').first().click();
  // The newest message's trace is often stored before those of its senders.
  await page.getByRole("tree").waitFor();
  await page.waitForTimeout(FINAL_WITHIN_MS);
  await page.reload();
  await see(page, "under the send of its message");
  assert.match(await selectedCall(page), /^mailer process receipts queued \d/);
  // Only the rows in sight are drawn, and the root of a long trace is not among them.
  await page.getByRole("tree").press("Home");
  assert.match(await selectedCall(page), /^gateway POST \/checkout/);

  await page.getByRole("link", { name: "Health" }).click();
  await see(page, "3 of 3");
  assert.match(await page.getByRole("row", { name: "Unaccounted for" }).innerText(), /\s0$/);
  await page.getByLabel("Host, service or instance").fill("checkout");
  await page.keyboard.press("Enter");
  // The unfiltered page has this link too, and a click on it is lost if the page is replaced meanwhile.
  await arrive(page, /find=checkout/);
  await page.getByRole("link", { name: "checkout-1" }).click();
  await see(page, "its learned call plan");
  await see(page, "POST /charges");
});
