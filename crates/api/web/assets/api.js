// The HTTP API's shapes, and the one way to call it.

/** @typedef {{rule: string, service: string, operation: string, error: string}} Cause */
/** @typedef {{host: string | null, reason: string, detail: string, parent_span_id: string | null}} Gap */
/** @typedef {Cause & {host: string, class: string, time: string}} Trigger */
/** @typedef {{service: string, host: string}} Source */
/** @typedef {{shard: number, error: string}} Unreachable */

/**
 * @typedef {object} Summary
 * @property {string} trace_id
 * @property {number} revision
 * @property {string} verdict
 * @property {string} service
 * @property {string} operation
 * @property {string} start
 * @property {number} duration_ns
 * @property {number} span_count
 * @property {number} host_count
 * @property {string} class
 * @property {string} kind
 * @property {Cause} cause
 */

/**
 * ID, parent, source, name, kind, start, duration, failed.
 * @typedef {[string, string, number, string, number, number | null, number | null, number]} Row
 */

/**
 * @typedef {Summary & {latest_revision: number, gaps: Gap[], triggers: Trigger[], origin_unix_ns: string,
 *   spans: Row[], sources: Source[], more_spans?: boolean}} Outline
 */

/** @typedef {{traces: Summary[], next: string | null, unreachable_shards: Unreachable[]}} Found */

/**
 * @typedef {{kind: string, class: string, service: string, operation: string, error: string, count: number,
 *   partial: number, first: string, last: string, example: string}} Kind
 */

/**
 * @typedef {{name: string, state: string, report_age_ms: number, services: string[], history_ms: number,
 *   evicting: boolean, pins: number, pinned_bytes: number, dropped_records: number, refused: number,
 *   pending: number, lost_pools: number}} Host
 */

/**
 * @typedef {{name: string | null, address: string, up: boolean, standing: string, replicas: number, leads: number, waiting: number,
 *   disk_used_bytes: number | null, disk_capacity_bytes: number | null, admits: string | null}} Store
 */

/** @typedef {{stores?: Store[], coordinators?: {name: string}[], missing_replicas?: number, leaderless_groups?: number}} Cluster */
/** @typedef {{fired: number, merged: number, stored: number, refused: number, pending: number}} Counts */
/** @typedef {Record<"manual" | "error" | "slow", Counts>} Classes */
/** @typedef {Classes & {time: string}} Sample */
/** @typedef {{state: string, reason?: string, class?: string, host?: string, latest_revision?: number}} Absence */

/** @type {["manual", "error", "slow"]} */
export const CLASSES = ["manual", "error", "slow"];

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
 * @param {string} path
 * @param {URLSearchParams | Record<string, string>} query
 * @param {RequestInit} options
 * @returns {Promise<T>}
 */
export async function ask(path, query = {}, options = {}) {
  // From the origin, since fetch refuses a relative address on a page that was opened with a password in its own.
  const answer = await fetch(`${location.origin}/api/v1/${path}?${new URLSearchParams(query)}`, options).catch(() => {
    throw new Error("This store node does not answer. Every store node serves this page, so try another.");
  });
  if (answer.ok) return answer.json();
  const body = await answer.json().catch(() => ({}));
  throw body.state && answer.status === 404 ? new Absent(body) : new Error(body.error ?? `HTTP ${answer.status}`);
}

/** @param {string} id */
export function traceLink(id) {
  return `/trace/${encodeURIComponent(id)}`;
}
