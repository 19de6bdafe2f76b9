"use strict";
// Gives out slots, and finds the spans that stay open or that nothing can end any more.

/** @typedef {import("@opentelemetry/sdk-trace-base").ReadableSpan} ReadableSpan */
/** @typedef {import("./place.js").Place} Place */

/**
 * A span that has stayed open. Nothing in it keeps that span alive.
 * @typedef {{place: WeakRef<Place>, sketch: Partial<ReadableSpan> | undefined}} Lasting
 */

// The first look leaves a span alone, so that an ordinary request costs nothing here.
const LOOK_MS = 1000;

class OpenSpans {
  /** @type {(Place | undefined)[]} By slot. */
  #young = [];
  /** @type {Map<number, Lasting>} */
  #lasting = new Map();
  /** @type {number[]} */
  #freeSlots = [];
  #collected = new FinalizationRegistry((/** @type {number} */ slot) => this.#giveUp(slot));
  #hooks;

  /**
   * Neither hook may throw.
   * @param {object} hooks
   * @param {(place: Place) => void} hooks.onLasting Called once a second.
   * @param {(slot: number, sketch: Lasting["sketch"], mayBeCut?: boolean) => void} hooks.onUnended Only a child has a sketch, since a request that is dropped has hung.
   */
  constructor(hooks) {
    this.#hooks = hooks;
    setInterval(() => this.#look(), LOOK_MS).unref();
    // A process that runs out of work has cut none short, unlike one that calls `process.exit`.
    process.once("beforeExit", () => process.once("exit", () => this.#giveUpAll()));
    // `process.exit` calls this after every listener, any of which may still end spans.
    const stockExit = Reflect.get(process, "reallyExit");
    Reflect.set(process, "reallyExit", (/** @type {number | undefined} */ code) => {
      if (!code) this.#cutChildren();
      return stockExit.call(process, code);
    });
  }

  /**
   * @param {Place} place
   * @returns {number} Its slot.
   */
  add(place) {
    const slot = this.#freeSlots.pop() ?? this.#young.length;
    this.#young[slot] = place;
    return slot;
  }

  /** @param {number} slot */
  get(slot) {
    return this.#young[slot] ?? this.#lasting.get(slot)?.place.deref();
  }

  /** @param {number} slot */
  remove(slot) {
    const lasting = this.#young[slot] ? undefined : this.#lasting.get(slot);
    if (lasting && this.#lasting.delete(slot)) this.#collected.unregister(lasting);
    this.#young[slot] = undefined;
    this.#freeSlots.push(slot);
  }

  #look() {
    for (const place of this.#young) if (place && place.looks++ > 0) this.#letGo(place);
    for (const lasting of this.#lasting.values()) {
      const place = lasting.sketch ? undefined : lasting.place.deref();
      if (place) this.#hooks.onLasting(place);
    }
  }

  /** @param {Place} place */
  #letGo(place) {
    const lasting = { place: new WeakRef(place), sketch: place.isChild && place.span ? sketchOf(place.span) : undefined };
    this.#young[place.slot] = undefined;
    this.#lasting.set(place.slot, lasting);
    this.#collected.register(place, place.slot, lasting);
  }

  /** @param {number} slot */
  #giveUp(slot) {
    this.#hooks.onUnended(slot, this.#lasting.get(slot)?.sketch);
    this.remove(slot);
  }

  /** A visit whose request is still open is left whole, and fires `crash`. */
  #cutChildren() {
    for (const place of this.#young) if (place) this.#letGo(place);
    const open = [...this.#lasting].map(([slot, { place, sketch }]) => ({ slot, sketch, visit: place.deref()?.visit }));
    const serving = new Set(open.flatMap(({ sketch, visit }) => (sketch ? [] : (visit ?? []))));
    for (const { slot, sketch, visit } of open) if (sketch && !serving.has(visit ?? "")) this.#hooks.onUnended(slot, sketch, visit !== undefined);
  }

  /** The slots stay taken, since a later listener for the exit may still end their spans. */
  #giveUpAll() {
    for (const place of this.#young) if (place) this.#letGo(place);
    for (const [slot, { sketch }] of this.#lasting) if (sketch) this.#hooks.onUnended(slot, sketch);
  }
}

/**
 * @param {ReadableSpan} span
 * @returns {Partial<ReadableSpan>}
 */
function sketchOf(span) {
  const [{ name, kind, startTime, attributes, events, resource, instrumentationScope }, own] = [span, { ...span.spanContext() }];
  return { name, kind, startTime, attributes, events, resource, instrumentationScope, spanContext: () => own };
}

exports.OpenSpans = OpenSpans;
