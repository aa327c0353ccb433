// A period against the week before, and a route's page.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { arrive, open, see } from "./support/browser.js";
import { asTrace, Recording } from "./support/recording.js";
import { run, view, writeLines } from "./support/reqpath.js";

const DAY_S = 86_400;
const TEAMS = new Map([
  ["web", "shop"],
  ["cart", "shop"],
  ["billing", "finance"],
]);

const recording = new Recording();
/** Sixty requests in a minute. @param {number} daysAgo @param {import("./support/recording.js").Request} request */
function minute(daysAgo, request) {
  return Array.from({ length: 60 }, (_, second) => {
    const shift = BigInt(second - daysAgo * DAY_S) * 1_000_000_000n;
    const spans = recording.record(request).map((span) => ({
      ...span,
      start_ns: span.start_ns + shift,
      end_ns: span.end_ns + shift,
      labels: TEAMS.has(span.service) ? { team: TEAMS.get(span.service) } : undefined,
    }));
    return asTrace(spans);
  });
}

const rates = { service: "tax", method: "GET /rates" };
/** @param {string} service @param {number} status */
const checkout = (service, status) => ({
  service: "web",
  method: "POST /pay",
  calls: [
    { service: "cart", method: "GET /sum", calls: [rates] },
    { service, method: "GET /offer" },
    { service: "stock", method: "GET /count", status },
  ],
});
const traces = [
  ...minute(7, checkout("ads", 200)),
  ...minute(3, { service: "billing", method: "POST /close", calls: [rates] }),
  ...minute(0, checkout("tips", 503)),
];
const { url, stop } = await view(writeLines("weeks.jsonl", traces));
after(stop);

/** @param {import("playwright-core").Page} page @param {string} name */
async function rows(page, name) {
  const found = page.getByRole("table", { name, exact: true }).locator("tbody tr");
  await found.first().waitFor();
  return (await found.allInnerTexts()).map((text) => text.replace(/\s+/g, " ").trim());
}

/** @param {import("playwright-core").Page} page @param {string} name */
const picture = (page, name) =>
  process.env.SCREENSHOTS && page.screenshot({ path: `${process.env.SCREENSHOTS}/${name}.png`, fullPage: true });

test("the overview, the map and a service keep the week before as the reader goes on", async (t) => {
  const page = await open(t, `${url}/#/?since=50s`);
  await page.getByRole("combobox", { name: "against" }).selectOption("7d");
  await page.getByRole("button", { name: "Filter" }).click();
  await arrive(page, /against=7d/);
  assert.deepEqual(await rows(page, "New"), ["service tips 1.01/s", "call web → tips 1.01/s"]);
  assert.deepEqual(await rows(page, "Gone"), ["service ads 1/s", "call web → ads 1/s"]);
  assert.deepEqual(await rows(page, "Changed"), ["route stock GET /count fails 100%, against 0%"]);
  await see(page, "1/s then");
  await picture(page, "overview");

  await page.getByRole("link", { name: "Map", exact: true }).click();
  await arrive(page, /map.*against=7d/);
  assert.deepEqual(await page.locator(".service.new strong").allTextContents(), ["tips"]);
  assert.equal(await page.locator(".edge.new").count(), 1);
  await picture(page, "map");

  await page.getByRole("table", { name: "New" }).getByRole("link", { name: "web → tips" }).click();
  await arrive(page, /service.*against=7d/);
  assert.deepEqual(await rows(page, "Gone"), ["call web → ads GET /offer 1/s"]);
  await picture(page, "service");
  await page.getByRole("table", { name: "Gone" }).getByRole("link").click();
  await page.getByRole("table", { name: "Callees" }).getByRole("link", { name: "ads", exact: true }).waitFor();
});

test("a time of which nothing is stored makes nothing new", async (t) => {
  const page = await open(t, `${url}/#/map?since=50s&against=1d`);
  await see(page, "Nothing to compare with.");
  assert.equal(await page.locator(".new").count(), 0);
});

test("a route's page has a caller of three days ago, and leads to its last traces", async (t) => {
  const page = await open(t, `${url}/#/service?service=tax&since=50s`);
  await page.getByRole("link", { name: "Who needs GET /rates" }).click();
  await arrive(page, /route/);
  const [cart, billing] = await rows(page, "Callers");
  assert.match(`${cart}\n${billing}`, /^cart shop 120 0% .*\nbilling finance 60 0% /);
  assert.match((await rows(page, "Entry points")).join("\n"), /^web POST \/pay shop 120 .*\nbilling POST \/close/);
  assert.match((await rows(page, "Teams")).join("\n"), /^shop cart web .*\nfinance billing billing /);
  await picture(page, "route");
  await page
    .getByRole("table", { name: "Callers" })
    .locator("tr", { hasText: "billing" })
    .getByRole("link")
    .last()
    .click();
  await arrive(page, /search/);
  assert.equal((await rows(page, "Traces")).filter((text) => text.includes("POST /close")).length, 10);
});

test("the commands print the same", () => {
  const ask = (/** @type {string[]} */ ...words) => run(...words, "--from", url).replace(/ +/g, " ");
  for (const words of [["failures"], ["map"], ["service", "web"]]) {
    assert.match(ask(...words, "--since", "50s", "--against", "7d"), /NEW NAME HOW\n.* tips .*GONE NAME HOW\n.* ads /s);
  }
  assert.match(ask("route", "tax", "GET /rates"), /\nbilling finance 60 0% .*\nfinance billing billing /s);
});
