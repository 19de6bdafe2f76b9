// The header says when the page may not be showing everything that went wrong.

import { CLASSES, ask } from "./api.js";
import { badge, fill, h } from "./dom.js";
import { count, number } from "./format.js";
import { keepFresh } from "./live.js";

/** @import { Cluster, Host, Sample } from "./api.js" */

const LATELY_MS = 5 * 60_000;
/** The header names a dead coordinator for this long, since it may have been retired. The fleet view lists it for longer. */
const COORDINATOR_ALARM_MS = 3_600_000;
const MOST_NAMED = 3;

/**
 * @param {Sample} sample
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
 * @param {string[]} names
 * @param {string} noun
 * @param {string} state
 */
function alarm(names, noun, state) {
  const who = names.length > MOST_NAMED ? count(names.length, noun) : names.join(", ");
  return names.length > 0 && badge("error", `${who} ${state}`);
}

async function fleetMarks() {
  /** @type {[{hosts: Host[]}, {samples: Sample[]}]} */
  const [{ hosts }, { samples }] = await Promise.all([ask("fleet"), ask("ledger/history")]);
  const silent = hosts.filter((host) => host.state === "silent").map((host) => host.name);
  const last = samples.at(-1);
  const first = last && samples.find((sample) => Date.parse(last.time) - Date.parse(sample.time) <= LATELY_MS);
  const refused = first && last ? total(last, "refused") - total(first, "refused") : 0;
  return [
    badge("plain", `${count(hosts.filter((host) => host.state === "up").length, "host")} up`),
    alarm(silent, "host", "silent"),
    refused > 0 && badge("slow", `${number(refused)} refused in 5 min`),
  ];
}

async function clusterMarks() {
  /** @type {Cluster} */
  const { stores = [], down_coordinators: down = [], ...cluster } = await ask("cluster");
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
