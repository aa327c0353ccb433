// The simulated shop, linked and served.

import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after } from "node:test";
import { run, scratch, viewSimulated } from "./reqpath.js";

/** When simulated time begins. */
const START_S = 1_799_150_000;

/** The shop, with fewer users and another incident. @param {number} usersPerS @param {string} incident @param {string[]} options */
export async function shopWith(usersPerS, incident, ...options) {
  const workload = run("sim", "shop", "--print")
    .replace(/^users_per_s = .*/m, `users_per_s = ${usersPerS}`)
    .replace(/^\[incident\]\n(.+\n)+/m, incident && `[incident]\n${incident}\n`);
  const path = join(scratch, "shop.toml");
  writeFileSync(path, workload);
  const server = await viewSimulated(path, ...options);
  after(server.stop);
  return server.url;
}

/** @param {number} fromS @param {number} toS */
export const during = (fromS, toS) => `since=${START_S + fromS}&until=${START_S + toS}`;
