// The header says when the page may not be showing everything that went wrong.

import { CLASSES, ask, askCluster, silenceMs } from "./api.js";
import { badge, fill, h } from "./dom.js";
import { clock, count, number } from "./format.js";
import { keepFresh } from "./live.js";
import { now } from "./now.js";

/** @import { Classes, Host, Sample } from "./api.js" */

const LATELY_MS = 5 * 60_000;
/** The header names a dead coordinator for this long, since it may have been retired. The fleet view lists it for longer. */
const COORDINATOR_ALARM_MS = 3_600_000;
const MOST_NAMED = 3;
/** The header asks for the cluster every 3 s, and a live node answers that at once. */
const SILENCE_MS = 4000;

/**
 * @param {Classes} sample
 * @param {"stored" | "refused" | "fired"} outcome
 */
export function total(sample, outcome) {
  return CLASSES.reduce((sum, name) => sum + sample[name][outcome], 0);
}

/**
 * The fleet's state needs a quorum and the cluster's does not, so each has a part and a refresh of its own.
 * @param {HTMLElement} element
 */
export function watchHealth(element) {
  const parts = Object.entries({ fleet: fleetMarks, cluster: clusterMarks }).map(([name, marks]) => {
    const part = h("span");
    keepFresh(async () => fill(part, await marks().catch(() => [badge("error", `${name} state unknown`)])));
    return part;
  });
  fill(element, [h("a", { href: "/fleet" }, ...parts)]);
}

/**
 * Says that the page is stale while its store node answers nothing, long before any request times out.
 * @param {HTMLElement} element
 */
export function watchSilence(element) {
  setInterval(() => {
    const isSilent = silenceMs() > SILENCE_MS;
    if (isSilent && element.hidden) {
      element.textContent =
        `This store node has not answered since ${clock(now() - silenceMs())}, so this page is stale. ` +
        "Every store node serves this page, so try another.";
    }
    element.hidden = !isSilent;
  }, 500);
}

/**
 * The refusals of the last few minutes, and those that may be: a node that has just started cannot date the ones in
 * its first sample.
 * @param {Sample[]} samples oldest first, ending with the present counts
 */
function refusalMarks(samples) {
  const before = samples.findLastIndex((sample) => now() - Date.parse(sample.time) >= LATELY_MS);
  const lately = samples.slice(Math.max(before, 0));
  // A healthy fleet of stock SDKs has `unproven` refusals all the time.
  const counts = lately.map((sample) => total(sample, "refused") - (sample.refusals?.unproven ?? 0));
  // The count falls when a refused trace is stored after all, which must not hide a later refusal.
  const lowest = Math.min(...counts);
  const [dated, undated] = [counts[counts.length - 1] - lowest, before < 0 ? lowest : 0];
  return [
    dated > 0 && badge("slow", `${number(dated)} refused since ${clock(lately[0].time)}`),
    undated > 0 && badge("slow", `${number(undated)} refused before ${clock(lately[0].time)}`),
  ];
}

/**
 * @param {string[]} names
 * @param {string} noun
 * @param {string} state
 */
function alarm(names, noun, state) {
  const who = names.length > MOST_NAMED ? count(names.length, noun) : names.join(", ");
  return names.length > 0 && badge("error", `${who} ${state}`);
}

async function fleetMarks() {
  /** @type {[{hosts: Host[]}, Classes, {samples: Sample[]}]} */
  const [{ hosts }, ledger, { samples }] = await Promise.all([ask("fleet"), ask("ledger"), ask("ledger/history")]);
  const silent = hosts.filter((host) => host.state === "silent").map((host) => host.name);
  const unknown = hosts.filter((host) => host.state === "unknown").length;
  return [
    badge("plain", `${count(hosts.filter((host) => host.state === "up").length, "host")} up`),
    unknown > 0 && badge("slow", `${count(unknown, "host")} unknown, as no report could be stored`),
    alarm(silent, "host", "silent"),
    ...refusalMarks([...samples, { ...ledger, time: new Date(now()).toJSON() }]),
  ];
}

async function clusterMarks() {
  const { stores = [], down_coordinators: down = [], ...cluster } = await askCluster();
  const deadStores = stores
    .filter((store) => !store.up && store.replicas > 0)
    .map((store) => store.name ?? store.address);
  const deadCoordinators = down.filter((one) => one.silent_ms < COORDINATOR_ALARM_MS).map((one) => one.name);
  const missing = cluster.missing_replicas ?? 0;
  return [
    alarm(deadStores, "store node", "down"),
    alarm(deadCoordinators, "coordinator", "down"),
    !cluster.coordinators?.length && badge("error", "no coordinator"),
    Boolean(cluster.leaderless_groups) && badge("error", "no quorum"),
    missing > 0 && badge("slow", `${count(missing, "replica")} missing`),
  ];
}
