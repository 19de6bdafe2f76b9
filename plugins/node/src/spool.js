"use strict";
// The file through which this process's records reach the agent, even if either of the two is killed.
// `crates/agent/src/shell/spool.rs` specifies it.

const { randomBytes } = require("node:crypto");
const { createServer } = require("node:net");
const { basename, dirname, join } = require("node:path");
const { OpenVisits, TABLE_BYTES } = require("./open-visits.js");
// Copied before the SDK can patch the module, so that these calls are not traced.
const fs = { ...require("node:fs") };

const MAGIC = "BTSPOOL1";
const DROPPED_AT = 8;
const READ_OFFSET_AT = 16;
const SOURCES_AT = 128;
const LINES_AT = 1 << 20;
const TABLE_AT = LINES_AT - TABLE_BYTES;
const MAX_UNREAD_BYTES = 32 << 20;
// The room beyond an outlet's bound that only the spans of failed requests may take.
const FAILURES_BYTES = 4 << 20;
// Bounds what a host's spools hold while no agent runs, since each process that exits leaves one behind.
const MAX_FOLDER_BYTES = 256 << 20;
const SET_GROUP_ID = 0o2000;

/** One spool file. */
class File {
  /** A line has been dropped since the spool was last maintained. */
  isDropping = false;
  /** @type {Map<string, number>} */
  #sources = new Map();
  #sourcesEnd = SOURCES_AT;
  #end = LINES_AT;
  #readOffset = LINES_AT;
  /** The lines that were dropped, and the failures among them. */
  #dropped = new Uint32Array(2);
  #fd;

