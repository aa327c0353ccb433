// A real node and agent beside two namespaces of a shop. In `prod`, a release of `ledger` makes a third of its calls time out.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { FIRST_PORTS } from "./ports.js";
import { start, startNode } from "./reqpath.js";

const NAMESPACE_PORTS = { prod: FIRST_PORTS.live + 10, staging: FIRST_PORTS.live + 20 };
const TEAMS = { gateway: "checkout", ledger: "payments", db: "storage" };
const STEP_MS = 10_000;
const PAUSE_MS = 60;

/** @typedef {keyof typeof NAMESPACE_PORTS} Namespace */

/** @param {import("node:test").TestContext} t @param {keyof typeof TEAMS} role @param {Namespace} namespace */
async function startService(t, role, namespace, version = "1") {
  const port = NAMESPACE_PORTS[namespace] + Object.keys(TEAMS).indexOf(role);
  const attributes = `service.namespace=${namespace},team=${TEAMS[role]},service.version=${version}`;
  const env = { ...process.env, OTEL_SERVICE_NAME: role, OTEL_RESOURCE_ATTRIBUTES: attributes };
  const args = [join(import.meta.dirname, "service.js"), role, `${port}`, `${port + 1}`, version === "2" ? "bad" : ""];
  const child = spawn(process.execPath, args, { env, stdio: ["ignore", "pipe", "inherit"] });
  t.after(() => child.kill());
  await once(child.stdout, "data");
  return child;
}

/** Each request has the id `NAMESPACE-req-NUMBER`. @param {number} untilMs @param {{ sent: number }} users */
async function load(untilMs, users) {
  const answers = [];
  while (Date.now() < untilMs) {
    users.sent++;
    for (const [namespace, port] of Object.entries(NAMESPACE_PORTS)) {
      const headers = { "X-Request-Id": `${namespace}-req-${users.sent}` };
      answers.push(fetch(`http://127.0.0.1:${port}/checkout`, { headers }).then((it) => it.text()));
    }
    await sleep(PAUSE_MS);
  }
  await Promise.all(answers);
}

/** Returns once all the traffic is in traces. @param {import("node:test").TestContext} t */
export async function playLiveShop(t) {
  const { url } = await startNode(t, FIRST_PORTS.live);
  const ledgers = [];
  for (const namespace of /** @type {const} */ (["prod", "staging"])) {
    await Promise.all([startService(t, "gateway", namespace), startService(t, "db", namespace)]);
    ledgers.push(await startService(t, "ledger", namespace));
  }
  const ports = Object.values(NAMESPACE_PORTS).flatMap((port) => [port, port + 1, port + 2]);
  const agent = start("agent", "--host", "h1", "--to", url, "--port", ports.join(), "--no-probes");
  t.after(() => agent.child.kill("SIGCONT") && agent.stop());
  /** @param {(status: import("schema").Status) => boolean} holds */
  async function until(holds) {
    while (!holds(await (await fetch(`${url}/api/v1/status?partial=true`)).json())) await sleep(200);
  }
  await until(({ agents }) => agents?.length > 0);

  const [users, releaseMs] = [{ sent: 0 }, Math.ceil(Date.now() / STEP_MS + 3) * STEP_MS];
  await load(releaseMs, users);
  await sleep(500);
  ledgers[0].kill();
  await once(ledgers[0], "exit");
  await startService(t, "ledger", "prod", "2");
  await load(releaseMs + 3 * STEP_MS, users);
  await sleep(3000);
  await until(({ ledger }) => ledger?.in_traces === ledger?.captured);
  return { url, agent: agent.child, until, period: `since=${releaseMs}&until=${releaseMs + 2 * STEP_MS}`, releaseMs };
}
