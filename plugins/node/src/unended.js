"use strict";
// Spans that nothing can end any more. Each would keep its visit open, and make the process's exit a crash.

/** @typedef {import("@opentelemetry/sdk-trace-base").ReadableSpan} ReadableSpan */

/** @template Owner */
class Unended {
  /** @type {Map<string, {owner: Owner, sketch: ReadableSpan}>} By span ID. Nothing in it leads back to its span. */
  #open = new Map();
  #collected = new FinalizationRegistry((/** @type {string} */ spanId) => this.#giveUp(spanId));
  #record;

  /** @param {(owner: Owner, sketch: ReadableSpan) => void} record It must not throw. */
  constructor(record) {
    this.#record = record;
    // A process that runs out of work has cut none short, unlike one that calls `process.exit`.
    process.once("beforeExit", () => process.once("exit", () => this.#open.forEach((_, spanId) => this.#giveUp(spanId))));
  }

  /**
   * @param {ReadableSpan} span
   * @param {Owner} owner
   */
  add(span, owner) {
    const [own, parent] = [{ ...span.spanContext() }, { ...span.parentSpanContext }];
    const { name, kind, startTime, attributes, events, resource, instrumentationScope } = span;
    const sketch = { name, kind, startTime, attributes, events, resource, instrumentationScope, spanContext: () => own, parentSpanContext: parent };
    this.#open.set(own.spanId, { owner, sketch: /** @type {ReadableSpan} */ (sketch) });
    this.#collected.register(span, own.spanId, span);
  }

  /**
   * @param {ReadableSpan} span
   */
  discard(span) {
    if (this.#open.delete(span.spanContext().spanId)) this.#collected.unregister(span);
  }

  /** @param {string} spanId */
  #giveUp(spanId) {
    const found = this.#open.get(spanId);
    this.#open.delete(spanId);
    if (found) this.#record(found.owner, found.sketch);
  }
}

exports.Unended = Unended;
