// Filters, ids and statements, on what a real agent records of two namespaces.

import assert from "node:assert/strict";
import { test } from "node:test";
import { arrive, open, see, selectedCall } from "./support/browser.js";
import { playLiveShop } from "./support/live.js";

/** @typedef {import("playwright-core").Page} Page */

const TIMEOUT_MS = 300_000;
const skip = !process.env.HAS_OWN_NETWORK && "a live agent needs a network of its own, as .ci/checks/browser makes";

/** @param {Page} page @param {string} name */
const rows = (page, name) => page.getByRole("table", { name, exact: true }).locator("tbody tr");

/** @param {Page} page */
const labelsOf = (page) => new URLSearchParams(page.url().split("?")[1]).get("label");

test("a shop with two namespaces and a bad release", { timeout: TIMEOUT_MS, skip }, async (shop) => {
  const { url, agent, until, period, releaseMs } = await playLiveShop(shop);
  /** @param {string} times @returns {Promise<{ spans: Record<string, any>[], caused_by?: string }[]>} */
  async function exported(times) {
    const lines = await (await fetch(`${url}/api/v1/export?${times}&limit=100000`)).text();
    return JSON.parse(`[${lines.trim().split("\n")}]`);
  }
  const stored = await exported(period);

  /** @param {import("node:test").TestContext} t @param {string} address */
  async function visit(t, address) {
    const page = await open(t, `${url}/#/${address}${address.includes("?") ? "&" : "?"}${period}`);
    await arrive(page, /since=/);
    return page;
  }

  await shop.test("an incident is not said to go on once its traffic has stopped", async (t) => {
    const page = await open(t, `${url}/#/incidents`);
    const incident = rows(page, "Incidents").first();
    await incident.getByText(/^(not known to be over|over|no longer seen)$/).waitFor();
  });

  await shop.test("a label that every request passes through changes no figure of a service", async (t) => {
    /** @param {string} address @param {string} selector */
    const texts = async (address, selector) => (await visit(t, address)).locator(selector).allInnerTexts();
    for (const [label, selector] of [
      ["team=payments", "main .tiles, main table"],
      // The other tables also count its calls that found no request.
      ["team=checkout", "main .tiles"],
    ]) {
      const all = await texts("service?service=ledger", selector);
      assert.deepEqual(await texts(`service?service=ledger&label=${label}`, selector), all);
    }

    // The requests that timed out have that label only in other traces. One whose call was not tied to it has it in none.
    /** @param {string} filter */
    async function failed(filter) {
      const [tiles] = await texts(`service?service=gateway${filter}`, "main .tiles");
      return Number(tiles.match(/Seen to fail\D+[\d.]+%\s+(\d+) in all/)?.[1]);
    }
    /** @param {(typeof stored)[0]} trace */
    const hasLedger = ({ spans }) => spans.some((it) => it.service === "ledger");
    const causes = new Set((await exported("since=1h")).filter(hasLedger).map((it) => it.caused_by));
    const failures = stored.filter(({ spans }) =>
      spans.some((it) => it.service === "gateway" && it.kind === "server" && it.error),
    );
    const tied = failures.filter((it) => hasLedger(it) || it.spans.some(({ id }) => causes.has(id)));
    assert.deepEqual([await failed(""), await failed("&label=team=payments")], [failures.length, tied.length]);
    assert.ok(failures.length > 50 && tied.length > failures.length / 2, `${tied.length} of ${failures.length}`);
  });

  await shop.test("nor does it take the release from the verdict, or from the comparison", async (t) => {
    const [all, page] = [await visit(t, ""), await visit(t, "?label=team=checkout")];
    await see(page, "ledger version 2 was released");
    assert.equal(await page.locator(".verdict h1").innerText(), await all.locator(".verdict h1").innerText());
    await page.getByRole("link", { name: "See what the release changed" }).click();
    await arrive(page, /compare.*through=team/);
    await see(page, "ledger 2, against ledger 1 before it");
    const staging = await visit(t, "labels?service=ledger&through=namespace=staging");
    assert.equal(await rows(staging, "Releases").count(), 0);
  });

  await shop.test("a group's map keeps the filter, and so does a search's", async (t) => {
    const map = await visit(t, "map?label=namespace=staging&by=team");
    await map.locator(".card", { hasText: "team=payments" }).getByRole("link", { name: "its requests' map" }).click();
    await arrive(map, /payments/);
    assert.equal(labelsOf(map), "namespace=staging, team=payments");

    const page = await visit(t, "service?service=ledger&label=namespace=prod");
    await page.getByRole("link", { name: "Traces", exact: true }).click();
    await page.getByLabel("Passes through labels").fill("version=2");
    await page.keyboard.press("Enter");
    await arrive(page, /label=version/);
    await page.getByRole("link", { name: "Map", exact: true }).click();
    await arrive(page, /#\/map/);
    assert.equal(labelsOf(page), "namespace=prod, version=2");
    await page.getByRole("link", { name: "Health", exact: true }).click();
    await see(page, "health is not narrowed to namespace=prod, version=2");
  });

  await shop.test("a database has its callers' statements, and the slowest opens on its call", async (t) => {
    const page = await visit(t, "service?service=db");
    await page.getByRole("button", { name: "Slowest" }).click();
    const slowest = rows(page, "Statements").first();
    const queries = stored.flatMap(({ spans }) => spans).filter((it) => it.statement && it.kind === "client");
    const [{ statement }] = queries.sort((one, other) => other.end_ns - other.start_ns - (one.end_ns - one.start_ns));
    const text = await slowest.innerText();
    assert.ok(text.startsWith(statement) && !text.includes("≥"), `${text} is not ${statement}`);
    await slowest.getByRole("link").click();
    assert.match(await selectedCall(page), /^db SELECT entries/);
  });

  await shop.test("a comparison's call opens on that call", async (t) => {
    const page = await visit(t, "compare?by=slow&label=namespace=staging");
    await rows(page, "Calls").getByRole("link", { name: "db SELECT entries" }).click();
    assert.match(await selectedCall(page), /^db SELECT entries/);
  });

  await shop.test("an id is found however it is pasted, and another is denied", async (t) => {
    const { traces } = await (await fetch(`${url}/api/v1/traces?id=prod-req-77`)).json();
    const [page, { id }] = [await visit(t, "health"), traces[0]];
    /** @param {string} text @param {RegExp} address */
    async function find(text, address) {
      await page.goto(`${url}/#/health`);
      await page.getByLabel("Trace id, request id or address").fill(text);
      await page.keyboard.press("Enter");
      await arrive(page, address);
    }
    const forms = [
      '"request_id":"@"}',
      "req=@",
      "@]",
      "request_id=@ status=500",
      "04:12:56 ERROR [@] gave 504 to 10.0.0.7",
    ];
    const texts = [...forms.map((it) => it.replace("@", "prod-req-77")), "PROD-REQ-77", `trace=${id}`];
    for (const text of [...texts, id.replace(/(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-")])
      await find(text, new RegExp(`trace/${id}`));
    await page.goto(`${url}/#/search?id=prod-req-0&since=${releaseMs}`);
    await see(page, "Never seen");
  });

  await shop.test("a comparison at a service that is no entry says which requests it took", async (t) => {
    await see(await visit(t, "compare?entry_service=ledger"), "No request enters at ledger, so these pass through it");
  });

  await shop.test("a mistyped label or service does not read as no traffic", async (t) => {
    for (const view of ["?", "map?", "service?", "search?", "compare?", "labels?"]) {
      const page = await visit(t, `${view}label=team=chekout`);
      await see(page, "Unknown label");
      await page.getByRole("link", { name: "team=checkout", exact: true }).waitFor();
    }
    await see(await visit(t, "map?label=team!=search"), "only = can stand between a key and its value");
    await rows(await visit(t, "map?label=team=payments namespace=prod"), "Services")
      .first()
      .waitFor();
    const page = await visit(t, "compare?service=ledgre");
    await page.getByRole("link", { name: "ledger", exact: true }).click();
    await rows(page, "Sets").first().waitFor();
  });

  await shop.test("while no agent reports, health gives one lag", { timeout: 60_000 }, async (t) => {
    agent.kill("SIGSTOP");
    // A page that was slow to load is refreshed only every 30 s.
    await until(({ agents }) => agents[0].state !== "prompt");
    const page = await open(t, `${url}/#/health`);
    const tile = page.locator(".tiles .card", { hasText: "no agent is prompt" });
    await tile.waitFor();
    const [lag, row] = await page.evaluate(() =>
      [".tiles .card:nth-child(3) .value", "[aria-label=Agents] tbody tr"].map(
        (it) => document.querySelector(it)?.textContent,
      ),
    );
    assert.ok(lag && lag !== "0" && row?.includes(lag), `${lag} is not in ${row}`);
  });
});
