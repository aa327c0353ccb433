import { queryString } from "./address.js";

/** @typedef {import("schema").paths} Paths */
/** @typedef {{ [Path in keyof Paths]: Path extends `/api/v1/${infer Route}` ? Route : never }[keyof Paths]} Route */
/**
 * @template {Route} R
 * @typedef {Paths[`/api/v1/${R}`]["get"]["responses"][200] extends { content: { "application/json": infer Body } } ? Body : never} Answer
 */

const ANSWER_WITHIN_MS = 30_000;

export class ApiError extends Error {
  /** @param {number} status Zero if there was no answer. @param {string} message @param {import("schema").Remark} [mistake] In a query. */
  constructor(status, message, mistake) {
    super(message);
    this.status = status;
    this.mistake = mistake;
  }
}

/**
 * @template {Route} R
 * @param {R} route
 * @param {import("./address.js").Parameters} parameters Those that the route names, such as `{id}`, go into its path.
 * @returns {Promise<Answer<R>>}
 */
export async function get(route, parameters = {}) {
  const filled = route.replace(/{(\w+)}/g, (_, name) => encodeURIComponent(String(parameters[name])));
  const rest = Object.entries(parameters).filter(([name]) => !route.includes(`{${name}}`));
  const path = `api/v1/${filled}${queryString(Object.fromEntries(rest))}`;
  // A relative address would inherit a user name and password from the page's, and `fetch` refuses those.
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(ANSWER_WITHIN_MS) }).catch(() => {
    throw new ApiError(0, "This node did not answer. Every other node of the cluster serves the same pages.");
  });
  if (response.ok) return response.json();
  const isOurs = response.headers.get("content-type") === "application/json";
  const { error, mistake } = isOurs ? await response.json() : { error: await response.text(), mistake: undefined };
  throw new ApiError(response.status, error, mistake);
}