  /**
   * @param {string} stem The file's path, less its extension.
   * @param {File} [old] The file whose place it takes. The agent keeps a process's numbers for its sources.
   */
  constructor(stem, old) {
    const [hasRemoved, unfinished] = [makeRoom(dirname(stem)), `${stem}.draft`];
    this.#fd = fs.openSync(unfinished, "wx+", 0o600);
    try {
      fs.ftruncateSync(this.#fd, LINES_AT);
      fs.writeSync(this.#fd, MAGIC, 0);
      for (const source of old ? old.#sources.keys() : []) {
        if (this.#addSource(source) === undefined) throw new Error(`cannot write to ${unfinished}`);
      }
      // The first page of slots then works on a full file system too.
      this.writeSlot(Buffer.alloc(1), 0);
      if (hasRemoved) this.countDrop();
      if (old) old.#handOver(this);
      shareWithAgent(unfinished);
      // The agent never sees a spool that is half made.
      fs.renameSync(unfinished, `${stem}.spool`);
    } catch (error) {
      this.close();
      fs.rmSync(unfinished, { force: true });
      throw error;
    }
  }

  /**
   * @param {string} source
   * @param {string} span
   * @param {boolean} isFailure
   */
  append(source, span, isFailure) {
    const number = this.#sources.get(source) ?? this.#addSource(source);
    const line = `${number} ${span}\n`;
    const length = Buffer.byteLength(line);
    const room = MAX_UNREAD_BYTES + (isFailure ? FAILURES_BYTES : 0) - length;
    const fits = this.#end - this.#readOffset <= room || this.#unread() <= room;
    // The next line overwrites a part of one, which the agent leaves alone since it has no newline.
    if (number !== undefined && fits && this.#write(line, this.#end) === length) this.#end += length;
    else this.countDrop(isFailure);
  }

  /**
   * @param {string} source
   * @returns {number | undefined}
   */
  #addSource(source) {
    const length = Buffer.byteLength(source) + 1;
    if (this.#sourcesEnd + length >= TABLE_AT || this.#write(`${source}\n`, this.#sourcesEnd) < length) return undefined;
    this.#sourcesEnd += length;
    return this.#sources.set(source, this.#sources.size).get(source);
  }

  /**
   * @param {string | Uint32Array | Buffer} data
   * @param {number} position
   * @returns {number} The bytes written.
   */
  #write(data, position) {
    try {
      return typeof data === "string"
        ? fs.writeSync(this.#fd, data, position)
        : fs.writeSync(this.#fd, data, 0, data.byteLength, position);
    } catch {
      return 0;
    }
  }

  /**
   * A full file system may refuse a visit's slot, but not the zeros that later clear it.
   * @param {Buffer} slot
   * @param {number} offset
   */
  writeSlot(slot, offset) {
    this.#write(slot, TABLE_AT + offset);
  }

  countDrop(isFailure = false) {
    this.isDropping = true;
    this.#dropped[0]++;
    if (isFailure) this.#dropped[1]++;
    // The page has been written before, so this works on a full file system too.
    this.#write(this.#dropped, DROPPED_AT);
  }

  /**
   * @param {number} position
   * @param {number} length
   * @returns {Buffer} With zeros for what is past the end.
   */
  #read(position, length) {
    const bytes = Buffer.alloc(length);
    fs.readSync(this.#fd, bytes, 0, length, position);
    return bytes;
  }

  /** @returns {number} */
  #unread() {
    this.#readOffset = Math.max(Number(this.#read(READ_OFFSET_AT, 8).readBigUInt64LE()), this.#readOffset);
    return this.#end - this.#readOffset;
  }

  /** @returns {boolean} */
  isSound() {
    const { nlink, size } = fs.fstatSync(this.#fd);
    return nlink > 0 && size >= LINES_AT && this.#read(0, MAGIC.length).toString("latin1") === MAGIC;
  }

  /**
   * Counts what may be lost with this file, and moves the lines that were written since it was emptied.
   * @param {File} file
   */
  #handOver(file) {
    const unread = this.#unread();
    if (this.#dropped[0] > 0 || unread !== 0) file.countDrop();
    if (this.#read(0, MAGIC.length).some(Boolean) || unread <= 0) return;
    const rest = this.#read(this.#readOffset, unread);
    file.#end += file.#write(rest.subarray(rest.lastIndexOf(0) + 1), file.#end);
  }

  close() {
    fs.closeSync(this.#fd);
  }
}

/**
 * An outlet that has each line in shared memory by the time `write` returns.
 *
 * The agent knows a process by its spool's name, and that it lives by the socket that listens beside the file. So a
 * file that replaces another has the same name, and the open visits go on in it.
 */
class Spool {
  /** How long a line may wait in this process. */
  delayMs = 0;
  #stem;
  #file;
  #listener;
  #visits = new OpenVisits((slot, offset) => this.#file.writeSlot(slot, offset));

  /** @param {string} folder */
  constructor(folder) {
    this.#stem = join(folder, randomBytes(8).toString("hex"));
    // The agent never sees a spool that has no listener yet.
    this.#listener = listen(`${this.#stem}.sock`);
    try {
      this.#file = new File(this.#stem);
    } catch (error) {
      this.#listener.close();
      fs.rmSync(`${this.#stem}.sock`, { force: true });
      throw error;
    }
  }

  /**
   * @param {string} source
   * @param {string} span
   * @param {boolean} [isFailure] The span fires an error trigger.
   */
  write(source, span, isFailure = false) {
    this.#file.append(source, span, isFailure);
  }

  /**
   * Call it after writing the visit's first line. If that may have been dropped, the visit is listed at once.
   * @param {string} visit
   * @param {string} traceId
   */
  beginVisit(visit, traceId) {
    this.#visits.add(visit, traceId);
    if (this.#file.isDropping) this.#visits.writeUnlisted();
  }

  /**
   * Call it before writing the visit's last line, so that no ended visit is ever listed.
   * @param {string} visit
   */
  endVisit(visit) {
    this.#visits.remove(visit);
  }

  countLoss() {
    this.#file.countDrop();
  }

  /** Replaces what was removed or ruined, and reports what was unread as lost. Lists the open visits. */
  maintain() {
    const [old, lifeline] = [this.#file, `${this.#stem}.sock`];
    old.isDropping = false;
    this.#visits.writeUnlisted();
    if (!fs.existsSync(lifeline)) {
      fs.mkdirSync(dirname(lifeline), { mode: 0o700, recursive: true });
      // The old listener goes first, since closing it removes its path. Its connections stay open.
      this.#listener.close();
      this.#listener = listen(lifeline);
    }
    if (old.isSound()) return;
    this.#file = new File(this.#stem, old);
    this.#visits.writeAgain();
    old.close();
  }
}

/**
 * @param {string} path
 * @returns {import("node:net").Server}
 */
function listen(path) {
  const listener = createServer((connection) => connection.on("error", () => {}).unref().resume());
  // A socket's address has only 108 bytes.
  const fd = fs.openSync(dirname(path), "r");
  // With `exclusive` the socket listens at once, and belongs to this process even in a cluster's worker.
  listener.on("error", () => {}).listen({ path: `/proc/self/fd/${fd}/${basename(path)}`, exclusive: true });
  fs.closeSync(fd);
  if (!listener.unref().listening) throw new Error(`cannot listen at ${path}`);
  shareWithAgent(path);
  return listener;
}

/**
 * The agent owns the folder. A set-group-ID folder is how an operator lets in other users' applications.
 * @param {string} file
 */
function shareWithAgent(file) {
  const { mode, uid } = fs.statSync(dirname(file));
  fs.chmodSync(file, mode & SET_GROUP_ID ? 0o660 : 0o600);
  if (process.geteuid?.() === 0 && uid !== 0 && !(mode & SET_GROUP_ID)) fs.chownSync(file, uid, -1);
}

/**
 * Removes the spools that were written longest ago, beyond the folder's bound.
 * @param {string} folder
 * @returns {boolean} Whether there were any.
 */
function makeRoom(folder) {
  const names = fs.readdirSync(folder).filter((name) => name.endsWith(".spool"));
  const spools = names.map((name) => {
    const { mtimeMs = 0, blocks = 0 } = fs.lstatSync(join(folder, name), { throwIfNoEntry: false }) ?? {};
    return { path: join(folder, name), mtimeMs, blocks };
  });
  let [total, hasRemoved] = [0, false];
  for (const { path, blocks } of spools.sort((a, b) => b.mtimeMs - a.mtimeMs)) {
    total += blocks * 512;
    if (total <= MAX_FOLDER_BYTES) continue;
    try {
      fs.unlinkSync(path);
      hasRemoved = true;
      fs.unlinkSync(path.replace(/spool$/, "sock"));
    } catch {
      // It is another user's, or it has gone already.
    }
  }
  return hasRemoved;
}

exports.FAILURES_BYTES = FAILURES_BYTES;
exports.Spool = Spool;
