import assert from "node:assert/strict";
import { after, test } from "node:test";
import { alter, open, see, selectedCall } from "./support/browser.js";
import { asTrace, Recording, START_NS } from "./support/recording.js";
import { view, writeLines } from "./support/reqpath.js";

const MARKUP = '<img src=x onerror="alert(1)">&amp; #?/%';

const recording = new Recording();
const lookUp = { service: "cart", method: "GET /cart", calls: [{ service: "stock", method: "GET /stock" }] };
const [root, call, ...below] = recording.record({ service: "web", method: "GET /unsure", calls: [lookUp] });
const rival = asTrace([{ ...recording.record({ service: "web", method: "GET /rival" })[0], start_ns: START_NS }]);
const unsure = asTrace(
  [
    { ...root, raw_start_ns: root.start_ns + 40_000_000n },
    { ...call, confidence: 0.6, runners_up: [{ parent: rival.spans[0].id, confidence: 0.35 }] },
    ...below,
  ],
  { state: "incomplete", reasons: ["agent_silent:db-7"], confidence: 0.55 },
);

const [waiter, gaveUp, slow, ...slowCalls] = recording.record({
  service: "web",
  method: "GET /impatient",
  status: 504,
  calls: [lookUp],
});
const timedOut = asTrace([waiter, { ...gaveUp, status: 0, error: true }], {
  first_failure: gaveUp.id,
  first_failure_reason: "timeout",
  first_failure_confidence: 1,
});
const abandoned = asTrace([{ ...slow, parent: null, end_ns: waiter.end_ns + 1_000_000n }, ...slowCalls], {
  caused_by: gaveUp.id,
  caused_at: { host: gaveUp.host, service: gaveUp.service, instance: gaveUp.instance },
});
const late = asTrace(recording.record({ service: "web", method: "POST /audited" }), {
  confidence: 0.4,
  doubt: "late_calls",
});
const odd = asTrace(
  recording.record({ service: MARKUP, method: MARKUP, calls: [{ service: "__proto__", method: "constructor" }] }),
);

const [sender, sent, receiver] = recording.record({ service: "web", method: "POST /mail", calls: [lookUp] });
const LATER_NS = 1_000_000_000n;
const mailed = asTrace([sender, sent].map((span) => ({ ...span, end_ns: span.end_ns + LATER_NS })));
const delivered = asTrace(
  [{ ...receiver, parent: null, start_ns: receiver.start_ns + LATER_NS, end_ns: receiver.end_ns + LATER_NS }],
  { caused_by: sent.id, caused_at: { host: sent.host, service: sent.service, instance: sent.instance } },
);

const ENDINGS = [
  { method: "HGET", status: 0, resp_bytes: 68 },
  { method: "BLPOP", status: 0 },
  { method: "connect", status: 65_001 },
  { method: "GET /cut", status: 200, resp_bytes: 900 },
];
const [asker, ...asked] = recording.record({
  service: "web",
  method: "GET /errors",
  status: 500,
  calls: ENDINGS.map(({ method }) => ({ service: "cache", method })),
});
const brokenCalls = asked.filter(({ kind }) => kind === "client");
const errors = asTrace([asker, ...brokenCalls.map((span, index) => ({ ...span, ...ENDINGS[index], error: true }))], {
  first_failure: asker.id,
  first_failure_reason: "own_error",
  first_failure_confidence: 0.3,
});

const [holder, batchCall, model] = recording.record({
  service: "web",
  method: "POST /labels",
  status: 500,
  calls: [{ service: "model", method: "POST /predict", status: 500 }],
});
const blamed = { first_failure_reason: "own_error", first_failure_confidence: 1 };
const batch = asTrace([holder, batchCall, model], { ...blamed, first_failure: model.id });
const [waiting] = recording.record({ service: "web", method: "POST /labels", status: 500 });
const member = asTrace([{ ...waiting, start_ns: holder.start_ns }], {
  ...blamed,
  failed_with: { request: waiting.id, call: batchCall.id },
  first_failure_reason: "shared_call",
});

