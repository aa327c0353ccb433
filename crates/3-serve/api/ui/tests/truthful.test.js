// What the pages state, against traffic whose truth is known.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { alter, arrive, open, see } from "./support/browser.js";
import { asTrace, Recording, START_NS } from "./support/recording.js";
import { view, writeLines } from "./support/reqpath.js";
import { during } from "./support/shop.js";

/** @typedef {import("playwright-core").Page} Page */
/** @typedef {Record<string, any>} Span */

const recording = new Recording();
const nsAt = (/** @type {number} */ ms) => START_NS + BigInt(Math.round(ms * 1e6));

/** @param {Span} span @param {number} fromMs @param {number} tookMs @param {Span} fields @returns {Span} */
const placed = (span, fromMs, tookMs, fields = {}) => ({
  ...span,
  start_ns: nsAt(fromMs),
  end_ns: nsAt(fromMs + tookMs),
  ...fields,
});

/**
 * Ten requests a second. In `prod`, version 2 of `orders` fails from 60 s until it is rolled back at 120 s. Every fifth
 * request is of `staging`, which has a release at 30 s, and where `web` handles the errors.
 * @param {number} number
 */
function purchase(number) {
  const atMs = number * 100;
  const namespace = number % 5 === 0 ? "staging" : "prod";
  const versions = { staging: atMs < 30_000 ? "8" : "9", prod: atMs >= 60_000 && atMs < 120_000 ? "2" : "1" };
  const fails = versions[namespace] === "2" && number % 2 === 0;
  const orders = { service: "orders", method: "POST /orders", status: fails || number % 100 === 0 ? 500 : 200 };
  const [root, call, served, query] = recording.record({
    service: "web",
    method: "POST /buy",
    status: fails ? 500 : 200,
    calls: [{ ...orders, calls: [{ service: "db", method: "SELECT orders" }] }],
  });
  const [queryMs, webMs] = [number === 301 ? 3200 : 4, number === 401 ? 5000 : 4];
  const statement = number === 301 ? "SELECT * FROM orders WHERE note LIKE ?" : "SELECT * FROM orders WHERE id = ?";
  const inWeb = { instance: `web-${namespace}`, labels: { namespace, team: "front" } };
  const inOrders = { instance: `orders-${namespace}`, labels: { namespace, version: versions[namespace] } };
  const spans = [
    placed(root, atMs, queryMs + 6 + webMs, inWeb),
    placed(call, atMs + 1, queryMs + 4, inWeb),
    placed(served, atMs + 2, queryMs + 2, inOrders),
    placed(query, atMs + 3, queryMs, { ...inOrders, statement, unobserved_beyond: true }),
  ];
  return asTrace(spans, fails ? blaming(served) : {});
}

/** @param {Span} span */
function blaming({ id }, first_failure_confidence = 1) {
  return { first_failure: id, first_failure_reason: "own_error", first_failure_confidence };
}

/** @param {object[]} traces */
async function served(traces) {
  const server = await view(writeLines("truthful.jsonl", traces));
  after(server.stop);
  return server.url;
}

const purchases = Array.from({ length: 1800 }, (_, number) => purchase(number));
const url = await served(purchases);
const ALL = during(0, 190);

/** @param {Page} page */
const rows = (page, name = "Traces") => page.getByRole("table", { name, exact: true }).locator("tbody tr");

/** @param {Page} page @param {string} name @param {RegExp} address */
async function follow(page, name, address) {
  await page.getByRole("link", { name, exact: true }).first().click();
  await arrive(page, address);
}

test("an id is found as a log has it, in the box and in the form", async (t) => {
  const id = purchases[7].trace_id;
  const page = await open(t, url);
  for (const pasted of [`X-Request-Id: "${id}"`, `"request_id": "${id}",`, `request_id=${id}`, `[${id}]`, `{${id}}`]) {
    await page.goto(`${url}/#/search?id=${encodeURIComponent(pasted)}`);
    await see(page, "1 trace");
    await page.getByLabel("Trace id, request id or address").fill(pasted);
    await page.keyboard.press("Enter");
    await arrive(page, new RegExp(`#/trace/${id}`));
  }
});

