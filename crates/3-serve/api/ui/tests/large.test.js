// Very large and very deep traces, linked from call records.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { open, see, selectedCall } from "./support/browser.js";
import { asRecords, Recording } from "./support/recording.js";
import { reconstruct, view, writeLines } from "./support/reqpath.js";

/** @typedef {import("./support/recording.js").Request} Request */

/** @param {number} count @param {Request} request */
const times = (count, request) => Array.from({ length: count }, () => request);

/** @param {number} depth @param {Request} leaf @returns {Request} */
function chain(depth, leaf) {
  return depth === 0
    ? leaf
    : { service: `hop${depth}`, method: "GET /next", status: leaf.status, calls: [chain(depth - 1, leaf)] };
}

const item = { service: "items", method: "GET /item" };
const shelf = { service: "shelves", method: "GET /shelf", calls: times(99, item) };
const harmless = { service: "flags", method: "GET /flag", status: 404 };
const fatal = chain(8, { service: "vault", method: "POST /seal", status: 500 });
/** @type {Request[]} */
const requests = [
  { service: "wide", method: "GET /all", calls: [...times(200, shelf), { service: "audit", method: "POST /last" }] },
  { service: "deep", method: "GET /down", calls: [chain(199, { service: "bottom", method: "GET /floor" })] },
  { service: "broken", method: "POST /order", status: 500, calls: [harmless, ...times(50, shelf), fatal] },
];
const recording = new Recording();
const records = asRecords(requests.flatMap((request) => recording.record(request)));
const server = await view(reconstruct(writeLines("large.jsonl", records)));
after(server.stop);

/** @param {import("node:test").TestContext} t @param {string} service */
async function openTrace(t, service, width = 1440) {
  const page = await open(t, `${server.url}/#/search?entry_service=${service}`, { viewport: { width, height: 900 } });
  await page.getByRole("table", { name: "Traces" }).getByRole("link").click();
  return page;
}

test("a trace of 40,000 spans opens whole, and its last call is a key away", async (t) => {
  const page = await openTrace(t, "wide");
  await see(page, "20,002 calls · 40,003 spans");
  await page.keyboard.press("End");
  assert.match(await selectedCall(page), /audit POST \/last/);
  assert.ok((await page.getByRole("treeitem").count()) < 100, "only the rows in sight are drawn");
  assert.equal(await page.getByText("Cut:").count(), 0);
});

test("zoomed in on a late call, the ticks still differ", async (t) => {
  const page = await openTrace(t, "broken");
  await selectedCall(page);
  await page.keyboard.press("z");
  assert.deepEqual(await page.locator(".ticks > *").allInnerTexts(), [
    "400 ms",
    "+15 µs",
    "+30 µs",
    "+45 µs",
    "+60 µs",
  ]);
});

test("a trace 200 calls deep opens, and its deepest name can be read on a small screen", async (t) => {
  const page = await openTrace(t, "deep", 1024);
  await see(page, "201 calls");
  await page.keyboard.press("End");
  assert.match(await selectedCall(page), /bottom GET \/floor/);
  const name = page.locator('[aria-level="201"] .name');
  assert.ok(await name.evaluate((element) => element.clientWidth > 0 && element.scrollWidth <= element.clientWidth));
});

test("among 10,000 spans, one step leads past a harmless 404 to the deep 500, with the reason", async (t) => {
  const page = await open(t, server.url);
  assert.equal(await page.locator("#culprit").innerText(), "vault");
  await page.getByRole("link", { name: "Open a failed request" }).click();
  await see(page, "10,021 spans");
  assert.match(await selectedCall(page), /vault POST \/seal first failure/);
  await see(page, "This request failed, and no failed call of its own explains that.");
  await page.keyboard.press("Home");
  await page.keyboard.press("e");
  assert.match(await selectedCall(page), /flags GET \/flag 404/);
});

test("a call is found by its name among 20,000", async (t) => {
  const page = await openTrace(t, "wide");
  await page.getByLabel("Find a call").fill("Audit post");
  await see(page, "1 found");
  await page.keyboard.press("Enter");
  assert.match(await selectedCall(page), /audit POST \/last/);
});

test("the selected call is never the last row in sight while more follow", async (t) => {
  const page = await openTrace(t, "wide");
  await selectedCall(page);
  await page.keyboard.press("PageDown");
  const [tree, row] = [
    await page.getByRole("tree").boundingBox(),
    await page.getByRole("treeitem", { selected: true }).boundingBox(),
  ];
  assert.ok(tree && row && row.y + 3 * row.height < tree.y + tree.height);
});
