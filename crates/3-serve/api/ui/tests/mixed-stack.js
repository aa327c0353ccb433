// The pages of the mixed stack's live cluster. `examples/mixed/rig/pages.py` runs this, and says what to expect.

import assert from "node:assert/strict";
import { test } from "node:test";
import { arrive, open } from "./support/browser.js";

/** @type {{ url: string, trace: string, rows: string[], served: Record<string, number> }} */
const { url, trace, rows, served } = JSON.parse(process.env.EXPECTED ?? "");

/** @param {import("playwright-core").Page} page @param {string} name */
const table = (page, name) => page.getByRole("table", { name, exact: true });

test("an order's page follows it through the database and the broker to its consumer", async (t) => {
  const page = await open(t, `${url}/#/trace/${trace}`, { viewport: { width: 1440, height: 2400 } });
  await arrive(page, /trace/);
  const shown = await page.getByRole("treeitem").locator(".name").allTextContents();
  assert.deepEqual(
    shown.filter((name) => rows.includes(name)),
    rows,
    shown.join(", "),
  );
  await page.getByRole("treeitem").filter({ hasText: "process orders" }).getByText("queued").waitFor();
});

for (const [service, count] of Object.entries(served)) {
  test(`the page of ${service} counts what was exported`, async (t) => {
    const page = await open(t, `${url}/#/service?since=1h&service=${service}`);
    const shown = await page.locator(".tiles").getByText("in all").first().innerText();
    assert.equal(Number(shown.replace(/\D/g, "")), count);
  });
}

test("the database's page has its statements, and leads to its caller's", async (t) => {
  const page = await open(t, `${url}/#/service?since=1h&service=postgres`);
  await table(page, "Statements").getByText("INSERT INTO orders").waitFor();
  await table(page, "Callers").getByRole("link", { name: "orders", exact: true }).click();
  await arrive(page, /service=orders/);
  await table(page, "Routes").getByRole("link", { name: "POST /orders", exact: true }).waitFor();
});

test("the map says truly what was seen of a broker that confirms nothing", async (t) => {
  const page = await open(t, `${url}/#/map?since=1h`);
  await page.getByRole("row").filter({ hasText: "rabbitmq" }).getByText("not recorded").first().waitFor();
});
