// Says how old the figures on the page are. Those that should be live and are not lose their all-clear.

import { byId, h } from "./dom.js";
import { clock } from "./format.js";
import { loadedMs, main } from "./stage.js";
import { notice, toned } from "./widgets/blocks.js";

/** @param {import("./dom.js").Child} state @param {HTMLElement} [warning] */
function say(state, warning) {
  byId("freshness").replaceChildren(h("span", {}, state));
  byId("stale").replaceChildren(...(warning ? [warning] : []));
  main.classList.toggle("stale", warning !== undefined);
}

const loadedAt = () => clock(loadedMs() ?? Date.now());

export const sayNothing = () => say(null);

export const sayLive = () => say(toned("muted", `Updated ${loadedAt()}`));

/** @param {() => void} reload */
export function sayStill(reload) {
  say(h("button", { class: "muted", title: "Load again", onclick: reload }, `As of ${loadedAt()} ↻`));
}

/** While a view that was away is loaded afresh. */
export function sayCatchingUp() {
  say(toned("muted", `As of ${loadedAt()}`));
  main.classList.add("stale");
}

/** @param {import("./widgets/blocks.js").Tone} tone @param {string} lead @param {string} why */
export function sayStale(tone, lead, why) {
  say(loadedMs() !== undefined && toned(tone, `As of ${loadedAt()}`), notice(tone, lead, why));
}
