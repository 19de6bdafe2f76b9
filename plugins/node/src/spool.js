"use strict";
// The file through which this process's records reach the agent, even if either of the two is killed.
// `crates/agent/src/shell/spool.rs` specifies it.

const { randomBytes } = require("node:crypto");
const { createServer } = require("node:net");
const { join } = require("node:path");
// Copied before the SDK can patch the module, so that these calls are not traced.
const fs = { ...require("node:fs") };

const MAGIC = "BTSPOOL1";
const DROPPED_AT = 8;
const READ_OFFSET_AT = 16;
const SOURCES_AT = 128;
const LINES_AT = 1 << 20;
const MAX_UNREAD_BYTES = 32 << 20;
// Bounds what a host's spools hold while no agent runs, since each process that exits leaves one behind.
const MAX_FOLDER_BYTES = 256 << 20;
const SET_GROUP_ID = 0o2000;

/** One spool file, and the socket that listens beside it until this process dies. */
class File {
  /** @type {Map<string, number>} */
  #sources = new Map();
  #sourcesEnd = SOURCES_AT;
  #end = LINES_AT;
  #readOffset = LINES_AT;
  #dropped = 0n;
  #fd;
  /** @type {Set<import("node:net").Socket>} */
  #connections = new Set();
  #listener = createServer((connection) => {
    this.#connections.add(connection.unref().resume());
    connection.on("error", () => {}).on("close", () => this.#connections.delete(connection));
  });

  /** @param {string} folder */
  constructor(folder) {
    const id = randomBytes(8).toString("hex");
    const [unfinished, lifeline] = [join(folder, `${id}.draft`), join(folder, `${id}.sock`)];
    this.#fd = fs.openSync(unfinished, "wx+", 0o600);
    try {
      fs.ftruncateSync(this.#fd, LINES_AT);
      fs.writeSync(this.#fd, MAGIC, 0);
      listen(this.#listener, folder, `${id}.sock`);
      shareWithAgent(folder, [unfinished, lifeline]);
      // The agent never sees a spool that is half made, or that has no listener yet.
      fs.renameSync(unfinished, join(folder, `${id}.spool`));
    } catch (error) {
      this.close();
      for (const path of [unfinished, lifeline]) fs.rmSync(path, { force: true });
      throw error;
    }
  }

  /**
   * @param {string} source
   * @param {string} span
   */
  append(source, span) {
    const number = this.#sources.get(source) ?? this.#addSource(source);
    const line = `${number} ${span}\n`;
    const length = Buffer.byteLength(line);
    const fits = this.#end - this.#readOffset + length <= MAX_UNREAD_BYTES || this.unread() + length <= MAX_UNREAD_BYTES;
    const written = number !== undefined && fits ? this.#write(line, this.#end) : 0;
    this.#end += written;
    if (written < length) this.countDrop();
  }

  /**
   * @param {string} source
   * @returns {number | undefined}
   */
  #addSource(source) {
    const length = Buffer.byteLength(source) + 1;
    if (this.#sourcesEnd + length >= LINES_AT || this.#write(`${source}\n`, this.#sourcesEnd) < length) return undefined;
    this.#sourcesEnd += length;
    return this.#sources.set(source, this.#sources.size).get(source);
  }

  /**
   * @param {string | BigUint64Array} data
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

  countDrop() {
    // The page has been written before, so this works on a full file system too.
    this.#write(BigUint64Array.of(++this.#dropped), DROPPED_AT);
  }

  /** @returns {Buffer} */
  #header() {
    const header = Buffer.alloc(READ_OFFSET_AT + 8);
    fs.readSync(this.#fd, header, 0, header.length, 0);
    return header;
  }

  /** @returns {number} */
  unread() {
    this.#readOffset = Math.max(Number(this.#header().readBigUInt64LE(READ_OFFSET_AT)), LINES_AT);
    return this.#end - this.#readOffset;
  }

  /** @returns {boolean} */
  isSound() {
    const { nlink, size } = fs.fstatSync(this.#fd);
    return nlink > 0 && size >= LINES_AT && this.#header().toString("latin1").startsWith(MAGIC);
  }

  /** @returns {boolean} */
  mayHaveLost() {
    return this.#dropped > 0 || this.unread() !== 0;
  }

  close() {
    fs.closeSync(this.#fd);
    this.#listener.close();
    for (const connection of this.#connections) connection.destroy();
  }
}

/** An outlet that has each line in shared memory by the time `write` returns. */
class Spool {
  /** How long a line may wait in this process. */
  delayMs = 0;
  #folder;
  #file;

  /** @param {string} folder */
  constructor(folder) {
    this.#folder = folder;
    this.#file = this.#makeFile();
  }

  /**
   * @param {string} source
   * @param {string} span
   */
  write(source, span) {
    this.#file.append(source, span);
  }

  /** Replaces a file that was removed or ruined, and reports what was unread in it as lost. */
  maintain() {
    const old = this.#file;
    if (old.isSound()) return;
    fs.mkdirSync(this.#folder, { mode: 0o700, recursive: true });
    this.#file = this.#makeFile();
    if (old.mayHaveLost()) this.#file.countDrop();
    old.close();
  }

  /** @returns {File} */
  #makeFile() {
    const hasRemoved = makeRoom(this.#folder);
    const file = new File(this.#folder);
    if (hasRemoved) file.countDrop();
    return file;
  }
}

/**
 * @param {import("node:net").Server} listener
 * @param {string} folder
 * @param {string} name
 */
function listen(listener, folder, name) {
  // A socket's address has only 108 bytes.
  const fd = fs.openSync(folder, "r");
  // With `exclusive` the socket listens at once, and belongs to this process even in a cluster's worker.
  listener.on("error", () => {}).listen({ path: `/proc/self/fd/${fd}/${name}`, exclusive: true });
  fs.closeSync(fd);
  if (!listener.unref().listening) throw new Error(`cannot listen in ${folder}`);
}

/**
 * The agent owns the folder. A set-group-ID folder is how an operator lets in other users' applications.
 * @param {string} folder
 * @param {string[]} files
 */
function shareWithAgent(folder, files) {
  const { mode, uid } = fs.statSync(folder);
  for (const file of files) {
    fs.chmodSync(file, mode & SET_GROUP_ID ? 0o660 : 0o600);
    if (process.geteuid?.() === 0 && uid !== 0 && !(mode & SET_GROUP_ID)) fs.chownSync(file, uid, -1);
  }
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

exports.Spool = Spool;
