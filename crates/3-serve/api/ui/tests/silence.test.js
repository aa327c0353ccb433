// A real node whose agents have been killed.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { open } from "./support/browser.js";
import { run, scratch, start } from "./support/reqpath.js";

test("no id is said to have never been seen while agents are silent", { timeout: 120_000 }, async (t) => {
  const [file, url] = [join(scratch, "node-1.toml"), "http://127.0.0.1:27731"];
  run("init", "127.0.0.1:27731", "--dir", scratch);
  writeFileSync(
    file,
    readFileSync(file, "utf8")
      .replace(/^credentials.*/m, "")
      .replaceAll("https:", "http:"),
  );
  t.after(start("node", "--config", file).stop);
  /** @param {string} text */
  async function searchHolds(text) {
    const answer = () =>
      fetch(`${url}/api/v1/traces?limit=1`).then(
        (response) => response.text(),
        () => "",
      );
    while (!t.signal.aborted && !(await answer()).includes(text)) await sleep(200);
  }
  await searchHolds("coverage");
  const agents = start("sim", "tiny", "--labels", "--seconds", "120", "--to", url);
  t.after(agents.stop);
  await searchHolds("trace_id");
  agents.child.kill("SIGKILL");
  await searchHolds("silent");
  const page = await open(t, `${url}/#/search?id=order-7`);
  assert.match(await page.locator(".empty").innerText(), /^Not found so far.*silent/s);
});
