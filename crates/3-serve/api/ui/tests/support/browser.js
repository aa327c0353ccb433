import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after } from "node:test";
import { chromium } from "playwright-core";

/** @typedef {import("playwright-core").Page} Page */

const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
const browser = await chromium.launch({ executablePath });
after(() => browser.close());

/**
 * A page that fails its test if a script throws or breaks the content security policy.
 * @param {import("node:test").TestContext} test
 * @param {string} url
 * @param {import("playwright-core").BrowserContextOptions & { prepare?: (page: Page) => Promise<unknown> }} options
 */
export async function open(test, url, { prepare, ...options } = {}) {
  const page = await browser.newPage({ viewport: { width: 1440, height: 900 }, ...options });
  /** @type {string[]} */
  const errors = [];
  page.on("pageerror", (error) => errors.push(error.message));
  page.on(
    "console",
    (message) => /Content Security Policy|Trusted/.test(message.text()) && errors.push(message.text()),
  );
  test.after(async () => {
    await page.close();
    assert.deepEqual(errors, []);
  });
  await prepare?.(page);
  await page.goto(url);
  return page;
}

/**
 * Changes a route's answers from now on, for states that a trace file cannot have.
 * @param {Page} page @param {string} route @param {(answer: any) => void} change
 */
export function alter(page, route, change) {
  return page.route(new RegExp(`/api/v1/${route}(\\?|$)`), async (request) => {
    const json = await (await fetch(request.request().url())).json();
    change(json);
    await request.fulfill({ json });
  });
}

/**
 * The page's time then moves only by hand. If it also ran, a leap could fall into a refresh, and so put the next one off.
 * @param {Page} page @param {string | number} time
 */
export async function holdClock(page, time) {
  await page.clock.install({ time: 0 });
  await page.clock.pauseAt(time);
}

/** Waits until the view of the present address is drawn. @param {Page} page @param {RegExp} address */
export async function arrive(page, address) {
  await page.waitForURL(address);
  // The address changes a moment before the page hears of it.
  await page.evaluate(() => new Promise(requestAnimationFrame));
  await page.locator('main[aria-busy="false"]').waitFor();
}

/** Waits until the text is on the page. @param {import("playwright-core").Page} page @param {string | RegExp} text */
export const see = (page, text) => page.getByText(text).filter({ visible: true }).first().waitFor();

/** The selected row of a waterfall, which must be in sight. @param {import("playwright-core").Page} page */
export async function selectedCall(page) {
  const row = page.getByRole("treeitem", { selected: true });
  await row.waitFor();
  const { text, isInSight } = await page.getByRole("tree").evaluate((tree) => {
    const selected = /** @type {HTMLElement} */ (tree.querySelector("[aria-selected]"));
    const [inner, outer] = [selected, tree].map((element) => element.getBoundingClientRect());
    return {
      text: Array.from(selected.querySelectorAll(".name, .chip"), ({ textContent }) => textContent).join(" "),
      isInSight: inner.top >= outer.top - 1 && inner.bottom <= outer.bottom + 1,
    };
  });
  assert.ok(isInSight, `${text} is out of sight`);
  return text;
}
