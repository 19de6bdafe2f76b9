"use strict";
// Spans as crates/nodejs/src/message.rs reads them: a list of numbers, and one string with all the texts end to end.

const { linksOf } = require("./links.js");

/** @typedef {import("@opentelemetry/sdk-trace-base").ReadableSpan} ReadableSpan */
/** @typedef {import("@opentelemetry/api").SpanContext} SpanContext */

/** The attribute that tells the agent to ignore an exporter's copy of a span. */
const STAMP_KEY = "backtrail.visit";
// The agent refuses a whole span for a value that is nested much deeper.
const MAX_DEPTH = 24;
const [EMPTY, TEXT, NUMBER, BOOLEAN, BYTES, ARRAY, MAP] = [0, 1, 2, 3, 4, 5, 6];

class Message {
  numbers = new Float64Array(1024);
  texts = "";
  #length = 0;

  clear() {
    this.texts = "";
    this.#length = 0;
    return this;
  }

  /** @param {number | boolean} number */
  number(number) {
    if (this.#length === this.numbers.length) {
      const larger = new Float64Array(2 * this.#length);
      larger.set(this.numbers);
      this.numbers = larger;
    }
    this.numbers[this.#length++] = +number;
    return this;
  }

  /** @param {unknown} value */
  text(value) {
    const text = typeof value === "string" ? value : String(value || "");
    this.texts += text;
    return this.number(text.length);
  }

  /** @param {import("@opentelemetry/api").HrTime} time */
  time(time) {
    return this.number(time[0]).number(time[1]);
  }

  /** @param {number} choice Of an enumeration. */
  choice(choice) {
    return this.number(Number.isInteger(choice) ? choice : -1);
  }

  /**
   * The SDK checks little of what it is given, so an attribute, event or link that cannot be written is counted as dropped.
   * @param {ReadableSpan} span
   * @param {string} [tracestate]
   */
  span(span, tracestate = "") {
    this.number(span.spanContext().traceFlags).text(tracestate).text(span.name).choice(span.kind);
    this.time(span.startTime).time(span.endTime).choice(span.status.code).text(span.status.message);
    this.attributes(span.attributes, span.droppedAttributesCount);
    this.#each(span.events, this.#event, span.droppedEventsCount);
    const links = linksOf(span);
    return this.#each(links, this.#link, span.droppedLinksCount - (links.length - span.links.length));
  }

  /**
   * @param {Record<string, unknown> | undefined} pairs
   * @param {number} [dropped]
   */
  attributes(pairs, dropped = 0) {
    const countAt = this.number(0).#length - 1;
    for (const key in pairs) {
      if (key === STAMP_KEY) continue;
      const length = this.#length;
      const texts = this.texts;
      try {
        this.text(key).#value(pairs[key], 0);
        this.numbers[countAt]++;
      } catch {
        [this.#length, this.texts, dropped] = [length, texts, dropped + 1];
      }
    }
    return this.number(dropped);
  }

  /**
   * @template Item
   * @param {Item[]} items
   * @param {(item: Item) => void} write
   * @param {number} dropped
   */
  #each(items, write, dropped) {
    const countAt = this.number(0).#length - 1;
    for (const item of items) {
      const [length, texts] = [this.#length, this.texts];
      try {
        write.call(this, item);
        this.numbers[countAt]++;
      } catch {
        [this.#length, this.texts, dropped] = [length, texts, dropped + 1];
      }
    }
    return this.number(dropped);
  }

  /** @param {ReadableSpan["events"][number]} event */
  #event(event) {
    this.text(event.name).time(event.time).attributes(event.attributes, event.droppedAttributesCount);
  }

  /** @param {ReadableSpan["links"][number]} link */
  #link({ context, attributes, droppedAttributesCount }) {
    this.text(context.traceId).text(context.spanId).text(context.traceState?.serialize?.());
    this.number(context.traceFlags).number(context.isRemote === true).attributes(attributes, droppedAttributesCount);
  }

  /**
   * @param {unknown} value
   * @param {number} depth
   * @returns {unknown}
   */
  #value(value, depth) {
    if (typeof value === "string") return this.number(TEXT).text(value);
    if (typeof value === "number") return this.number(NUMBER).number(value);
    if (typeof value === "boolean") return this.number(BOOLEAN).number(value);
    if (value instanceof Uint8Array) return this.number(BYTES).text(Buffer.from(value).toString("latin1"));
    if (!value || typeof value !== "object") return this.number(EMPTY);
    if (depth === MAX_DEPTH) throw new Error("nested too deeply");
    if (Array.isArray(value)) {
      this.number(ARRAY).number(value.length);
      for (const inner of value) this.#value(inner, depth + 1);
    } else {
      const pairs = Object.entries(value);
      this.number(MAP).number(pairs.length);
      for (const [key, inner] of pairs) this.text(key).#value(inner, depth + 1);
    }
    return this;
  }
}

module.exports = { STAMP_KEY, message: new Message() };
