// The field that a query is typed into, with its list of completions.

import { h } from "../dom.js";
import { completer } from "./completion.js";

/** @param {import("../address.js").Address["query"]} query */
export function editor({ q, since, until }) {
  const complete = completer({ since, until });
  const list = h("ul", { id: "completions", role: "listbox", "aria-label": "Completions", hidden: true });
  const input = h("input", {
    name: "q",
    value: q,
    placeholder: "{ status = error } | rate() by (resource.service.name)",
    role: "combobox",
    "aria-label": "Query",
    "aria-controls": list.id,
    "aria-expanded": "false",
    autocomplete: "off",
    spellcheck: "false",
    "data-first-focus": true,
  });
  /** @type {import("./completion.js").Completion} */
  let offered = { start: 0, choices: [] };
  let chosen = -1;
  const before = () => input.value.slice(0, input.selectionStart ?? 0);

  /** @param {import("./completion.js").Completion} completion */
  function offer(completion, place = -1) {
    [offered, chosen] = [completion, place];
    const option = (/** @type {string} */ choice, /** @type {number} */ index) =>
      h(
        "li",
        {
          id: `completion-${index}`,
          role: "option",
          "aria-selected": String(index === chosen),
          onpointerdown: pick(index),
        },
        choice,
      );
    list.replaceChildren(...offered.choices.map(option));
    list.hidden = offered.choices.length === 0;
    input.ariaExpanded = String(!list.hidden);
    input.setAttribute("aria-activedescendant", chosen < 0 ? "" : `completion-${chosen}`);
  }
  const close = () => offer({ start: 0, choices: [] });

  async function refresh() {
    const asked = before();
    close();
    const completion = await complete(asked);
    if (asked === before() && document.activeElement === input) offer(completion);
  }

  /** @param {number} index */
  const pick = (index) => (/** @type {Event} */ event) => {
    event.preventDefault();
    const [choice, end] = [offered.choices[index], before().length];
    const hasClosingQuote = choice.endsWith('"') && input.value[end] === '"';
    input.setRangeText(choice, offered.start, end + Number(hasClosingQuote), "end");
    refresh();
  };

  input.addEventListener("input", refresh);
  input.addEventListener("blur", close);
  input.addEventListener("keydown", (event) => {
    const count = offered.choices.length;
    if (count === 0) return;
    if (event.key === "ArrowDown" || event.key === "ArrowUp") {
      event.preventDefault();
      offer(offered, event.key === "ArrowDown" ? (chosen + 1) % count : (Math.max(chosen, 0) + count - 1) % count);
    } else if ((event.key === "Tab" && !event.shiftKey) || (event.key === "Enter" && chosen >= 0)) {
      pick(Math.max(chosen, 0))(event);
    } else if (["Escape", "ArrowLeft", "ArrowRight", "Home", "End", "Enter"].includes(event.key)) {
      // Escape would otherwise also leave the field.
      event.stopPropagation();
      close();
    }
  });
  return { input, frame: h("div", { class: "editor" }, input, list) };
}
