// The page for TraceQL.

import assert from "node:assert/strict";
import { test } from "node:test";
import { arrive, open, see } from "./support/browser.js";
import { during, shopWith } from "./support/shop.js";

const url = await shopWith(
  10,
  'during_s = [10, 20]\neffects = [{ service = "ledger", error_chance = 0.4 }]',
  "--seconds",
  "20",
);

/** @param {string} query */
const address = (query) => `${url}/#/query?${during(0, 20)}&${new URLSearchParams({ q: query })}`;
/** @param {import("playwright-core").Page} page @param {string} name */
const rows = (page, name) => page.getByRole("table", { name, exact: true }).locator("tbody tr");

test("a completed query is plotted, agrees with the export and leads to a trace", async (t) => {
  const page = await open(t, address(""));
  const field = page.getByRole("combobox", { name: "Query" });
  for (const [typed, offered] of [
    ["{ service.na", "resource.service.name"],
    [' = "ledg', '"ledger"'],
    [" && kind = se", "server"],
    [" } | count_o", "count_over_time()"],
    [" by (statu", "status"],
  ]) {
    await field.pressSequentially(typed);
    await page.getByRole("option", { name: offered, exact: true }).waitFor();
    await field.press("Tab");
  }
  await field.pressSequentially(")");
  assert.equal(
    await field.inputValue(),
    '{ resource.service.name = "ledger" && kind = server } | count_over_time() by (status)',
  );
  await field.press("Enter");
  await rows(page, "Series").first().waitFor();

  const traces = await (await fetch(`${url}/api/v1/export?service=ledger`)).text();
  const spans = traces.split("\n").flatMap((line) => (line ? JSON.parse(line).spans : []));
  const untilNs = Number(during(0, 20).split("=").at(-1)) * 1e9;
  const failed = spans.filter(
    (it) => it.service === "ledger" && it.kind === "server" && it.error && it.start_ns < untilNs,
  );
  const row = rows(page, "Series").filter({ hasText: "error" });
  assert.equal(await row.locator("td").nth(1).innerText(), String(failed.length));
  assert.equal(await page.getByRole("img", { name: "series over time" }).locator(".curve").count(), 2);
  await row.getByRole("link").first().click();
  await arrive(page, /trace\//);
  await see(page, "ledger");
});

test("a mistake is marked and selected, and a doubtful name is noted", async (t) => {
  const page = await open(t, address('{ name = "😀" && duraton > 1s }'));
  await see(page, "did you mean `duration`?");
  assert.equal(await page.getByRole("alert").locator("mark").innerText(), "duraton");
  await page.keyboard.type("span.lateness");
  await page.keyboard.press("Enter");
  await see(page, "no span has `span.lateness`");
  await see(page, "No span matches");
});

test("every example runs, and a sample says so", async (t) => {
  const page = await open(t, address(""));
  await rows(page, "Examples").first().waitFor();
  for (const query of await rows(page, "Examples").locator("code").allInnerTexts()) {
    await page.getByRole("link", { name: query }).click();
    await arrive(page, /q=/);
    assert.equal(await page.locator("[role=alert], .marked").count(), 0, query);
    await page.goBack();
  }
  await page.goto(address('{ } >> { resource.service.name = "ledger" && status = error } | select(span.error.type)'));
  await rows(page, "Traces").first().getByText("span.error.type = ").first().waitFor();
  await page.goto(address("{ } | rate() with(sample=0.25)"));
  await see(page, "from one trace in 4");
});
