"use strict";
// Keeps the plug-in's errors out of the application. One in a diagnostics channel would end the process.

const { diag } = require("@opentelemetry/api");

/**
 * Wraps a hook that runs on a request. An error in it is counted as a loss, and the first is logged.
 * @template {unknown[]} Arguments
 * @template Result
 * @param {(...values: Arguments) => Result} hook
 * @param {() => void} countLoss
 * @returns {(...values: Arguments) => Result | undefined}
 */
function guarded(hook, countLoss) {
  let hasLogged = false;
  return (...values) => {
    try {
      return hook(...values);
    } catch (error) {
      countLoss();
      if (!hasLogged) diag.error("Backtrail has lost a record", error);
      hasLogged = true;
      return undefined;
    }
  };
}

exports.guarded = guarded;
