// The version, the earlier rate and the culprit that the pages name, against traffic whose truth is known.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { open } from "./support/browser.js";
import { asRecords, asTrace, blaming, placed, Recording } from "./support/recording.js";
import { reconstruct, view, writeLines } from "./support/reqpath.js";
import { during } from "./support/shop.js";

const recording = new Recording();

/**
 * Serves ten requests a second, which `web` passes to `orders`.
 * @param {number} seconds
 * @param {(number: number) => { fails: boolean, namespace: string, version: string }} outcomeOf
 */
async function shop(seconds, outcomeOf) {
  const traces = Array.from({ length: 10 * seconds }, (_, number) => {
    const { fails, namespace, version } = outcomeOf(number);
    const status = fails ? 500 : 200;
    const calls = [{ service: "orders", method: "POST /orders", status }];
    const spans = recording.record({ service: "web", method: "POST /buy", status, calls }).map((span, depth) => {
      const labels = span.service === "orders" ? { namespace, version } : { namespace };
      const instance = [span.service, ...Object.values(labels)].join("-");
      return placed(span, number * 100 + depth, 10 - 2 * depth, { instance, labels });
    });
    return asTrace(spans, fails ? blaming(spans[2]) : {});
  });
  const server = await view(writeLines("blame.jsonl", traces));
  after(server.stop);
  return server.url;
}

/** @param {import("playwright-core").Page} page */
const verdict = (page) => page.locator(".verdict").innerText();

test("the verdict on one namespace has no word of another's version", async (t) => {
  const url = await shop(200, (number) => {
    const isStaging = number % 3 === 0;
    return {
      fails: number >= 1400 && (isStaging || number % 10 === 1),
      namespace: isStaging ? "staging" : "prod",
      version: isStaging && number >= 1100 ? "9.9-rc" : "1.0",
    };
  });
  const said = async (/** @type {string} */ label) => verdict(await open(t, `${url}/#/?${during(100, 200)}&${label}`));
  assert.match(await said(""), /orders.*9\.9-rc/s);
  const ofProd = await said("label=namespace=prod");
  assert.match(ofProd, /^Failing.*orders/is);
  assert.doesNotMatch(ofProd, /9\.9-rc|staging|release/);
});

test("failures that were there from the first have their earlier rate and their version", async (t) => {
  const url = await shop(180, (number) => {
    const fails = number % 5 === 1;
    return { fails, namespace: "prod", version: fails ? "2.0" : "1.0" };
  });
  const page = await open(t, url);
  assert.match(await verdict(page), /only version 2\.0/);
  assert.doesNotMatch(await verdict(page), /\b0\/s before/);
  const cells = page.getByRole("table", { name: "Failures" }).locator("tbody td");
  const [rate, before] = (await cells.allInnerTexts()).slice(4, 6).map((it) => Number.parseFloat(it).toFixed(1));
  assert.deepEqual({ rate, before }, { rate: "2.0", before: "2.0" });
});

test("a fault that keeps coming back is confined to its version at every look", async (t) => {
  const url = await shop(900, (number) => {
    const isTried = number % 600 >= 200 && number % 600 < 400 && number % 2 === 0;
    return { fails: isTried, namespace: "prod", version: isTried ? "2.0" : "1.0" };
  });
  for (const period of [during(600, 900), during(570, 870), during(590, 890), during(300, 900), during(0, 900)]) {
    assert.match(await verdict(await open(t, `${url}/#/?${period}`)), /only version 2\.0/, period);
  }
});

test("a timeout does not point surely at a callee whose own call had failed", async (t) => {
  /** `bank` fails at once, `ledger` waits, and `orders` gives up on it. @param {number} second */
  function order(second) {
    const status = second === 50 ? 500 : 200;
    const debit = { service: "bank", method: "POST /debit", status };
    const entry = { service: "ledger", method: "POST /entries", status, calls: [debit] };
    const spans = recording.record({ service: "orders", method: "POST /orders", status, calls: [entry] });
    const tookMs = status === 500 ? [304, 300, 500, 8, 6] : [16, 14, 12, 8, 6];
    if (status === 500) spans[1].status = 0;
    return spans.map((span, depth) => placed(span, second * 1000 + depth, tookMs[depth]));
  }
  const records = Array.from({ length: 100 }, (_, second) => order(second)).flat();
  const server = await view(reconstruct(writeLines("timeout.jsonl", asRecords(records))));
  t.after(server.stop);
  const page = await open(t, `${server.url}/#/search?failed=true&entry_service=orders`);
  await page.getByRole("table", { name: "Traces" }).getByRole("link", { name: "orders POST /orders" }).click();
  const said = await page.locator(".notice", { has: page.locator("#culprit") }).innerText();
  assert.match(said, /may point to ledger.*bank/s);
});