const traces = [batch, member, unsure, rival, timedOut, abandoned, late, odd, mailed, delivered, errors];
const server = await view(writeLines("traces.jsonl", traces));
after(server.stop);
const addressOf = (/** @type {{ trace_id: string }} */ trace) => `${server.url}/#/trace/${trace.trace_id}`;

test("an unsure trace says why", async (t) => {
  const page = await open(t, addressOf(late));
  await see(page, "make calls after their response");
});

test("an unsure link looks unsure, and its runner-up opens with the call in place", async (t) => {
  const page = await open(t, addressOf(unsure));
  await selectedCall(page);
  await page.keyboard.press("u");
  assert.match(await selectedCall(page), /cart GET \/cart 60% sure/);
  await see(page, "35%");
  await see(page, "55% likely exact");
  await page.getByRole("link", { name: "Runner-up" }).click();
  await page.getByRole("heading", { level: 1, name: "web GET /rival" }).waitFor();
  assert.ok(page.url().startsWith(addressOf(rival)));
  assert.equal(await selectedCall(page), "cart GET /cart disputed, 35%");
  await page.reload();
  assert.equal(await selectedCall(page), "cart GET /cart disputed, 35%");
  await page.getByRole("link", { name: "the likelier request" }).click();
  await see(page, "60% sure");
});

test("a failed call says how it ended, and a doubtful first failure says so", async (t) => {
  const page = await open(t, addressOf(errors));
  await see(page, "Possible first failure:");
  await see(page, "It is 30% sure");
  const marks = await page.locator(".call .chip").allInnerTexts();
  assert.deepEqual(marks, ["first failure", "error", "no answer", "refused", "error"]);
});

test("a request that failed with its batch leads to the call in another trace", async (t) => {
  const page = await open(t, addressOf(member));
  await see(page, "whose failure began at model");
  assert.deepEqual(await page.locator(".call .chip").allInnerTexts(), ["500"]);
  await page.getByRole("link", { name: "That call is in another trace" }).click();
  await see(page, batch.trace_id);
});

test("a detached trace's heading has its own start", async (t) => {
  await see(await open(t, addressOf(mailed), { timezoneId: "UTC" }), "2027-01-05 11:53:20 ·");
  const page = await open(t, addressOf(delivered), { timezoneId: "UTC" });
  await see(page, "inside the request that caused it");
  assert.match(await page.getByText(delivered.trace_id).locator("..").innerText(), /^2027-01-05 11:53:21 ·/);
});

test("a trace opens from a pasted address", async (t) => {
  const page = await open(t, server.url);
  await page.getByLabel("Trace id").fill(` "${addressOf(rival)}?since=5m" `);
  await page.keyboard.press("Enter");
  await page.getByRole("heading", { level: 1, name: "web GET /rival" }).waitFor();
});

test("an incomplete trace says what is missing, and raw times are exact", async (t) => {
  const page = await open(t, addressOf(unsure));
  await see(page, "The agent on db-7 was silent.");
  await page.getByText("Raw times and clock offsets").click();
  await see(page, String(START_NS + 40_000_000n));
  await see(page, "+40 ms on web-host");
});

test("a callee that ran on after a timeout is shown in place, from either trace", async (t) => {
  for (const trace of [timedOut, abandoned]) {
    const page = await open(t, addressOf(trace));
    assert.match(await selectedCall(page), /cart GET \/cart .*detached/);
    const names = await page.locator(".call .name").allInnerTexts();
    assert.deepEqual(names, ["web GET /impatient", "cart GET /cart", "stock GET /stock"]);
  }
});

test("keys fold and move, and the address keeps the selection", async (t) => {
  const page = await open(t, addressOf(unsure));
  await selectedCall(page);
  await page.keyboard.press("ArrowDown");
  await page.keyboard.press("ArrowLeft");
  assert.equal(await page.getByRole("treeitem").count(), 2);
  await page.keyboard.press("ArrowRight");
  await page.keyboard.press("j");
  assert.match(await selectedCall(await open(t, page.url())), /stock GET \/stock/);
});

