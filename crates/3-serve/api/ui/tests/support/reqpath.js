// Runs the built program. `REQPATH` names it, if it is not the release build.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

const PROGRAM = process.env.REQPATH ?? join(import.meta.dirname, "../../../../../../target/release/reqpath");

export const scratch = mkdtempSync(join(tmpdir(), "reqpath-ui-"));
process.on("exit", () => rmSync(scratch, { recursive: true, force: true }));

/** @param {string[]} args */
export function run(...args) {
  return execFileSync(PROGRAM, args, { encoding: "utf8", stdio: "pipe" });
}

/** @param {string[]} args */
export function start(...args) {
  const child = spawn(PROGRAM, args, { cwd: scratch, stdio: ["ignore", "pipe", "inherit"] });
  const exited = once(child, "exit");
  const stop = async () => {
    child.kill();
    await exited;
  };
  return { child, stop };
}

/** Starts a command that prints its address. @param {string[]} args */
export async function serve(...args) {
  const { child, stop } = start(...args);
  for await (const line of createInterface(child.stdout)) {
    const url = line.match(/http:\/\/127\.0\.0\.1:\d+/)?.[0];
    if (!url) continue;
    child.stdout.resume();
    return { url, stop };
  }
  throw new Error(`reqpath ${args.join(" ")} ended without printing an address`);
}

/** A cluster of one node with no credentials, for one test. @param {import("node:test").TestContext} t @param {number} port */
export async function startNode(t, port) {
  const [file, url] = [join(scratch, "node-1.toml"), `http://127.0.0.1:${port}`];
  run("init", `127.0.0.1:${port}`, "--dir", scratch);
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
  return { url, searchHolds };
}

/** @param {string} path */
export const view = (path) => serve("view", path, "--port", "0");

/** Simulates a workload, links it and serves it. @param {string} workload A name or a file. @param {string[]} options */
export function viewSimulated(workload, ...options) {
  const out = mkdtempSync(join(scratch, "sim-"));
  run("sim", workload, "--out", out, ...options);
  return view(reconstruct(join(out, "spans.jsonl")));
}

/** JSON Lines, with big integers written as numbers. @param {string} name @param {object[]} values */
export function writeLines(name, values) {
  const line = (/** @type {object} */ value) =>
    JSON.stringify(value, (_, field) => (typeof field === "bigint" ? `bigint:${field}` : field)).replace(
      /"bigint:(\d+)"/g,
      "$1",
    );
  const path = join(scratch, name);
  writeFileSync(path, values.map(line).join("\n"));
  return path;
}

/** Links call records into a trace file, as a user would. @param {string} spansPath */
export function reconstruct(spansPath) {
  run("reconstruct", spansPath, "--out", `${spansPath}.traces`);
  return `${spansPath}.traces`;
}
