// A real node whose agents have been killed.

import assert from "node:assert/strict";
import { test } from "node:test";
import { open } from "./support/browser.js";
import { FIRST_PORTS } from "./support/ports.js";
import { start, startNode } from "./support/reqpath.js";

test("no id is said to have never been seen while agents are silent", { timeout: 120_000 }, async (t) => {
  const { url, searchHolds } = await startNode(t, FIRST_PORTS.silence);
  const agents = start("sim", "tiny", "--labels", "--seconds", "120", "--to", url);
  t.after(agents.stop);
  await searchHolds("trace_id");
  agents.child.kill("SIGKILL");
  await searchHolds("silent");
  const page = await open(t, `${url}/#/search?id=order-7`);
  assert.match(await page.locator(".empty").innerText(), /^Not found so far.*silent/s);
});