test("the blamed release is the one that is compared, and not its roll-back", async (t) => {
  const page = await open(t, `${url}/#/?${during(60, 190)}&label=namespace=prod`);
  await follow(page, "See what the release changed", /compare/);
  await see(page, "orders 2, against orders 1 before it");
});

test("a release's time is taken as the pages print it", async (t) => {
  const page = await open(t, `${url}/#/compare?by=release&label=namespace=prod`, { timezoneId: "Asia/Tokyo" });
  await page.getByLabel("Time of the release").fill("2027-01-05 20:54:20");
  await page.keyboard.press("Enter");
  await see(page, "orders 2, against orders 1 before it");
});

test("labels narrow the marks, stay in every link, and are applied or said not to be", async (t) => {
  const page = await open(t, `${url}/#/?${ALL}&label=namespace=staging`);
  await see(page, "Where failures began");
  assert.deepEqual(await page.locator(".release").allInnerTexts(), ["orders 9", "orders 9"]);
  const narrowed = page.locator('a[href*="namespace%3Dstaging"]');
  assert.equal(await narrowed.count(), (await page.locator("nav a, main a").count()) - 1, "all but All requests");
  await follow(page, "Services", /service/);
  await follow(page, "orders", /service=orders/);
  assert.deepEqual(await page.locator(".tiles").getByText("in all").allInnerTexts(), ["360 in all", "18 in all"]);
  assert.equal(await rows(page, "Instances").count(), 1);
  await follow(page, "Failed", /search/);
  assert.equal(await rows(page).count(), 18, "errors that were handled count there too");
  await follow(page, "Incidents", /incidents/);
  await see(page, "not narrowed to namespace=staging");
});

test("another service's label leads to the same requests", async (t) => {
  const page = await open(t, `${url}/#/service?service=orders&${ALL}&label=team=front, namespace=staging`);
  await follow(page, "Failed", /search/);
  assert.equal(await rows(page).count(), 18);
});

test("the slowest statement and the slowest of an operation are those of the whole period", async (t) => {
  const page = await open(t, `${url}/#/service?service=orders&${ALL}`);
  assert.match(await rows(page, "Statements").filter({ hasText: "LIKE" }).innerText(), /\s3\.2 s\s+3\.2 s$/);
  for (const chart of [/^Chart POST \/orders/, /^Chart .*SELECT orders/, /^Chart web/]) {
    await page.getByRole("link", { name: chart }).click();
    await arrive(page, /chart=/);
    await follow(page, "Slowest", /search/);
    const first = await rows(page).first().getByRole("link").getAttribute("href");
    assert.ok(first?.includes(purchases[301].trace_id), String(chart));
    await page.goBack();
    await arrive(page, /chart=/);
  }
});

test("a call's failed traces are none if only its requests failed", async (t) => {
  const page = await open(t, `${url}/#/service?service=orders&${ALL}`);
  await page.getByRole("link", { name: /^Chart .*SELECT orders/ }).click();
  await arrive(page, /chart=/);
  await follow(page, "Failed", /search/);
  await see(page, "No traces found");
});

test("pages keep their period, and draw all their rows", async (t) => {
  const page = await open(t, `${url}/#/search?since=30s`);
  await follow(page, "Next page", /since=2027.*until=2027.*after=|after=.*until=2027/);
  assert.match(page.url(), /since=2027/);
  await page.goto(`${url}/#/search?limit=500`);
  await see(page, "500 traces");
  assert.equal(await rows(page).count(), 500);
});

test("a search says that it has related requests, and without them agrees with the export", async (t) => {
  const page = await open(t, `${url}/#/search?failure_service=orders&limit=2000`);
  await follow(page, "Leave them out", /related=false/);
  const lines = await (await fetch(`${url}/api/v1/export?failure_service=orders`)).text();
  assert.equal(await rows(page).count(), lines.trim().split("\n").length);
});

test("a mistyped label can be put right, also with quotes", async (t) => {
  const page = await open(t, `${url}/#/?label=prod`);
  await page.locator("#failure").getByLabel("Labels").fill('namespace="prod"');
  await page.keyboard.press("Enter");
  await see(page, "Where failures began");
});

