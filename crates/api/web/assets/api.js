// The HTTP API's shapes, and the one way to call it.

import { setNow } from "./now.js";

/** @typedef {{service: string, operation: string, host: string | null, span_id: string | null}} Site */
/** @typedef {Site & {basis: "failure" | "missing" | "wait" | "trigger", error: string, rule: string,
 *   approximate?: boolean, dependency?: string,
 *   pod?: {name: string, namespace: string | null, workload: string | null},
 *   timed_out?: boolean}} Cause */
/**
 * @typedef {{host: string | null, reason: string, cause?: string, detail: string, parent_span_id: string | null,
 *   bystander?: boolean}} Gap
 */
/**
 * @typedef {{callee: string | null, caller: string | null, parent_span_id: string | null, received: boolean,
 *   hosts: string[]}} MayLack
 */
/**
 * @typedef {{host: string, class: string, time: string, rule: string, operation: string, error: string,
 *   undecided?: boolean, threshold_ns: number | null, related: string[], related_to: string | null}} Trigger
 */
/** @typedef {{service: string, host: string}} Source */
/** @typedef {{shard: number, error: string}} Unreachable */

/**
 * @typedef {object} Summary
 * @property {string} trace_id
 * @property {number | null} revision null for a draft
 * @property {boolean} settling
 * @property {boolean} [kept] past its retention, until it is released
 * @property {string} verdict
 * @property {"near" | "remote" | null} doubt
 * @property {MayLack[]} may_lack
 * @property {string} service
 * @property {string} operation
 * @property {string} start
 * @property {string} last
 * @property {string} time what results are sorted and counted by
 * @property {number} duration_ns to the end of the latest work
 * @property {number | null} response_ns
 * @property {number} span_count
 * @property {boolean} [span_count_is_approximate]
 * @property {number} host_count
 * @property {string} class
 * @property {string} kind
 * @property {Cause} cause
 * @property {Site & {duration_ns: number, least_ns?: number} | null} longest_wait
 * @property {{count: number, spans: MatchedSpan[]}} [matched] in a search with a query
 */

/**
 * @typedef {{span_id: string | null, name: string, service: string, host: string, duration_ns: number,
 *   fields: Record<string, unknown>}} MatchedSpan
 */

/**
 * ID, parent, source, name, kind, start, duration, failed.
 * @typedef {[string, string, number, string, number, number | null, number | null, number]} Row
 */

/**
 * @typedef {Summary & {latest_revision: number | null, readable_revisions?: number, maybe_lost_revisions?: boolean,
 *   gaps: Gap[], triggers: Trigger[], trigger_count: number, may_have_more_triggers: boolean, origin_unix_ns: string,
 *   spans: Row[], sources: Source[], more_spans?: boolean, as_of: string | null, watched_until: string | null,
 *   expires_at?: string | null}} Outline
 */

/**
 * @typedef {{unreachable_shards: Unreachable[], maybe_lost_shards: number[], expired_before: string | null,
 *   undecided: {count: number, exact: boolean} | null}} Shortfall
 */
/**
 * @typedef {Shortfall & {traces: Summary[], next: string | null, searched_back_to: string | null,
 *   unsearched_drafts: boolean}} Found
 */

/**
 * @typedef {{kind: string, class: string, service: string, operation: string, error: string, count: number,
 *   basis: Cause["basis"], partial: number, first: string, last: string, max_duration_ns: number, example: string,
 *   example_dependency?: string | null, counts: number[]}} Kind
 */

/**
 * @typedef {Shortfall & {kinds: Kind[], timeline: {start: string, step_ns: number}, total: number, unconfirmed: number,
 *   truncated: boolean, searched_back_to: string | null, short_by: number, unread: number}} Kinds
 */

/**
 * @typedef {{name: string, state: string, report_age_ms: number, services: string[], history_ms: number,
 *   evicting: boolean, pins: number, pinned_bytes: number, dropped_records: number, refused: number,
 *   pending: number, lost_pools: number}} Host
 */

