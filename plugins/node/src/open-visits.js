"use strict";
// The table of open visits in a spool, by which a death fires for a visit whose beginning the agent has lost.

const SLOT_BYTES = 32;
const SLOTS = 8192;
const EMPTY_SLOT = Buffer.alloc(SLOT_BYTES);

/** Most visits end before the next `writeUnlisted`, and cost no write. */
class OpenVisits {
  /** @type {Map<string, string>} The trace of each visit that has no slot yet. */
  #unlisted = new Map();
  /** @type {Map<string, {offset: number, slot: Buffer}>} */
  #listed = new Map();
  /** @type {number[]} */
  #freed = [];
  #write;

  /** @param {(slot: Buffer, offset: number) => void} write Takes an offset in the table, and does not throw. */
  constructor(write) {
    this.#write = write;
  }

  /**
   * A visit that finds no slot is known only by its lines.
   * @param {string} visit
   * @param {string} traceId
   */
  add(visit, traceId) {
    if (this.#unlisted.size + this.#listed.size < SLOTS) this.#unlisted.set(visit, traceId);
  }

  /** @param {string} visit */
  remove(visit) {
    const listed = !this.#unlisted.delete(visit) && this.#listed.get(visit);
    if (!listed) return;
    this.#write(EMPTY_SLOT, listed.offset);
    this.#listed.delete(visit);
    this.#freed.push(listed.offset);
  }

  /** The spool has a new file, whose table is empty. */
  writeAgain() {
    for (const { slot, offset } of this.#listed.values()) this.#write(slot, offset);
  }

  writeUnlisted() {
    for (const [visit, traceId] of this.#unlisted) {
      const [slot, offset] = [Buffer.alloc(SLOT_BYTES), this.#freed.pop() ?? this.#listed.size * SLOT_BYTES];
      slot.write(String(traceId), 0, 16, "hex");
      slot.writeBigUInt64LE(BigInt(`0x${visit}`), 16);
      this.#listed.set(visit, { offset, slot });
      this.#write(slot, offset);
    }
    this.#unlisted.clear();
  }
}

exports.OpenVisits = OpenVisits;
exports.TABLE_BYTES = SLOTS * SLOT_BYTES;
