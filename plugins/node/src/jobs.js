"use strict";
// Jobs for worker threads and for children that run Node. No context goes with a job, and a pool may send it from another
// request's context, so no one trace can be given the gap. The process stops vouching for all of them instead.

const children = require("node:child_process");
const threads = require("node:worker_threads");
const { SpanKind, trace } = require("@opentelemetry/api");
const { ownWork } = require("./agent.js");
const { placeOf } = require("./place.js");

// What the threads of a process share. A request has given a job to a thread, or to a child. A worker has done traceable
// work that has no parent. So many workers have begun without the plug-in.
const [THREAD_JOB, CHILD_JOB, ORPHAN, UNWATCHED] = [0, 1, 2, 3];
const RUNS_NODE = /(^|[\s/"';&|(])(node|nodejs|npm|npx|pnpm|yarn|tsx|ts-node)([\s"']|$)|^\S+\.[cm]?js(\s|$)/;
const KEY = "backtrail-jobs";
const inherited = /** @type {Int32Array | undefined} */ (threads.getEnvironmentData(KEY));
const shared = inherited ?? new Int32Array(new SharedArrayBuffer(16));

/** Whether some request's job may have left its trace. */
const losesJobs = () => shared[CHILD_JOB] > 0 || (shared[THREAD_JOB] > 0 && (shared[ORPHAN] > 0 || shared[UNWATCHED] > 0));

/** @param {SpanKind} kind Of work that has no parent. */
function noteRoot(kind) {
  if (!threads.isMainThread && kind !== SpanKind.SERVER && kind !== SpanKind.CONSUMER) Atomics.store(shared, ORPHAN, 1);
}

/** @param {number} sort */
function noteJob(sort) {
  const place = shared[sort] ? undefined : placeOf(trace.getActiveSpan()?.spanContext());
  // A worker also posts its results and its output.
  if (threads.isMainThread ? place?.visit : place?.request) Atomics.store(shared, sort, 1);
}

/**
 * @param {object} owner
 * @param {string} method
 * @param {number} sort
 */
function noteCallsOf(owner, method, sort) {
  /** @type {ProxyHandler<() => unknown>} */
  const noting = { apply: (stock, self, given) => (noteJob(sort), Reflect.apply(stock, self, given)) };
  Reflect.set(owner, method, new Proxy(Reflect.get(owner, method), noting));
}

/** @param {unknown[]} words A program or a shell's command, and its arguments. */
function noteCommand(words) {
  if (words[0] === process.execPath || RUNS_NODE.test(words.filter((word) => typeof word === "string").join(" "))) noteJob(CHILD_JOB);
}

function watchChildren() {
  const { ChildProcess } = children;
  /** @type {ProxyHandler<() => unknown>} */
  const noting = { apply: (stock, self, given) => (noteCommand(given.flat()), Reflect.apply(stock, self, given)) };
  for (const name of ["spawnSync", "execSync", "execFileSync"]) Reflect.set(children, name, new Proxy(Reflect.get(children, name), noting));
  const stockSpawn = Reflect.get(ChildProcess.prototype, "spawn");
  /** @type {(this: children.ChildProcess) => unknown} */
  const spawn = function () {
    const result = Reflect.apply(stockSpawn, this, arguments);
    noteCommand([this.connected ? process.execPath : this.spawnfile, ...this.spawnargs]);
    if (this.connected) noteCallsOf(this, "send", CHILD_JOB);
    return result;
  };
  Reflect.set(ChildProcess.prototype, "spawn", spawn);
}

function watchJobs() {
  threads.setEnvironmentData(KEY, shared);
  // The thread of a module loader has no port to its parent, and no event announces it.
  if (inherited && threads.parentPort) Atomics.sub(shared, UNWATCHED, 1);
  process.on("worker", (worker) => {
    if (ownWork.has(worker)) return;
    noteJob(THREAD_JOB);
    worker.once("online", () => Atomics.add(shared, UNWATCHED, 1));
  });
  for (const { prototype } of [threads.MessagePort, threads.BroadcastChannel]) noteCallsOf(prototype, "postMessage", THREAD_JOB);
  watchChildren();
}

module.exports = { losesJobs, noteRoot, watchJobs };