test("captured text stays text in every view", async (t) => {
  const page = await open(t, addressOf(odd));
  await page.getByRole("heading", { level: 1, name: MARKUP }).waitFor();
  await page.getByRole("link", { name: MARKUP }).click();
  await see(page, `Around ${MARKUP}`);
  await see(page, "__proto__");
  await page.getByRole("link", { name: "Its traces" }).click();
  await see(page, "1 trace");
  await page.getByRole("link", { name: "Overview" }).click();
  await page.getByRole("table", { name: "Entry points" }).getByText(MARKUP).first().waitFor();
  assert.equal(await page.locator("main img").count(), 0);
});

test("a wrong or unknown id says so", async (t) => {
  await see(await open(t, `${server.url}/#/trace/nonsense`), "is not an id of 32 hex digits");
  // It may be a request's own id, and these traces do not say under which key theirs were hashed.
  const unknown = await open(t, `${server.url}/#/trace/${"f".repeat(32)}`);
  await see(unknown, "is stored. This id was not found, but the key of the ids is not known");
});

test("the time that a timed-out service spent waiting is its callee's", async (t) => {
  const [entry, call, middle, onward, last] = recording.record({
    service: "web",
    method: "GET /",
    status: 504,
    calls: [lookUp],
  });
  const lasting = (/** @type {bigint} */ ns) => (/** @type {Record<string, any>} */ span) => ({
    ...span,
    end_ns: span.end_ns + ns,
  });
  const request = asTrace([entry, { ...call, status: 0, error: true }].map(lasting(2n * LATER_NS)));
  const rest = asTrace([{ ...middle, parent: null }, onward, last].map(lasting(5n * LATER_NS)), {
    caused_by: call.id,
    caused_at: { host: call.host, service: call.service, instance: call.instance },
  });
  const own = await view(writeLines("nested.jsonl", [request, rest]));
  t.after(own.stop);
  const page = await open(t, `${own.url}/#/trace/${request.trace_id}?span=${call.id}`);
  await see(page, "40 µs of its own");
  await page.keyboard.press("j");
  await see(page, "2 s of its own");
});

test("a call shows its SDK's spans, their exception and its link to logs", async (t) => {
  const attributes = { "exception.type": "KeyError", "exception.stacktrace": MARKUP };
  const span = { id: "1", trace_id: "2", depth: 0, offset_ns: 0, duration_ns: 9, failed: true, status_message: "" };
  const sent = { ...span, name: "price", attributes: { sku: "A-7" } };
  const prepare = (/** @type {import("playwright-core").Page} */ page) =>
    alter(page, "traces/\\w+/tree", (tree) => {
      tree.spans[0].sdk_spans = [{ ...sent, events: [{ name: "exception", offset_ns: 5, attributes }] }];
      tree.spans[0].logs = "http://127.0.0.1/logs";
      tree.other_sdk_spans = [{ ...sent, name: "stray", events: [] }];
    });
  const page = await open(t, addressOf(errors), { prepare });
  assert.match(await selectedCall(page), /KeyError/);
  for (const text of ["A-7", MARKUP, "stray"]) await see(page, text);
  await page.locator('a[href="http://127.0.0.1/logs"]').waitFor();
});

test("a call says whether its SDK confirms its link", async (t) => {
  for (const [sdk_agrees, text] of [
    [true, "confirmed by its SDK"],
    [false, "its SDK names another request"],
  ]) {
    const prepare = (/** @type {import("playwright-core").Page} */ page) =>
      alter(page, "traces/\\w+/tree", (tree) => Object.assign(tree.spans[1], { confidence: 0.6, sdk_agrees }));
    await see(await open(t, addressOf(errors), { prepare }), String(text));
  }
});
