// One trace: why it was kept, what it lacks, where it went wrong, and its waterfall.

import { absencePanel } from "./absent.js";
import { Absent, ask, traceLink } from "./api.js";
import { gapDetails, spanDetails } from "./details.js";
import { badge, button, fill, h, keepFresh, note, sleep, verdictBadge, warning } from "./dom.js";
import { clock, count, duration, number } from "./format.js";
import { NONE, Spans, Tree, criticalPath, firstFailure } from "./tree.js";
import { Waterfall } from "./waterfall.js";

/** @import { Outline } from "./api.js" */
/** @import { Child } from "./dom.js" */
/** @import { CriticalPath } from "./tree.js" */

const FIRST_PAGE = 10_000;
const LATER_PAGE = 250_000;
/** More would exhaust a tab's memory. */
const MOST_SPANS = 4_000_000;
const GAPS_NAMED = 4;

/**
 * @param {HTMLElement} main
 * @param {string} id
 * @param {URLSearchParams} query
 */
export async function showTrace(main, id, query) {
  const trace = await firstPage(main, id, query.get("revision") ?? "latest");
  document.title = `${trace.service} ${trace.operation} · Backtrail`;
  const [progress, body] = [h("div"), h("div", { class: "trace" })];
  main.classList.add("fixed");
  fill(main, [heading(trace), progress, body]);

  const spans = new Spans(trace);
  const wanted = Math.min(trace.span_count, MOST_SPANS);
  const shown = () => `${number(spans.ids.length)} of ${count(trace.span_count, "span")}`;
  explore(body, trace, spans);
  if (!trace.more_spans) return;
  try {
    for (let page = trace; page.more_spans && spans.ids.length < wanted; spans.add(page)) {
      fill(progress, [
        h("p", { class: "loading" }, h("progress", { value: spans.ids.length, max: wanted }), ` Loaded ${shown()}`),
      ]);
      const next = { revision: String(trace.revision), offset: String(spans.ids.length), limit: String(LATER_PAGE) };
      page = await ask(`traces/${trace.trace_id}/outline`, next);
    }
    fill(progress, [wanted < trace.span_count && warning(`Only ${shown()} are shown. The API has them all.`)]);
  } catch (problem) {
    fill(progress, [warning(problem), warning(`Only ${shown()} are shown.`)]);
  }
  explore(body, trace, spans);
}

/**
 * Waits, saying why, for as long as the trace is not stored.
 * @param {HTMLElement} main
 * @param {string} id
 * @param {string} revision
 * @returns {Promise<Outline>}
 */
async function firstPage(main, id, revision) {
  for (let said = ""; ; await sleep(1000)) {
    try {
      return await ask(`traces/${encodeURIComponent(id)}/outline`, { revision, limit: String(FIRST_PAGE) });
    } catch (problem) {
      if (!(problem instanceof Absent)) throw problem;
      if (said !== JSON.stringify(problem.absence)) fill(main, [absencePanel(id, problem.absence)]);
      said = JSON.stringify(problem.absence);
    }
  }
}

/** @param {Outline} trace */
function heading(trace) {
  const revisions = h("span", { class: "revisions" });
  let latest = 0;
  keepFresh(async () => {
    const now = latest ? await ask(`traces/${trace.trace_id}`, { limit: "0" }).catch(() => trace) : trace;
    if (now.latest_revision <= latest) return;
    latest = now.latest_revision;
    /** @param {number} revision @param {string} label */
    const link = (revision, label) => h("a", { href: `${traceLink(trace.trace_id)}?revision=${revision}` }, label);
    fill(revisions, [
      `revision ${trace.revision} of ${latest}`,
      trace.revision > 1 && link(trace.revision - 1, "earlier"),
      trace.revision < latest && link(latest, "open the newest, which has more"),
    ]);
  });
  const facts = [`${clock(trace.start)} UTC`, count(trace.span_count, "span"), count(trace.host_count, "host")];
  return h(
    "div",
    { class: "heading" },
    h(
      "h1",
      {},
      `${trace.service} ${trace.operation}`,
      h("span", { class: "took" }, duration(trace.duration_ns)),
      verdictBadge(trace.verdict),
    ),
    h(
      "p",
      { class: "facts" },
      h("code", {}, trace.trace_id),
      ...facts.map((fact) => h("span", {}, fact)),
      revisions,
      h("a", { href: `/?kind=${trace.kind}` }, "others like it"),
      h(
        "a",
        { href: `/api/v1/traces/${trace.trace_id}?revision=${trace.revision}`, download: `${trace.trace_id}.json` },
        "JSON",
      ),
    ),
  );
}

/**
 * @param {HTMLElement} body
 * @param {Outline} trace
 * @param {Spans} spans
 */
function explore(body, trace, spans) {
  const tree = new Tree(spans, trace.gaps);
  const [path, failure] = [criticalPath(tree), firstFailure(tree)];
  const aside = h("aside", { class: "panel details" }, note("Select a span."));
  let isChosen = false;
  const waterfall = new Waterfall(tree, path, async (node) => {
    const gap = tree.gap(node);
    if (isChosen && !gap) {
      const query = new URLSearchParams(location.search);
      query.set("span", spans.ids[node]);
      history.replaceState(null, "", `?${query}`);
    }
    const content = gap ? gapDetails(gap) : await spanDetails(trace, tree, node).catch((problem) => [warning(problem)]);
    if (waterfall.selected === node) fill(aside, content);
  });
  const split = h(
    "div",
    { class: "split" },
    h("section", { class: "panel" }, toolbar(tree, waterfall), waterfall.element),
    aside,
  );
  fill(body, [findings(trace, tree, path, failure, waterfall), split]);
  const linked = tree.byId.get(new URLSearchParams(location.search).get("span") ?? "");
  waterfall.select(linked ?? (failure === NONE || trace.class === "slow" ? path.longest : failure));
  waterfall.focus();
  isChosen = true;
}

