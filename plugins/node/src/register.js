"use strict";
// Loaded before the SDK. If the plug-in cannot run, the SDK exports as a stock one, and its host is `unverified`.

const { API_GLOBALS } = require("./globals.js");

// A thread may load two copies of the plug-in, as by `--require` and in a bundle. Only the first runs.
const RUNNING = Symbol.for("backtrail-opentelemetry");

/** @returns {string | undefined} */
function obstacle() {
  if (Reflect.get(globalThis, API_GLOBALS)?.trace) return "load it before the OpenTelemetry SDK";
  try {
    require("./native.js");
  } catch (error) {
    return `its native module cannot be loaded: ${error}`;
  }
}

function register() {
  const reason = obstacle();
  if (reason) return process.emitWarning(`backtrail-opentelemetry is off: ${reason}`);
  Object.defineProperty(globalThis, RUNNING, { value: true });
  require("./plugin.js").start();
}

if (!(RUNNING in globalThis)) register();
