// The present time. Ages count from the store's clock, which dates the traces; the browser's may be wrong.

let storeAheadMs = 0;

/** @returns {number} milliseconds since 1970 */
export function now() {
  return Date.now() + storeAheadMs;
}

/** @param {string} time the store's, from an answer that has just come */
export function setNow(time) {
  storeAheadMs = Date.parse(time) - Date.now();
}