/**
 * @typedef {{name: string | null, address: string, up: boolean, standing: string, replicas: number, leads: number, waiting: number,
 *   disk_used_bytes: number | null, disk_capacity_bytes: number | null, admits: string | null,
 *   disagrees?: string[], zone?: string | null}} Store
 */

/** @typedef {{name: string, can_be_lost: boolean, groups_at_risk: number, groups_stalled: number}} Zone */

/**
 * @typedef {{now: string, stores?: Store[], coordinators?: {name: string}[], down_coordinators?: {name: string, silent_ms: number}[],
 *   missing_replicas?: number, leaderless_groups?: number, zones?: Zone[], has_bucket?: boolean}} Cluster
 */

/** @typedef {{fired: number, merged: number, stored: number, refused: number, pending: number}} Counts */
/** @typedef {Record<"manual" | "error" | "slow", Counts>} Classes */
/** @typedef {Classes & {time: string, refusals?: Record<string, number>}} Sample */
/**
 * @typedef {{state: string, reason?: string, class?: string, host?: string, latest_revision?: number,
 *   awaited_hosts?: string[], caveat?: string}} Absence
 */

/** @type {["manual", "error", "slow"]} */
export const CLASSES = ["manual", "error", "slow"];

/** A node that is cut off may never answer, and would otherwise stop a view's refreshes for good. */
const PATIENCE_MS = 30_000;

let awaitedRequests = 0;
/** Since when the page has asked in vain. Null if the node answered last, and owes no other answer. */
let silentSince = /** @type {number | null} */ (null);

/** For how long the page has waited without an answer to any request. */
export function silenceMs() {
  return silentSince === null ? 0 : performance.now() - silentSince;
}

/** A request that can never succeed as it is. */
export class Invalid extends Error {}

/** A request that the token does not open. */
export class Forbidden extends Error {}

/** A trace that is not stored. */
export class Absent extends Error {
  /** @param {Absence} absence */
  constructor(absence) {
    super(`The trace is not stored: ${absence.state}.`);
    this.absence = absence;
  }
}

/**
 * @template T
 * @param {string} path under /api/v1, unless it starts with a slash
 * @param {URLSearchParams | Record<string, string>} query
 * @param {RequestInit} options
 * @returns {Promise<T>}
 */
export async function ask(path, query = {}, options = {}) {
  // From the origin, since fetch refuses a relative address on a page that was opened with a password in its own.
  const url = `${new URL(path, `${location.origin}/api/v1/`)}?${new URLSearchParams(query)}`;
  awaitedRequests++;
  silentSince ??= performance.now();
  const answer = await fetch(url, { ...options, signal: AbortSignal.timeout(PATIENCE_MS) })
    .catch(() => {
      throw new Error("This store node does not answer. Every store node serves this page, so try another.");
    })
    .finally(() => awaitedRequests--);
  silentSince = awaitedRequests > 0 ? performance.now() : null;
  if (answer.ok) return answer.json();
  const body = await answer.json().catch(() => ({}));
  if (body.state && answer.status === 404) throw new Absent(body);
  if (answer.status === 403) throw new Forbidden(body.error);
  throw new (answer.status === 400 ? Invalid : Error)(body.error ?? `HTTP ${answer.status}`);
}

/**
 * @template T
 * @param {object} body a trace's ID, or what to search the hosts for
 * @returns {Promise<T>}
 */
export function askToTrigger(body) {
  return ask(
    "triggers",
    {},
    { method: "POST", headers: { "content-type": "application/json" }, body: JSON.stringify(body) },
  );
}

/** The nodes as this one sees them. The answer also sets the page's clock. */
export async function askCluster() {
  /** @type {Cluster} */
  const cluster = await ask("cluster");
  setNow(cluster.now);
  return cluster;
}

/** @param {string} id */
export function traceLink(id) {
  return `/trace/${encodeURIComponent(id)}`;
}
