"use strict";
// Changing another package's CommonJS file as it loads.

const Module = require("node:module");

/**
 * Passes on the exports of each file with such a name, whether it has been loaded or is loaded later.
 * @param {RegExp} name
 * @param {(exports: NodeJS.Module["exports"]) => void} patch
 */
function onLoad(name, patch) {
  /** @type {(module: NodeJS.Module | undefined) => void} */
  const look = (module) => void (module && name.test(module.filename) && patch(module.exports));
  Object.values(require.cache ?? {}).forEach(look);
  const modules = /** @type {{load(this: NodeJS.Module, filename: string): void}} */ (/** @type {unknown} */ (Module.prototype));
  const stockLoad = modules.load;
  modules.load = function (filename) {
    stockLoad.call(this, filename);
    look(this);
  };
}

exports.onLoad = onLoad;
