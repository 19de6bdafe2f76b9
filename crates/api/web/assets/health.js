// The header says when the page may not be showing everything that went wrong.

import { CLASSES, ask } from "./api.js";
import { badge, fill, h, keepFresh } from "./dom.js";
import { count, number } from "./format.js";

/** @import { Cluster, Host, Sample } from "./api.js" */

const LATELY_MS = 5 * 60_000;

/**
 * @param {Sample} sample
 * @param {"stored" | "refused" | "fired"} outcome
 */
export function total(sample, outcome) {
  return CLASSES.reduce((sum, name) => sum + sample[name][outcome], 0);
}

/** @param {HTMLElement} element */
export function watchHealth(element) {
  keepFresh(async () => {
    const marks = await check().catch(() => [badge("error", "fleet state unknown")]);
    fill(element, [h("a", { href: "/fleet" }, ...marks)]);
  });
}

async function check() {
  /** @type {[{hosts: Host[]}, {samples: Sample[]}, Cluster]} */
  const [{ hosts }, { samples }, cluster] = await Promise.all([ask("fleet"), ask("ledger/history"), ask("cluster")]);
  const silent = hosts.filter((host) => host.state === "silent");
  const last = samples.at(-1);
  const first = last && samples.find((sample) => Date.parse(last.time) - Date.parse(sample.time) <= LATELY_MS);
  const refused = first && last ? total(last, "refused") - total(first, "refused") : 0;
  const marks = [badge("plain", `${count(hosts.filter((host) => host.state === "up").length, "host")} up`)];
  if (silent.length)
    marks.push(badge("error", `${silent.length === 1 ? silent[0].name : count(silent.length, "host")} silent`));
  if (refused > 0) marks.push(badge("slow", `${number(refused)} refused in 5 min`));
  if (!cluster.coordinators?.length) marks.push(badge("error", "no coordinator"));
  if (cluster.missing_replicas) marks.push(badge("slow", `${count(cluster.missing_replicas, "replica")} missing`));
  return marks;
}
