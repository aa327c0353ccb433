// The headline names what is wrong, and is green only with the data for it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { alter, open, see } from "./support/browser.js";
import { asTrace, Recording } from "./support/recording.js";
import { view, writeLines } from "./support/reqpath.js";
import { during, shopWith } from "./support/shop.js";

const slowed = (/** @type {string} */ service) => `effects = [{ service = "${service}", waits = 10 }]`;
const spells = await shopWith(15, `during_s = [15, 35]\nevery_s = 60\n${slowed("fraud")}`, "--seconds", "220");
const quiet = await shopWith(1, `during_s = [120, 240]\n${slowed("shipping")}`, "--seconds", "240");
const blinded = await shopWith(15, "", "--seed", "18", "--seconds", "90", "--dead-agents", "1");

test("a slowdown is named in its first spell and its fourth, with a request that shows it", async (t) => {
  for (const period of [during(0, 60), during(160, 220)]) {
    const page = await open(t, `${spells}/#/?${period}`);
    assert.equal(await page.locator(".verdict.warn #culprit").innerText(), "fraud");
    await page.getByRole("link", { name: "Open a slow request" }).click();
    const took = await page.getByRole("treeitem", { name: "fraud" }).locator(".number").innerText();
    assert.ok(Number.parseFloat(took) > 100 && took.endsWith(" ms"), `fraud usually takes 20 ms, and took ${took}`);
  }
});

test("a rare endpoint's slowdown is named, and a few requests earn no all-clear", async (t) => {
  const page = await open(t, `${quiet}/#/?entry_method=POST+/checkout`);
  assert.equal(await page.locator("#culprit").innerText(), "shipping");
  await page.goto(`${quiet}/#/?entry_method=POST+/checkout&${during(40, 80)}`);
  await page.locator(".verdict.unsure", { hasText: "Too few requests to tell" }).waitFor();
});

test("a dead agent gets nobody accused and no all-clear, and only its own time is marked", async (t) => {
  const page = await open(t, `${blinded}/#/?${during(50, 80)}`);
  await page.locator(".verdict.unsure", { hasText: "an agent was silent" }).waitFor();
  assert.equal(await page.locator("#culprit").count(), 0);
  for (const view of ["map", "search"]) {
    await see(await open(t, `${blinded}/#/${view}?service=payments&${during(50, 80)}`), "May be partial:");
  }
  await page.goto(`${blinded}/#/?${during(10, 20)}`);
  await page.locator(".verdict.good").waitFor();
});

/** @param {import("node:test").TestContext} t @param {(overview: import("schema").Overview) => void} change */
const openAltered = (t, change) =>
  open(t, `${spells}/#/?${during(40, 70)}`, { prepare: (page) => alter(page, "overview", change) });

test("calm is green only if nothing may be missing", async (t) => {
  await (await openAltered(t, () => {})).locator(".verdict.good").waitFor();
  const page = await openAltered(t, ({ coverage }) => coverage.partial_because.push("1 agent is late by 9 s"));
  await page.locator(".verdict.unsure:not(.good)", { hasText: "As far as can be seen" }).waitFor();
});

test("a guess looks like one and names its rivals, even if no request was finished", async (t) => {
  const page = await openAltered(t, ({ finding, totals }) => {
    const place = { service: "10.0.0.9:5432", method: "SELECT" };
    Object.assign(finding, { mood: "failing", place, sure: false, through: ["gateway", "cart"], rivals: ["cart"] });
    totals.requests.calls = 0;
  });
  await page.locator(".verdict.bad.unsure", { hasText: "cause not certain" }).waitFor();
  await see(page, "It may also be cart.");
  await page.getByRole("link", { name: "Show on the map" }).click();
  await page.waitForURL(/map.*service=10.0.0.9%3A5432/);
});

test("unreadable answers are not counted as successes", async (t) => {
  const page = await openAltered(t, ({ totals }) => {
    totals.requests.failed = 0;
    totals.hidden_requests = 400;
  });
  await page.locator(".tiles .card", { hasText: /^Failednone seen.*400 answers unreadable/ }).waitFor();
});

test("an incident has not eased because its load has ended", async (t) => {
  const recording = new Recording();
  /** @param {number} tenths @param {string} method @param {number} status */
  function at(tenths, method, status) {
    const [span] = recording.record({ service: "web", method, status });
    const laterNs = BigInt(tenths) * 100_000_000n;
    const failure = { first_failure: span.id, first_failure_reason: "own_error", first_failure_confidence: 1 };
    return asTrace(
      [{ ...span, start_ns: span.start_ns + laterNs, end_ns: span.end_ns + laterNs }],
      span.error ? failure : {},
    );
  }
  const requests = Array.from({ length: 600 }, (_, tenths) => at(tenths, "GET /", tenths < 400 ? 200 : 500));
  const server = await view(writeLines("ended.jsonl", [...requests, at(1000, "GET /healthz", 200)]));
  t.after(server.stop);
  await see(await open(t, server.url), /Too little has been seen in the last .* to tell whether it goes on/);
});