/**
 * @param {Outline} trace
 * @param {Tree} tree
 * @param {CriticalPath} path
 * @param {number} failure
 * @param {Waterfall} waterfall
 */
function findings(trace, tree, path, failure, waterfall) {
  const { names, sources, durations } = tree.spans;
  /** @param {string} label @param {number} node */
  const jump = (label, node) => button(label, () => (waterfall.select(node), waterfall.focus()), { class: "link" });
  /** @param {number} node */
  const where = (node) => [jump(`${sources[node].service} ${names[node]}`, node), ` on ${sources[node].host}`];
  /** @param {string} kind @param {string} title @param {Child[]} children */
  const card = (kind, title, ...children) =>
    h("div", { class: "panel", "data-kind": kind }, h("h3", {}, title), h("div", {}, ...children));

  const [first, ...others] = trace.triggers;
  const gaps = trace.gaps.map((gap, place) => ({ gap, node: tree.spanCount + place }));
  gaps.sort((a, b) => Number(a.gap.reason === "unverified") - Number(b.gap.reason === "unverified"));
  const named = gaps
    .slice(0, GAPS_NAMED)
    .map(({ gap, node }) => jump(`${gap.host ?? "unknown host"}: ${gap.reason}`, node));
  const unnamed = gaps.length > GAPS_NAMED && `and ${number(gaps.length - GAPS_NAMED)} more`;
  const share = Math.round((100 * path.longestNs) / durations[tree.order[0]]);
  const allTriggers = trace.triggers.map(
    (trigger) => `${clock(trigger.time)} ${trigger.class} on ${trigger.host} ${trigger.rule}`,
  );
  return h(
    "div",
    { class: "findings" },
    first &&
      card(
        "plain",
        "Kept because",
        badge(first.class),
        ` ${first.error} on ${first.host}`,
        first.rule && h("small", {}, `rule ${first.rule}`),
        others.length > 0 &&
          h("small", { title: allTriggers.join("\n") }, `and ${count(others.length, "more trigger")}`),
      ),
    failure !== NONE && card("error", "Deepest failure", ...where(failure)),
    path.longest !== NONE &&
      card("plain", "Longest wait", ...where(path.longest), h("small", {}, `${duration(path.longestNs)}, ${share}%`)),
    gaps.length > 0 &&
      card(
        "gap",
        trace.verdict === "partial" ? "Missing" : "Not proven complete",
        h("span", { class: "list" }, ...named, unnamed),
      ),
  );
}

/**
 * @param {Tree} tree
 * @param {Waterfall} waterfall
 */
function toolbar(tree, waterfall) {
  const { names, sources, failed, ids } = tree.spans;
  const find = h("input", { type: "search", placeholder: "Find a span, service or host", "aria-label": "Find a span" });
  const matches = h("small", { role: "status" });
  find.addEventListener("keydown", (event) => {
    if (event.key !== "Enter") return;
    const text = find.value.trim().toLowerCase();
    /** @param {number} node */
    const isMatch = (node) =>
      node < tree.spanCount &&
      (ids[node] === text ||
        [names[node], sources[node].service, sources[node].host].some((field) => field.toLowerCase().includes(text)));
    matches.textContent = `${number(tree.order.filter(isMatch).length)} found`;
    waterfall.seek(isMatch, event.shiftKey ? -1 : 1);
  });
  const critical = h("input", { type: "checkbox" });
  critical.addEventListener("change", () => waterfall.showOnlyCritical(critical.checked));

  const failures = failed.reduce((sum, one) => sum + one, 0);
  let [isZoomed, isFolded] = [false, false];
  const zoom = () => {
    isZoomed = !isZoomed;
    waterfall.zoom(isZoomed ? waterfall.selected : NONE);
  };
  /** @type {[string, string, () => void, boolean][]} */
  const commands = [
    ["e", `Next failure (${number(failures)})`, () => waterfall.seek((node) => failed[node]), failures > 0],
    [
      "g",
      `Next gap (${number(tree.gaps.length)})`,
      () => waterfall.seek((node) => tree.gap(node)),
      tree.gaps.length > 0,
    ],
    ["z", "Zoom in or out", () => zoom(), true],
    ["f", "Fold or unfold", () => waterfall.foldAll((isFolded = !isFolded)), true],
  ];
  waterfall.element.addEventListener("dblclick", () => (isZoomed = true));
  waterfall.element.addEventListener("keydown", (event) => {
    if (event.altKey || event.ctrlKey || event.metaKey) return;
    commands.find(([key]) => key === event.key)?.[2]();
    if (event.key !== "/") return;
    event.preventDefault();
    find.focus();
  });
  const buttons = commands.map(
    ([key, label, run, isUseful]) =>
      isUseful && button(label, () => (run(), waterfall.focus()), { title: `Key: ${key}` }),
  );
  return h(
    "div",
    { class: "toolbar" },
    find,
    matches,
    ...buttons,
    h("label", {}, critical, h("span", { class: "key" }), "Critical path only"),
  );
}
