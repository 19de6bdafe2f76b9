// Each view has its own address, and moving between them is the browser's own navigation.

import { pastedLink } from "./api.js";
import { fill, warning } from "./dom.js";
import { showFleet } from "./fleet.js";
import { watchHealth } from "./health.js";
import { showSearch } from "./search.js";
import { showTrace } from "./trace.js";

const main = /** @type {HTMLElement} */ (document.querySelector("main"));
const opener = /** @type {HTMLFormElement} */ (document.querySelector("#open"));

opener.addEventListener("submit", (event) => {
  event.preventDefault();
  location.href = pastedLink(String(new FormData(opener).get("id")));
});
for (const link of document.querySelectorAll("nav a")) {
  if (link.getAttribute("href") === location.pathname) link.setAttribute("aria-current", "page");
}

async function show() {
  const [, view, id] = location.pathname.split("/");
  const query = new URLSearchParams(location.search);
  if (view === "trace") await showTrace(main, decodeURIComponent(id), query);
  else if (view === "fleet") await showFleet(main, query);
  else await showSearch(main, query);
}

watchHealth(/** @type {HTMLElement} */ (document.querySelector("#health")));
show().catch((problem) => fill(main, [warning(problem)]));
