// The one box that takes whatever id its reader holds.

import { go, linkTo } from "../address.js";
import { get } from "../api.js";

/** Opens the trace if only one has the id, and otherwise the search, which lists them or says why none has. @param {string} typed */
export async function findById(typed) {
  // It may come with quotes, as a header's whole line, or in the address of a trace.
  const bare = typed
    .trim()
    .replace(/^["'`]|["'`],?$/g, "")
    .replace(/^[a-z][\w-]*:\s+/i, "");
  const id = bare.match(/\/traces?\/([0-9a-f]{32})\b/i)?.[1] ?? bare;
  const found = await get("traces", { id, limit: 2 }).catch(() => undefined);
  const only = found?.traces.length === 1 && found.traces[0];
  go(only ? linkTo(`trace/${only.id}`) : linkTo("search", { id, since: null, until: null }));
}
