// Each view has its own address, and moving between them is the browser's own navigation.

import { askCluster } from "./api.js";
import { showComparison } from "./comparison.js";
import { fill, warning } from "./dom.js";
import { showFleet } from "./fleet.js";
import { watchHealth, watchSilence } from "./health.js";
import { persist } from "./live.js";
import { pastedLink } from "./pasted.js";
import { showSearch } from "./search.js";
import { showTrace } from "./trace.js";

const main = /** @type {HTMLElement} */ (document.querySelector("main"));
const opener = /** @type {HTMLFormElement} */ (document.querySelector("#open"));
const box = /** @type {HTMLInputElement} */ (opener.querySelector("input"));

box.addEventListener("input", () => box.setCustomValidity(""));
opener.addEventListener("submit", (event) => {
  event.preventDefault();
  try {
    location.href = pastedLink(box.value);
  } catch (problem) {
    box.setCustomValidity(/** @type {Error} */ (problem).message);
    box.reportValidity();
  }
});
for (const link of document.querySelectorAll("nav a")) {
  if (link.getAttribute("href") === location.pathname.replace(/(.)\/$/, "$1"))
    link.setAttribute("aria-current", "page");
}

async function show() {
  // No view may work out an age before the page has the store's time.
  await persist(askCluster, (problem) => fill(main, [warning(problem)]));
  const [, view, id] = location.pathname.split("/");
  const query = new URLSearchParams(location.search);
  const other = query.get("compare");
  if (view === "trace" && other !== null) await showComparison(main, decodeURIComponent(id), other);
  else if (view === "trace") await showTrace(main, decodeURIComponent(id), query);
  else if (view === "fleet") await showFleet(main, query);
  else await showSearch(main, query);
}

watchHealth(/** @type {HTMLElement} */ (document.querySelector("#health")));
watchSilence(/** @type {HTMLElement} */ (document.querySelector("#silence")));
show().catch((problem) => fill(main, [warning(problem)]));
