// The fleet: how much history each host really holds, what counts as slow, and what became of every trigger.

import { REFUSALS } from "./absent.js";
import { CLASSES, ask } from "./api.js";
import { badge, fill, h, note, panel, table, warning } from "./dom.js";
import { card } from "./findings.js";
import { bytes, clock, count, duration, number } from "./format.js";
import { keepFresh, whileInUse } from "./live.js";
import { now } from "./now.js";
import { ledgerPlot } from "./plot.js";
import { hasNews, news, operationLink } from "./thresholds.js";

/** @import { Classes, Cluster, Host, Sample, Store, Zone } from "./api.js" */
/** @import { Child } from "./dom.js" */
/** @import { Threshold } from "./thresholds.js" */
/** @typedef {Classes & {refusals: {class: string, reason: string, host: string | null, count: number}[], unknown: {host: string, stretches: {from: string | null, to: string}[]}[]}} Ledger */

const ROWS = 100;
/** As in the API. An idle host reports every ten seconds, so a trace may find it unreachable before it counts as silent. */
const SILENT_AFTER_S = 15;
/** A trigger may come ten seconds into a request, so less history than this starts to lose traces. */
const SHORT_HISTORY_MS = 20_000;

/**
 * @param {HTMLElement} main
 * @param {URLSearchParams} query
 */
export async function showFleet(main, query) {
  document.title = "Fleet · Backtrail";
  const filter = h("input", {
    type: "search",
    value: query.get("filter") ?? "",
    placeholder: "Filter by host or service",
    "aria-label": "Filter",
  });
  const [problems, top, lists] = [h("div"), h("div", { class: "stack" }), h("div", { class: "stack" })];
  const [nodes, paused] = [h("div", { class: "stack" }), h("div", { class: "paused", role: "status" })];
  const isHeld = whileInUse(main, paused);
  keepFresh(async () => fill(nodes, await ask("cluster").then(nodePanels, (problem) => [warning(problem)])), isHeld);
  fill(main, [paused, problems, top, nodes, h("div", { class: "toolbar" }, filter), lists]);
  let showLists = () => {};
  filter.addEventListener("input", () => {
    history.replaceState(null, "", `?${new URLSearchParams({ filter: filter.value })}`);
    showLists();
  });
  let showStale = () => {};
  const refresh = async () => {
    /** @type {[{hosts: Host[]}, Ledger, {samples: Sample[]}, {thresholds: Threshold[]}]} */
    const [{ hosts }, ledger, { samples }, { thresholds }] = await Promise.all([
      ask("fleet"),
      ask("ledger"),
      ask("ledger/history"),
      ask("thresholds"),
    ]);
    /** @param {string[]} names */
    const isWanted = (...names) => names.some((name) => name.toLowerCase().includes(filter.value.trim().toLowerCase()));
    /** @param {Host[]} shown */
    const show = (shown) => {
      showLists = () =>
        fill(lists, [
          hostsPanel(shown.filter((host) => isWanted(host.name, ...host.services))),
          thresholdsPanel(thresholds.filter((threshold) => isWanted(threshold.service, threshold.operation))),
        ]);
      fill(top, [shown === hosts && tiles(hosts), ledgerPanel(ledger, samples, top.clientWidth - 26)]);
      showLists();
    };
    const asOf = now();
    showStale = () => {
      problems.append(warning(`The hosts, triggers and thresholds below are stale: they are from ${clock(asOf)}.`));
      show(hosts.map((host) => (host.state === "departed" ? host : { ...host, state: "unknown" })));
    };
    fill(problems, []);
    show(hosts);
  };
  /** @param {unknown} problem */
  const explain = (problem) => {
    fill(problems, [warning(problem)]);
    showStale();
  };
  await keepFresh(() => refresh().catch(explain), isHeld);
}

/** @param {Host} host */
function isShort(host) {
  return host.evicting && host.history_ms < SHORT_HISTORY_MS;
}

