// One trace: why it was kept, what it lacks, where it went wrong, and its waterfall.

import { absencePanel } from "./absent.js";
import { Absent, Invalid, ask, traceLink } from "./api.js";
import { gapDetails, spanDetails } from "./details.js";
import { button, fill, h, note, settlingBadge, verdictBadge, warning } from "./dom.js";
import { bystandersLine, withoutBystanders } from "./doubt.js";
import { sameRevision, successor } from "./draft.js";
import { causeNode, findings, namedByCard } from "./findings.js";
import { clock, count, duration, number } from "./format.js";
import { lifetime } from "./lifetime.js";
import { keepFresh, persist } from "./live.js";
import { searchAround } from "./range.js";
import { NONE, Spans, Tree, criticalPath } from "./tree.js";
import { Waterfall } from "./waterfall.js";

/** @import { Absence, Outline } from "./api.js" */

const FIRST_PAGE = 10_000;
const PENDING_POLL_MS = 200;
const NEAR_REVISIONS = 5;
const LATER_PAGE = 250_000;
/** More would exhaust a tab's memory. */
const MOST_SPANS = 4_000_000;

/**
 * @param {HTMLElement} main
 * @param {string} id
 * @param {URLSearchParams} query
 */
export async function showTrace(main, id, query) {
  fill(main, [note("Loading…")]);
  for (;;) {
    const trace = await firstPage(main, id, query.get("revision") ?? "latest");
    document.title = `${title(trace)} · Backtrail`;
    const [top, progress, body] = [h("div"), h("div"), h("div", { class: "trace" })];
    /** @param {Outline} shown */
    const introduce = (shown) => fill(top, [heading(shown), bystandersLine(shown)]);
    introduce(trace);
    main.classList.add("fixed");
    fill(main, [top, progress, body]);
    await showSpans(trace, progress, body);
    if (!trace.settling) return;
    const next = await successor(trace, (problem) => fill(progress, [problem ? warning(problem) : null]));
    // Redrawing would undo the reader's folds and zoom.
    if (drawnParts(next) === drawnParts(trace)) return introduce(next);
  }
}

/** @param {Outline} trace */
function drawnParts(trace) {
  const { span_count, gaps, may_lack, cause, trigger_count } = withoutBystanders(trace);
  return JSON.stringify([span_count, gaps, may_lack, cause, trigger_count]);
}

/**
 * @param {Outline} trace with its first page of spans
 * @param {HTMLElement} progress
 * @param {HTMLElement} body
 */
async function showSpans(trace, progress, body) {
  const spans = new Spans(trace);
  const wanted = Math.min(trace.span_count, MOST_SPANS);
  const shown = () => `${number(spans.ids.length)} of ${count(trace.span_count, "span")}`;
  // The trace is worth showing though the search for its namers fails.
  const namedBy = namedByCard(trace).catch(() => null);
  const draw = () => {
    explore(body, withoutBystanders(trace), spans);
    namedBy.then((card) => card && body.querySelector(".findings")?.append(card));
  };
  draw();
  if (!trace.more_spans) return;
  try {
    let page = trace;
    for (; page.more_spans && spans.ids.length < MOST_SPANS; spans.add(page)) {
      fill(progress, [
        h("p", { class: "loading" }, h("progress", { value: spans.ids.length, max: wanted }), ` Loaded ${shown()}`),
      ]);
      const next = { ...sameRevision(trace), offset: String(spans.ids.length), limit: String(LATER_PAGE) };
      page = await persist(
        () => ask(`traces/${trace.trace_id}/outline`, next),
        (problem) => fill(progress, [...retrying(problem), note(`Loaded ${shown()}.`)]),
      );
    }
    fill(progress, [page.more_spans && warning(`Only ${shown()} are shown. The API has them all.`)]);
  } catch (problem) {
    fill(progress, [warning(problem), warning(`Only ${shown()} are shown.`)]);
  }
  draw();
}

/**
 * What to show while a failed request is tried again. A problem that no further try can mend is thrown.
 * @param {unknown} problem
 */