test("a rejected request has its status in the list", async (t) => {
  const prepare = (/** @type {Page} */ page) =>
    alter(page, "traces", ({ traces }) => Object.assign(traces[0], { status: 429 }));
  await see(await open(t, `${url}/#/search`, { prepare }), "status 429");
});

test("on a phone the menu fits, and the first failure keeps its mark", async (t) => {
  const page = await open(t, `${url}/#/trace/${purchases[602].trace_id}`, { viewport: { width: 375, height: 700 } });
  const marks = page.locator(".first-failure .marks");
  assert.equal(await marks.evaluate((it) => it.scrollWidth - it.clientWidth), 0);
  assert.ok(
    await page
      .locator("nav a")
      .last()
      .evaluate((it) => it.getBoundingClientRect().right <= innerWidth),
  );
});

test("subscribers have a delivery each, and a heading claims no more than is known of its own trace", async (t) => {
  const message = { message_key: "0123456789ab", method: "process jobs", exchange: "process" };
  const [root, send] = recording.record({
    service: "web",
    method: "POST /",
    calls: [{ service: "broker", method: "send jobs" }],
  });
  const sent = placed(send, 1, 1, { ...message, method: "send jobs", exchange: "send", confidence: 0.6 });
  const consumers = ["mailer-1", "mailer-2"].map((instance) => {
    const [work] = recording.record({ service: "mailer", method: "", status: 500 });
    return asTrace([placed(work, 5, 9, { ...message, instance })], { confidence: 0.999, ...blaming(work, 0.9996) });
  });
  const own = await served([asTrace([placed(root, 0, 3), sent]), ...consumers]);
  const page = await open(t, `${own}/#/trace/${consumers[1].trace_id}`);
  await see(page, "1 span of its own");
  assert.equal(await page.locator(".call .chip", { hasText: "queued" }).count(), 2);
  assert.equal(await page.getByText("redelivered").count(), 0);
  await page.locator(".chip.warn", { hasText: "99.9% likely exact, but links around it are unsure" }).waitFor();
  await see(page, "It is >99.9% sure");
  assert.equal(await page.getByText("no consumer found").count(), 0);
  const alone = asTrace([placed(root, 0, 3), sent]);
  await page.goto(`${await served([alone])}/#/trace/${alone.trace_id}`);
  await see(page, "no consumer found");
});

test("an instance has the requests that timed out on it", async (t) => {
  const [root, call, { host, service, instance }] = recording.record({
    service: "web",
    method: "GET /",
    calls: [{ service: "ledger", method: "GET /" }],
  });
  const own = await served([asTrace([root, { ...call, status: 0, error: true, callee: { host, service, instance } }])]);
  await see(await open(t, `${own}/#/search?instance=ledger-1`), "1 trace");
});

test("a comparison has an entry point with both sets, and no earlier try of a release as its past", async (t) => {
  /** Version 2 is tried from 20 s and from 60 s. It fails, and is retried on version 1. @param {number} number */
  function request(number) {
    const isTried = Math.floor(number / 200) % 2 === 1;
    const method = number % 4 === 0 ? "GET /rare" : "GET /usual";
    const team = number % 8 === 0 ? "other" : "search";
    const calls = (isTried ? [500, 200] : [200]).map((status) => ({ service: "orders", method: "GET /", status }));
    const spans = recording
      .record({ service: "web", method, status: isTried ? 500 : 200, calls })
      .map((span, index) => {
        const labels = span.service === "orders" ? { team, version: span.error ? "2" : "1" } : undefined;
        return placed(span, number * 100 + index, 20 - 2 * index, { labels });
      });
    return asTrace(spans, isTried ? blaming(spans[2]) : {});
  }
  const own = await served(Array.from({ length: 800 }, (_, number) => request(number)));
  const page = await open(t, `${own}/#/compare?by=release`);
  assert.match(await rows(page, "Sets").filter({ hasText: "before it" }).innerText(), /\s0%/);
  await page.goto(`${own}/#/compare?by=label&with=team=search`);
  await see(page, "with team=search, against without team=search");
});
