// The health page, over a made-up cluster's answers. The demo's test shows it a real one.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { arrive, holdClock, open, see } from "./support/browser.js";
import { FIRST_PORTS } from "./support/ports.js";
import { asTrace, Recording } from "./support/recording.js";
import { run, scratch, start, view, writeLines } from "./support/reqpath.js";

const trace = asTrace(new Recording().record({ service: "web", method: "GET /" }));
const server = await view(writeLines("one.jsonl", [trace]));
after(server.stop);

const NOW_NS = 1.8e18;

function healthyCluster() {
  const spans = { captured: 0, stored: 0, in_flight: 0, dropped: 0, refused: 0, in_traces: 0, pending: 0, expired: 0 };
  const ledger = { ...spans, dropped_by_reason: {}, refused_by_reason: {}, unseen: {} };
  const files = { blobs: 0, bytes: 0, trace_bytes: 0, blobs_short_of_copies: 0, blobs_unreachable: 0, blobs_lost: 0 };
  const node = { id: 1, url: "http://n1", leader: true, voter: true, hosts: 2, lag_ms: 0, blob_bytes: 0 };
  /** @type {import("schema").Status} */
  const status = {
    now_ns: NOW_NS,
    nodes: [{ ...node, state: "working" }],
    agents: ["h1", "h2"].map((host) => ({ host, state: "prompt", heard_ns: NOW_NS, lag_ms: 0, ledger, gaps: [] })),
    lag_ms: 0,
    ledger,
    storage: files,
  };
  const figures = { below_floor: false, concurrency: 1, cut_short: false, linked_calls: 9, lone_calls: 0 };
  /** @type {import("schema").InstanceHealth[]} */
  const instances = [
    { host: "h1", service: "payments", instance: "payments-1", plan_steps: [], ...figures },
    { host: "h2", service: "cart", instance: "cart-1", plan_steps: [], ...figures },
  ];
  const listed = { versions: [], kernels: [], probes: [], unnamed_routes: [], agents: [] };
  /** @type {import("schema").Agents} */
  const agents = { count: 0, current: 0, ...listed };
  return { status, instances, clocks: [], agents };
}

/** @param {import("node:test").TestContext} t @param {ReturnType<typeof healthyCluster>} cluster */
function openHealth(t, cluster, { query = "", isClockHeld = false } = {}) {
  /** @param {import("playwright-core").Page} page */
  async function prepare(page) {
    if (isClockHeld) await holdClock(page, NOW_NS / 1e6);
    for (const [route, json] of Object.entries(cluster)) {
      await page.route(`**/api/v1/${route}*`, (request) => request.fulfill({ json }));
    }
  }
  return open(t, `${server.url}/#/health${query}`, { prepare });
}

test("an instance shows what its links rest on", async (t) => {
  const cluster = healthyCluster();
  cluster.instances[0].evidence = { parents: "goroutine", sockets: "probed" };
  await see(await openHealth(t, cluster), "parents: goroutine; sockets: probed");
});

test("a node's death shows, although the reader came from a fixed period", async (t) => {
  const cluster = healthyCluster();
  const query = "?since=2020-01-01T00:00:00Z&until=2020-01-02T00:00:00Z";
  const page = await openHealth(t, cluster, { query, isClockHeld: true });
  await page.locator(".verdict.good").waitFor();
  cluster.status.nodes[0].state = "down";
  await page.clock.fastForward(30_000);
  await see(page, "1 node not working");
});

test("lost packets and a gap in capture take the all-clear away", async (t) => {
  const cluster = healthyCluster();
  cluster.status.ledger.unseen = { kernel_dropped_packets: 5 };
  cluster.status.agents[0].gaps.push({ from_ns: NOW_NS - 90e9, until_ns: NOW_NS - 60e9 });
  await see(await openHealth(t, cluster), "5 packets dropped by a kernel so far; 1 agent with a recent gap in capture");
});

test("a node that does not answer is not said to report", async (t) => {
  const page = await openHealth(t, healthyCluster());
  await page.locator(".verdict.good").waitFor();
  await page.route("**/api/v1/clocks", (request) => request.fulfill({ status: 503, json: { error: "no answer" } }));
  await page.reload();
  await see(page, "Part of the cluster did not answer");
});

test("a search's empty last page leads back to the newest", async (t) => {
  const page = await open(t, `${server.url}/#/search`);
  await arrive(page, /searched=/);
  const json = { period: { since_ms: 0, until_ms: 1000 }, traces: [], coverage: { partial_because: [] } };
  await page.route("**/api/v1/traces?*", (request) => request.fulfill({ json }));
  await page.goto(`${server.url}/#/search?after=1`);
  await see(page, "No older traces");
  await see(page, "Back to the newest");
});