function retrying(problem) {
  if (problem instanceof Invalid || problem instanceof Absent) throw problem;
  return [warning(problem), note("Trying again…")];
}

/**
 * Waits, saying why, for as long as the trace is not stored or cannot be read.
 * @param {HTMLElement} main
 * @param {string} id
 * @param {string} revision
 * @returns {Promise<Outline>}
 */
function firstPage(main, id, revision) {
  const path = `traces/${encodeURIComponent(id)}/outline`;
  let [said, isPending] = ["", false];
  /** Redrawing the same thing would undo a click or a selection. @param {unknown} news @param {() => Node} draw */
  const say = (news, draw) => {
    if (said !== JSON.stringify(news)) fill(main, [draw()]);
    said = JSON.stringify(news);
  };
  /** A trigger makes the trace pending, so that a second refusal is news. @param {Absence} absence */
  const sayAbsent = (absence) => say(absence, () => absencePanel(id, absence, () => sayAbsent({ state: "pending" })));
  /** @param {unknown} problem */
  const explain = async (problem) => {
    isPending = problem instanceof Absent && problem.absence.state === "pending" && !problem.absence.awaited_hosts;
    if (problem instanceof Absent) return sayAbsent(problem.absence);
    const lines = retrying(problem);
    // Only a quorum knows which revision is the latest, but any replica serves those that it has.
    /** @type {Outline | null} */
    const first = revision === "latest" ? await ask(path, { revision: "1", limit: "0" }).catch(() => null) : null;
    const offer =
      first &&
      h(
        "p",
        {},
        revisionLink(first, knownRevisions(first), `Open revision ${knownRevisions(first)}`),
        ", which can still be read. A newer one may exist.",
      );
    const heading = h("h1", {}, first ? "The newest revision is not known" : "The trace cannot be read");
    say([String(problem), first && knownRevisions(first)], () =>
      h("section", { class: "panel absent" }, heading, h("code", {}, id), ...lines, offer),
    );
  };
  const query = { revision, draft: "true", limit: String(FIRST_PAGE) };
  return persist(
    () => ask(path, query),
    explain,
    () => (isPending ? PENDING_POLL_MS : 1000),
  );
}

/**
 * @param {Outline} trace
 * @param {number} revision
 * @param {string} label
 */
function revisionLink(trace, revision, label) {
  return h("a", { href: `${traceLink(trace.trace_id)}?revision=${revision}` }, label);
}

/**
 * The revisions to link to: the first, and those near the one that is shown.
 * @param {number} shown
 * @param {number} latest
 */
function otherRevisions(shown, latest) {
  const near = Array.from({ length: 2 * NEAR_REVISIONS + 1 }, (_, place) => shown - NEAR_REVISIONS + place);
  return [...new Set([1, ...near])].filter((other) => other >= 1 && other <= latest && other !== shown);
}

/** @param {Outline} trace */
function title(trace) {
  return `${trace.service} ${trace.operation}`.trim() || "Unknown request";
}

/** @param {Outline} trace */
function revisionLinks(trace) {
  const shown = trace.revision;
  if (shown === null) return h("span", {}, "not stored yet");
  const revisions = h("span", { class: "revisions" });
  let latest = 0;
  keepFresh(async () => {
    const now = latest ? await ask(`traces/${trace.trace_id}`, { limit: "0" }).catch(() => trace) : trace;
    if (knownRevisions(now) <= latest) return;
    latest = knownRevisions(now);
    fill(revisions, [
      `revision ${shown} of ${latest}`,
      trace.maybe_lost_revisions && " (the store may have lost later ones)",
      ...otherRevisions(shown, latest).map((other) => revisionLink(trace, other, String(other))),
      shown < latest && revisionLink(trace, latest, "open the newest, which has more"),
    ]);
  });
  return revisions;
}

