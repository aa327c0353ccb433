// A real node, since only a cluster declares incidents. It dates them by their requests, whenever it comes to look.

import assert from "node:assert/strict";
import { test } from "node:test";
import { open } from "./support/browser.js";
import { FIRST_PORTS } from "./support/ports.js";
import { asRecords, placed, Recording } from "./support/recording.js";
import { start, startNode, writeLines } from "./support/reqpath.js";

const TIMEOUT_MS = 180_000;
const [FROM_MS, LASTS_MS] = [25_000, 20_000];
/** Requests are counted by the second, and the page prints whole seconds. */
const ERROR_MS_MAX = 2000;

test("an incident has the start and the length of its failures", { timeout: TIMEOUT_MS }, async (t) => {
  const recording = new Recording();
  const records = Array.from({ length: TIMEOUT_MS / 50 }, (_, number) => {
    const atMs = number * 50;
    const status = atMs >= FROM_MS && atMs < FROM_MS + LASTS_MS ? 500 : 200;
    return placed(recording.record({ service: "web", method: "GET /", status })[0], atMs, 5);
  });
  const { url } = await startNode(t, FIRST_PORTS.incidents);
  t.after(start("replay", writeLines("incident.jsonl", asRecords(records)), "--to", url).stop);

  const page = await open(t, `${url}/#/incidents`, { timezoneId: "UTC" });
  const rows = page.getByRole("table", { name: "Incidents" }).locator("tbody tr");
  await rows.getByText("over", { exact: true }).waitFor({ timeout: TIMEOUT_MS });
  const [seenFrom, length] = (await rows.innerText()).split("\t");

  /** @type {import("schema").Found} */
  const { traces } = await (await fetch(`${url}/api/v1/traces?failed=true&limit=2000`)).json();
  const beganMs = Math.min(...traces.map(({ start_ms }) => start_ms));
  t.diagnostic(`seen from ${seenFrom} for ${length}; began ${new Date(beganMs).toISOString()}`);
  assert.ok(Math.abs(Date.parse(`${seenFrom.trim().replace(" ", "T")}Z`) - beganMs) <= ERROR_MS_MAX, seenFrom);
  assert.ok(Math.abs(Number(length.match(/([\d.]+) s/)?.[1]) * 1000 - LASTS_MS) <= ERROR_MS_MAX, length);
});