test("with every agent stopped, or none, there is no all-clear", async (t) => {
  const cluster = healthyCluster();
  for (const agent of cluster.status.agents) Object.assign(agent, { state: "stopped", heard_ns: NOW_NS - 120e9 });
  const page = await openHealth(t, cluster);
  await page.locator(".verdict.warn", { hasText: "Nothing has arrived for 2 min" }).waitFor();
  cluster.status.agents = [];
  await page.reload();
  await page.locator(".verdict.warn", { hasText: "No agent has reported yet" }).waitFor();
});

test("a service's name finds its instances and their agents, in any case and after a slip", async (t) => {
  const page = await openHealth(t, healthyCluster(), { query: "?find=paymnets" });
  await page.getByRole("link", { name: "payments", exact: true }).click();
  await arrive(page, /find=payments/);
  await page.getByLabel("Host, service or instance").fill(" Cart ");
  await page.keyboard.press("Enter");
  await arrive(page, /find=Cart$/);
  const listed = (/** @type {string} */ name) => page.getByRole("table", { name }).getByRole("link").allInnerTexts();
  assert.deepEqual([await listed("Instances"), await listed("Agents")], [["cart-1"], ["h2"]]);
});

test("hosts whose counts are out of reach are counted and named", async (t) => {
  const cluster = healthyCluster();
  cluster.status.unaccounted_hosts = ["h3", "h4"];
  const page = await openHealth(t, cluster);
  await page.route("**/api/v1/instances", (request) => request.fulfill({ status: 503, json: { error: "no answer" } }));
  await page.reload();
  for (const text of ["2 hosts whose counts are out of reach", "2 of 4", "h3, h4", "Not known just now."])
    await see(page, text);
});

test("while a stopped agent makes answers partial, health is not green, and a clock that nobody knows is unknown", async (t) => {
  const cluster = healthyCluster();
  Object.assign(cluster.status.agents[0], { state: "stopped", lag_ms: 60_000 });
  const page = await openHealth(t, cluster);
  await page.locator(".verdict.warn", { hasText: "1 host not captured since its agent stopped" }).waitFor();
  await page.getByRole("table", { name: "Agents" }).getByText("unknown").first().waitFor();
});

test("a node that is still starting serves the pages, which say why it cannot answer", {
  timeout: 60_000,
}, async (t) => {
  const hosts = [0, 1, 2].map((index) => `127.0.0.1:${FIRST_PORTS.health + index}`);
  const [folder, url] = [join(scratch, "cluster"), `http://${hosts[1]}`];
  run("init", hosts.join(), "--dir", folder);
  const file = join(folder, "node-2.toml");
  writeFileSync(
    file,
    readFileSync(file, "utf8")
      .replace(/^credentials.*/m, "")
      .replaceAll("https:", "http:"),
  );
  t.after(start("node", "--config", file).stop);
  while (!t.signal.aborted && !(await fetch(url).catch(() => false))) await sleep(100);
  await see(await open(t, url), "This node cannot answer just now");
});

test("a retired host is not said to have stopped cleanly", async (t) => {
  const cluster = healthyCluster();
  Object.assign(cluster.status.agents[0], { state: "stopped", retired: true, lag_ms: 60_000 });
  const page = await openHealth(t, cluster);
  assert.match(await page.locator(".verdict.good").innerText(), /reporting\. 1 host retired\.$/);
  await page.getByRole("table", { name: "Agents" }).getByText("retired").waitFor();
});

test("a dead node is behind by an unknown time", async (t) => {
  const cluster = healthyCluster();
  cluster.status.nodes[0].state = "down";
  const page = await openHealth(t, cluster);
  await page.getByRole("table", { name: "Nodes" }).getByRole("cell", { name: "unknown" }).waitFor();
});

test("a roll-out shows which agents lack the rules, and names stay text", async (t) => {
  const cluster = healthyCluster();
  const costs = { cpu_percent: 1.5, memory_bytes: 48e6, silent_ms: 0, unnamed_routes: {}, labels: {} };
  const runs = { version: "0.3.0", kernel: "6.1.0", probes: "probed", is_capturing: true, is_restricted: false };
  Object.assign(cluster.agents, {
    count: 24_000,
    current: 23_999,
    versions: [{ value: "0.3.0", agents: 24_000 }],
    agents: [{ host: "h2", rules: [3], rules_state: "refused", refusal: "rules 4:1: <b>no</b>", ...costs, ...runs }],
    unnamed_routes: [{ route: "POST /{id}", spans_per_second: 120, hosts: 4, busiest_host: "h1" }],
  });
  const page = await openHealth(t, cluster);
  const row = page.getByRole("table", { name: "Versions and rules" }).getByRole("row").last();
  assert.match(await row.innerText(), /h2.*0\.3\.0.*6\.1\.0.*probed.*1\.5%.*MB.*refused.*3.*<b>no<\/b>/s);
  assert.match(await page.locator("main").innerText(), /present rules are on 23,999 of 24,000 agents.*23,999 more/s);
  assert.match(await page.getByRole("table", { name: "Unnamed routes" }).innerText(), /POST \/\{id\}.*120/s);
});