/** @param {Outline} trace */
function heading(trace) {
  const json = `/api/v1/traces/${trace.trace_id}?${new URLSearchParams(sameRevision(trace))}`;
  const spanCount = `${trace.span_count_is_approximate ? "about " : ""}${count(trace.span_count, "span")}`;
  const facts = [`${clock(trace.start)} UTC`, spanCount, count(trace.host_count, "host")];
  const response = trace.response_ns ?? Infinity;
  if (response < trace.duration_ns / 2) facts.push(`answered after ${duration(response)}`);
  if (trace.as_of) facts.push(`as of ${clock(trace.as_of)}`);
  if (trace.watched_until) facts.push(`later work watched for until ${clock(trace.watched_until)}`);
  return h(
    "div",
    { class: "heading" },
    h(
      "h1",
      {},
      h("span", { class: "name", title: title(trace) }, title(trace)),
      trace.duration_ns > 0 && h("span", { class: "took" }, duration(trace.duration_ns)),
      settlingBadge(trace),
      verdictBadge(trace),
    ),
    h(
      "p",
      { class: "facts" },
      h("code", {}, trace.trace_id),
      ...facts.map((fact) => h("span", {}, fact)),
      revisionLinks(trace),
      h("a", { href: searchAround(trace, { kind: trace.kind }) }, "others like it"),
      !trace.settling && h("a", { href: `${traceLink(trace.trace_id)}?compare` }, "beside a usual one"),
      h("a", { href: json, download: `${trace.trace_id}.json` }, "JSON"),
      !trace.settling && lifetime(trace),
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
  const aside = h(
    "aside",
    { class: "panel details" },
    note(tree.order.length ? "Select a span." : "No span was collected."),
  );
  const entry = tree.entry(trace);
  let isChosen = false;
  const waterfall = new Waterfall(tree, criticalPath(tree, entry), async (node) => {
    const gap = tree.gap(node);
    if (isChosen) history.replaceState(null, "", `?${querySelecting(tree, node)}`);
    /** @param {import("./dom.js").Child[]} content */
    const show = (content) => waterfall.selected === node && fill(aside, content);
    const load = async () =>
      gap ? gapDetails(trace, gap) : waterfall.selected === node ? spanDetails(trace, tree, node) : [];
    show(await persist(load, (problem) => show(retrying(problem))).catch((problem) => [warning(problem)]));
  });
  const split = h(
    "div",
    { class: "split" },
    h("section", { class: "panel" }, toolbar(tree, waterfall), waterfall.element),
    aside,
  );
  const query = new URLSearchParams(location.search);
  const [linked, cause] = [linkedNode(tree, query), causeNode(trace, tree)];
  const isAbsent = linked === NONE && query.get("span") && spans.ids.length >= trace.span_count;
  fill(body, [
    isAbsent && warning(`This revision has no span ${query.get("span")}.`),
    findings(trace, tree, (node) => (waterfall.select(node), waterfall.focus())),
    split,
  ]);
  waterfall.select([linked, cause].find((node) => node !== NONE) ?? entry);
  waterfall.focus();
  isChosen = true;
}

/**
 * The page's query with a node selected. Of spans that share an ID, all but the first also need their row.
 * @param {Tree} tree
 * @param {number} node
 */
function querySelecting(tree, node) {
  const query = new URLSearchParams(location.search);
  for (const name of ["span", "row"]) query.delete(name);
  if (tree.gap(node)) return query;
  query.set("span", tree.spans.ids[node]);
  if (tree.byId.get(tree.spans.ids[node]) !== node) query.set("row", String(node));
  return query;
}

/**
 * @param {Tree} tree
 * @param {URLSearchParams} query
 */
function linkedNode(tree, query) {
  const [id, row] = [query.get("span")?.toLowerCase() ?? "", Number(query.get("row") ?? NONE)];
  return tree.spans.ids[row] === id ? row : (tree.byId.get(id) ?? NONE);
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

/** @param {{latest_revision: number | null, readable_revisions?: number}} trace */
function knownRevisions({ latest_revision: latest, readable_revisions: readable = 1 }) {
  return latest ?? readable;
}
