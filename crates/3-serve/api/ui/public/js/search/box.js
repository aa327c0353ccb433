// The one box that takes whatever id its reader holds.

import { go, linkTo } from "../address.js";
import { get } from "../api.js";

const PARTS_MAX = 20;

/** Opens the request if only one has the id, and otherwise the search, which lists them or says why none has. @param {string} typed */
export async function findById(typed) {
  const id = typed.trim();
  const { traces, next } = await get("traces", { id, limit: PARTS_MAX }).catch(() => ({ traces: [], next: null }));
  // A request's detached parts are shown in its tree.
  const requests = traces.length > 1 ? traces.filter(({ detached }) => !detached) : traces;
  go(requests.length === 1 && !next ? linkTo(`trace/${requests[0].id}`) : linkToId(id));
}

/** Among all that is stored. @param {string | undefined} id */
export const linkToId = (id) => linkTo("search", { id, since: null, until: null, label: null });
