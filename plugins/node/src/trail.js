"use strict";
// The text of trails, as docs/trail-format.md specifies. Crumbs are spliced, never decoded.

const { createHash, timingSafeEqual } = require("node:crypto");

const TRACESTATE_KEY = "bt";
const REPLY_HEADER = "backtrail-trail";
// A response with one of these came through a proxy.
const PROXY_HEADERS = ["via", "x-envoy-upstream-service-time"];
const UNKNOWN_CRUMB = "A".repeat(12);

// The start of every span ID, which shows a parent to be inside the fleet when its trail has been stripped.
const SPAN_ID_MARK = "b7ac";
// Digits 9 to 16 of a trace ID, which show that the request began inside the fleet when its parent ID has been replaced.
const TRACE_ID_MARK = "b7acb7ac";

const MAX_OTHER_CRUMBS = 7;
// A call has one fewer than a reply, which leaves room for the signature.
const MAX_PASSED_CRUMBS = 6;
const HOST_LEN = 8;
const MAX_MEMBERS = 32;
const MAX_TRACESTATE_LEN = 512;
const LONG_MEMBER = 128;
const DOWN = /^(1[0-9a-f]{17,24}\.((?:[\w-]{12}){1,8}))([\w-]*)$/;
const BACK = /^(1((?:[\w-]{12}){1,8}))([\w-]*)(?:\.(.*))?$/;
const ECHO_LEN = 8;
const SIGNATURE_LEN = 8;
// Each costs a hash.
const MAX_PARENT_LINES = 4;
const PARENT = /^[0-9a-f]{2}-([0-9a-f]{32})-/;
const MEMBER = /^[a-z0-9][a-z0-9_*/@-]{0,255}=[ -<>-~]{1,256}$/;
const LOOPBACK = /^(localhost|127\.[\d.]+|\[::1\]|\[::ffff:127\.[\d.]+\]):/i;

/** @typedef {{text: string, crumbs: string[], echo: string, address: string}} Back A response's valid trail. */
/** @typedef {{text: string, passed: string, signature: string}} Down */

/**
 * A request's valid trail, and what the visit's own calls carry after its crumb: the entry, the caller, then the
 * earlier hosts.
 * @param {string} value
 * @returns {Down | undefined}
 */
function parseDown(value) {
  const [, text, crumbs, signature] = DOWN.exec(value) ?? [];
  if (!text) return undefined;
  return { text, passed: crumbs.slice(12, 24) + crumbs.slice(0, 12) + crumbs.slice(24, 12 * MAX_PASSED_CRUMBS), signature };
}

/**
 * What follows the crumbs of the fleet's own calls in this trace. Without the fleet's key it is empty.
 * @param {string} key
 * @param {string} traceId
 * @returns {string}
 */
function signature(key, traceId) {
  return key && createHash("sha256").update(key + traceId, "hex").digest().toString("base64url", 0, 6);
}

/**
 * @param {Down} down
 * @param {string} key
 * @param {string} traceId
 * @returns {boolean}
 */
function isSigned(down, key, traceId) {
  const [given, right] = [Buffer.from(down.signature), Buffer.from(signature(key, traceId))];
  return given.length > 0 && given.length === right.length && timingSafeEqual(given, right);
}

/**
 * Whether it has the wrong signature, and so names the calls and hosts of some other trace, or of none.
 * @param {Down} down
 * @param {string} key
 * @param {string} traceId
 * @returns {boolean}
 */
function isForeign(down, key, traceId) {
  return key !== "" && down.signature.length === SIGNATURE_LEN && !isSigned(down, key, traceId);
}

/**
 * The trail of a whole header, whatever its other members are.
 * @param {string} tracestate
 * @returns {Down | undefined}
 */
function findDown(tracestate) {
  const start = `${TRACESTATE_KEY}=`;
  const member = tracestate.split(",").map((member) => member.trim()).find((member) => member.startsWith(start));
  return parseDown(member?.slice(start.length) ?? "");
}

/**
 * Which of several `traceparent` lines is the caller's, by its trail's signature.
 * @param {string[]} lines
 * @param {Down} down
 * @param {string} key
 * @returns {string | undefined}
 */
function signedParent(lines, down, key) {
  const trimmed = lines.slice(0, MAX_PARENT_LINES).map((line) => line.trim());
  return trimmed.find((line) => PARENT.test(line) && isSigned(down, key, line.slice(3, 35)));
}

