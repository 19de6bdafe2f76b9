"use strict";
// Loaded before the SDK. If the plug-in cannot run, the SDK exports as a stock one, and its host is `unverified`.

const { API_GLOBALS } = require("./globals.js");

/** @returns {string | undefined} */
function obstacle() {
  if (Reflect.get(globalThis, API_GLOBALS)?.trace) return "load it before the OpenTelemetry SDK";
  try {
    require("./native.js");
  } catch (error) {
    return `its native module cannot be loaded: ${error}`;
  }
}

const reason = obstacle();
if (reason) process.emitWarning(`backtrail-opentelemetry is off: ${reason}`);
else require("./plugin.js").start();