/** @param {Host[]} hosts */
function tiles(hosts) {
  const up = hosts.filter((host) => host.state === "up");
  const silent = hosts.filter((host) => host.state === "silent").length;
  const [shortest] = up.filter((host) => host.evicting).sort((a, b) => a.history_ms - b.history_ms);
  const dropped = up.reduce((sum, host) => sum + host.dropped_records, 0);
  /** @param {string} title @param {string} figure @param {string} remark @param {unknown} isBad */
  const tile = (title, figure, remark, isBad) =>
    card(isBad ? "error" : "plain", title, h("strong", {}, figure), h("small", {}, remark));
  return h(
    "div",
    { class: "findings" },
    tile(
      "Hosts up",
      number(up.length),
      silent ? `${number(silent)} silent` : `none silent for over ${SILENT_AFTER_S} s`,
      silent,
    ),
    tile(
      "Shortest history",
      shortest ? duration(shortest.history_ms * 1e6) : "–",
      shortest ? shortest.name : "no pool has filled yet",
      shortest && isShort(shortest),
    ),
    tile(
      "Pins",
      number(up.reduce((sum, host) => sum + host.pins, 0)),
      bytes(up.reduce((sum, host) => sum + host.pinned_bytes, 0)),
      false,
    ),
    tile("Dropped records", number(dropped), "since each pool was made", dropped),
  );
}

/**
 * @param {Ledger} ledger
 * @param {Sample[]} samples
 * @param {number} width
 */
function ledgerPanel(ledger, samples, width) {
  const counts = CLASSES.map((name) => [
    badge(name),
    ledger[name].fired,
    ledger[name].stored,
    ledger[name].merged,
    ledger[name].refused,
    ledger[name].pending,
  ]);
  const refusals = ledger.refusals
    .toSorted((a, b) => b.count - a.count)
    .map((refusal) => [
      refusal.count,
      badge(refusal.class),
      refusal.host ?? (refusal.reason === "lost" ? "not known" : "hosts that left"),
      h("span", { class: "reason" }, refusal.reason, h("small", {}, REFUSALS.get(refusal.reason))),
    ]);
  const unknown = ledger.unknown
    .flatMap(({ host, stretches }) => stretches.map((stretch) => ({ host, ...stretch })))
    .toSorted((a, b) => b.to.localeCompare(a.to))
    .map(({ host, from, to }) => [host, from ? clock(from) : "its start", clock(to)]);
  const legend = h(
    "span",
    {},
    "a second: ",
    badge("plain", "fired"),
    badge("complete", "stored"),
    badge("error", "refused"),
  );
  return panel(
    "Triggers",
    legend,
    samples.length > 1 ? ledgerPlot(width, samples) : note("The chart starts in a few seconds."),
    h(
      "div",
      { class: "columns" },
      table(["Class", "#Fired", "#Stored", "#Merged", "#Refused", "#Pending"], counts),
      refusals.length
        ? firstRows(["#Refused", "Class", "Host", "Because"], refusals, 8)
        : note("No trigger has been refused."),
    ),
    unknown.length > 0 &&
      h(
        "div",
        {},
        note("These hosts died between reports. A trigger from those times is counted only if it stored its trace."),
        firstRows(["Unknown on", "From", "To"], unknown, 8),
      ),
  );
}

/** @param {Cluster} cluster */
function nodePanels(cluster) {
  return [storesPanel(cluster), coordinatorsPanel(cluster), ...(cluster.zones?.length ? [zonesPanel(cluster)] : [])];
}

/** @param {Cluster} cluster */
function zonesPanel({ zones = [], stores = [] }) {
  /** @param {string | null} zone */
  const storesIn = (zone) =>
    stores
      .filter((store) => store.zone === zone)
      .map((store) => store.name ?? store.address)
      .join(", ");
  /** @param {Zone} zone */
  const outlook = ({ can_be_lost: canBeLost, groups_at_risk: atRisk, groups_stalled: stalled }) => {
    if (canBeLost) return badge("up", "yes");
    if (atRisk) return badge("error", `no: ${count(atRisk, "group")} could lose traces`);
    const cost = stalled ? `${count(stalled, "group")} would stop storing` : "no other zone has a coordinator";
    return badge("slow", `no: ${cost}`);
  };
  const rows = zones.map((zone) => [zone.name, storesIn(zone.name), outlook(zone)]);
  return panel(
    "Zones",
    "",
    storesIn(null) !== "" && warning(`No zone is set on ${storesIn(null)}.`),
    table(["Zone", "Store nodes", "Can be lost"], rows),
  );
}