/**
 * For a request whose trail is not signed for this trace. If one of our SDKs wrote it, a hop may have cut the trace.
 * @param {string} tracestate
 * @param {string} traceId
 * @returns {string | undefined}
 */
function strayReply(tracestate, traceId) {
  const down = findDown(tracestate);
  return down?.text.startsWith(SPAN_ID_MARK, 1) ? reply(UNKNOWN_CRUMB, [], traceId, echo(down.text)) : undefined;
}

/**
 * A cache gives the trail of some earlier call, and a stray reply from the caller's own trace says nothing.
 * @param {Back} back
 * @param {string} spanId
 * @param {string} traceId
 * @returns {boolean}
 */
function answers(back, spanId, traceId) {
  return spanId.endsWith(back.echo) && !(back.crumbs[0] === UNKNOWN_CRUMB && back.address === traceId);
}

/**
 * What a reply repeats of its request's trail: the end of the calling span's ID.
 * @param {string} down
 * @returns {string}
 */
function echo(down) {
  return down.slice(17 - ECHO_LEN, 17);
}

/**
 * Our member, then as many of the other vendors' members of `inbound` as W3C Trace Context allows.
 * @param {string} spanId
 * @param {number} number
 * @param {string} own
 * @param {string} rest The crumbs that are passed on, and the signature.
 * @param {string} inbound
 * @returns {string}
 */
function tracestate(spanId, number, own, rest, inbound) {
  const members = [`${TRACESTATE_KEY}=1${spanId}${number.toString(16)}.${own}${rest}`];
  for (const untrimmed of inbound.split(",")) {
    const member = untrimmed.trim();
    const key = member.slice(0, member.indexOf("=") + 1);
    if (members.length < MAX_MEMBERS && !members.some((kept) => kept.startsWith(key)) && MEMBER.test(member)) {
      members.push(member);
    }
  }
  while (members.join(",").length > MAX_TRACESTATE_LEN) {
    // With no long member the place is -1, which is the last.
    members.splice(members.findLastIndex((member) => member.length > LONG_MEMBER), 1);
  }
  return members.join(",");
}

/**
 * @param {string} header
 * @returns {Back | undefined}
 */
function parseBack(header) {
  const [, text, crumbs, rest, address = ""] = BACK.exec(header) ?? [];
  return text ? { text, crumbs: crumbs.match(/.{12}/g) ?? [], echo: rest.length === ECHO_LEN ? rest : "", address } : undefined;
}

/**
 * Adds the hosts that `served` does not name yet, while there is room.
 * @param {string[]} served
 * @param {Back} back
 * @param {string} own
 */
function addServed(served, back, own) {
  for (const crumb of back.crumbs) {
    if (crumb !== own && crumb !== UNKNOWN_CRUMB && !served.includes(crumb) && served.length < MAX_OTHER_CRUMBS) {
      served.push(crumb);
    }
  }
}

/**
 * @param {string} own
 * @param {string[]} served
 * @param {string} address Where this server listens. It is left out if it is empty, long or not printable.
 * @param {string} echo
 * @returns {string}
 */
function reply(own, served, address, echo = "") {
  return `1${own}${served.join("")}${echo}${/^[!-~]{1,128}$/.test(address) ? `.${address}` : ""}`;
}

/**
 * Whether the replier listens on the address that was dialled. On two hosts, a loopback address is two sockets.
 * @param {Back} back
 * @param {string} dialled
 * @param {string} own
 * @returns {boolean}
 */
function provesDirect(back, dialled, own) {
  if (!back.address || back.address.toLowerCase() !== dialled.toLowerCase()) return false;
  return !LOOPBACK.test(dialled) || (own !== UNKNOWN_CRUMB && back.crumbs[0].startsWith(own.slice(0, HOST_LEN)));
}

module.exports = {
  PROXY_HEADERS,
  REPLY_HEADER,
  TRACESTATE_KEY,
  UNKNOWN_CRUMB,
  SPAN_ID_MARK,
  TRACE_ID_MARK,
  addServed,
  answers,
  echo,
  findDown,
  isForeign,
  isSigned,
  parseBack,
  parseDown,
  provesDirect,
  reply,
  signature,
  signedParent,
  strayReply,
  tracestate,
};
