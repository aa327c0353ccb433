// Call trees written out by hand, as agents would have recorded them.

/** Odd, and so not a number that JavaScript can hold. */
export const START_NS = 1_799_150_000_123_456_789n;
const STEP_NS = 20_000n;

/** @typedef {{ service: string, method: string, status?: number, calls?: Request[] }} Request */
/** @typedef {Record<string, any>} Span */

/** @param {number} number */
export const spanId = (number) => number.toString(16).padStart(16, "0");

/** Each service has a host of its own, and makes its calls one after another. */
export class Recording {
  #clockNs = START_NS - STEP_NS;
  #spans = 0;
  /** @type {string[]} */
  #services = [];

  /** The spans of one request, each before its children. @param {Request} request */
  record(request) {
    return this.#serve(request, "203.0.113.7:40000", null, this.#spans + 1);
  }

  #tick() {
    this.#clockNs += STEP_NS;
    return this.#clockNs;
  }

  /** @param {string} service */
  #address(service) {
    if (!this.#services.includes(service)) this.#services.push(service);
    return `10.0.0.${this.#services.indexOf(service) + 1}`;
  }

  /** @param {string} service @param {Request} request @param {string | null} parent @param {number} seq */
  #begin(service, { method, status = 200 }, parent, seq) {
    const names = { host: `${service}-host`, service, instance: `${service}-1`, method };
    return {
      id: spanId(++this.#spans),
      parent,
      ...names,
      start_ns: this.#tick(),
      end_ns: 0n,
      seq,
      status,
      error: status >= 400,
    };
  }

  /**
   * @param {Request} request @param {string} peer @param {string | null} parent @param {number} seq
   * @returns {Record<string, any>[]}
   */
  #serve(request, peer, parent, seq) {
    const span = {
      ...this.#begin(request.service, request, parent, seq),
      kind: "server",
      local: `${this.#address(request.service)}:80`,
      peer,
    };
    const below = (request.calls ?? []).flatMap((call) => this.#call(request.service, call, span.id));
    return [{ ...span, end_ns: this.#tick() }, ...below];
  }

  /** @param {string} caller @param {Request} request @param {string} parent */
  #call(caller, request, parent) {
    const [local, peer] = [`${this.#address(caller)}:50000`, `${this.#address(request.service)}:80`];
    const span = { ...this.#begin(caller, request, parent, this.#spans + 1), kind: "client", local, peer };
    const below = this.#serve(request, local, span.id, span.seq);
    return [{ ...span, end_ns: this.#tick() }, ...below];
  }
}

const nsAt = (/** @type {number} */ ms) => START_NS + BigInt(Math.round(ms * 1e6));

/** @param {Span} span @param {number} fromMs @param {number} tookMs @param {Span} fields @returns {Span} */
export const placed = (span, fromMs, tookMs, fields = {}) => ({
  ...span,
  start_ns: nsAt(fromMs),
  end_ns: nsAt(fromMs + tookMs),
  ...fields,
});

/** The fields of a trace whose failure began in this span. @param {Span} span */
export function blaming({ id }, first_failure_confidence = 1) {
  return { first_failure: id, first_failure_reason: "own_error", first_failure_confidence };
}

/** Call records name no parent. @param {Record<string, any>[]} spans */
export const asRecords = (spans) => spans.map(({ parent: _, ...record }) => record);

/** A line of a trace file. @param {Record<string, any>[]} spans @param {object} fields */
export function asTrace(spans, fields = {}) {
  /** @type {Record<string, any>[]} */
  const stored = spans.map((span) => ({
    raw_start_ns: span.start_ns,
    raw_end_ns: span.end_ns,
    confidence: span.kind === "client" ? 1 : undefined,
    ...span,
  }));
  return { trace_id: `01a2e5b2e7fa0000${spans[0].id}`, state: "complete", spans: stored, ...fields };
}
