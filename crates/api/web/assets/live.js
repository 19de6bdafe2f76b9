// Keeping a view current, and saying so when it is not.

/**
 * Runs `refresh` now and then every few seconds, less often the longer it takes, so that open pages never add much
 * to a busy cluster's load. It waits while the tab is hidden or `isHeld`.
 * @param {() => Promise<void>} refresh
 * @param {() => boolean} isHeld
 */
export async function keepFresh(refresh, isHeld = () => false) {
  for (;;) {
    const start = performance.now();
    await refresh();
    await sleep(Math.min(3000 + 10 * (performance.now() - start), 30_000));
    while (document.hidden || isHeld()) await sleep(250);
  }
}

/**
 * Makes an `isHeld` that is true while a refresh would take something in `region` from under the reader, and then
 * says why in `status`.
 * @param {HTMLElement} region
 * @param {HTMLElement} status
 * @returns {() => boolean}
 */
export function whileInUse(region, status) {
  return () => {
    const selection = getSelection();
    const [, reason] =
      [
        [selection && !selection.isCollapsed && selection.containsNode(region, true), "text is selected"],
        [region.querySelector("table:hover, svg:hover"), "the pointer is on a table or chart"],
        [region.querySelector("input:focus"), "a field has the focus"],
        [region.querySelector("a:focus-visible, button:focus-visible"), "a link has the focus"],
      ].find(([applies]) => applies) ?? [];
    status.textContent = reason ? `Paused while ${reason}` : "";
    return Boolean(reason);
  };
}

/**
 * Tries `attempt` until it succeeds. `onProblem` ends the tries by throwing.
 * @template T
 * @param {() => Promise<T>} attempt
 * @param {(problem: unknown) => unknown} onProblem
 * @param {() => number} pauseMs the time until the next try
 * @returns {Promise<T>}
 */
export async function persist(attempt, onProblem, pauseMs = () => 1000) {
  for (; ; await sleep(pauseMs())) {
    try {
      return await attempt();
    } catch (problem) {
      await onProblem(problem);
    }
  }
}

/**
 * @param {number} ms
 * @returns {Promise<void>}
 */
export function sleep(ms) {
  return new Promise((resolve) => setTimeout(resolve, ms));
}