/** @param {Cluster} cluster */
function coordinatorsPanel({ coordinators = [], down_coordinators: down = [] }) {
  const rows = [
    ...down.map(({ name, silent_ms: silence }) => [
      name,
      h("span", {}, badge("error", "down"), h("small", {}, `for ${duration(silence * 1e6)}`)),
    ]),
    ...coordinators.map(({ name }) => [name, badge("up")]),
  ];
  return panel(
    "Coordinators",
    "",
    coordinators.length === 0 && warning("No coordinator is up, so nothing is collected."),
    rows.length > 0 && table(["Coordinator", "State"], rows),
  );
}

/** @param {Cluster} cluster */
function storesPanel({ stores = [], missing_replicas: missing = 0, leaderless_groups: stuck = 0 }) {
  /** @param {Store} store */
  const state = ({ up, standing, replicas, waiting, admits }) => {
    if (standing.toLowerCase() === "leaving") return badge(replicas ? "leaving" : "removed");
    if (!up) return badge("error", "down");
    if (waiting) return badge("slow", "catching up");
    if (admits === "error") return badge("slow", "refusing slow traces");
    return admits === "slow" ? badge("up") : badge("error", "full");
  };
  const rows = stores.map((store) => [
    store.name,
    h("span", {}, state(store), ...(store.disagrees ?? []).map((subject) => badge("slow", `wrong ${subject}`))),
    store.address,
    store.replicas,
    store.leads,
    store.up && `${bytes(store.disk_used_bytes ?? 0)} of ${bytes(store.disk_capacity_bytes ?? 0)}`,
  ]);
  return panel(
    "Store nodes",
    "",
    missing + stuck > 0 && warning(`${count(missing, "replica")} missing, ${count(stuck, "group")} unable to store.`),
    table(["Node", "State", "Address", "#Replicas", "#Leads", "#Disk"], rows),
  );
}

/** @param {Host[]} hosts */
function hostsPanel(hosts) {
  /** @param {Host} host */
  const concern = (host) =>
    host.state === "departed"
      ? -1
      : host.state === "silent"
        ? 3
        : isShort(host)
          ? 2
          : Number(host.dropped_records + host.refused > 0);
  const sorted = hosts.toSorted(
    (a, b) => concern(b) - concern(a) || a.name.localeCompare(b.name, "en", { numeric: true }),
  );
  const rows = sorted.map((host) => [
    h("a", { href: `/?${new URLSearchParams({ host: host.name })}` }, host.name),
    h(
      "span",
      {},
      badge(host.state),
      host.state === "silent" && h("small", {}, `for ${duration(host.report_age_ms * 1e6)}`),
    ),
    host.services.join(", "),
    h(
      "span",
      { class: isShort(host) && "bad" },
      !host.evicting && h("small", {}, "still filling "),
      `${number(host.history_ms / 1000)} s`,
    ),
    host.pins,
    bytes(host.pinned_bytes),
    host.dropped_records,
    host.refused,
    host.lost_pools,
  ]);
  return panel(
    "Hosts",
    "those in trouble first",
    firstRows(
      ["Host", "State", "Services", "#History", "#Pins", "#Pinned", "#Dropped", "#Refused", "#Pools lost"],
      rows,
      ROWS,
    ),
  );
}

/** @param {Threshold[]} thresholds */
function thresholdsPanel(thresholds) {
  const rows = thresholds
    .toSorted((a, b) => Number(hasNews(b)) - Number(hasNews(a)) || b.samples - a.samples)
    .map((threshold) => [operationLink(threshold), duration(threshold.slow_ns), threshold.samples, news(threshold)]);
  const empty = note("None yet. An operation gets one once the fleet has seen enough of its requests.");
  return panel(
    "Slow thresholds",
    "a request that takes longer is flagged; an operation is unnamed until a stored trace shows it",
    rows.length ? firstRows(["Operation", "#Slow above", "#Requests seen", "Lately"], rows, ROWS) : empty,
  );
}

/**
 * @param {string[]} headings
 * @param {(Child | number)[][]} rows
 * @param {number} limit
 */
function firstRows(headings, rows, limit) {
  return h(
    "div",
    {},
    table(headings, rows.slice(0, limit)),
    rows.length > limit && note(`and ${number(rows.length - limit)} more`),
  );
}
