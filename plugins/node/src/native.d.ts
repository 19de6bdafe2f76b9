// The native module, from crates/nodejs. Wherever it takes `numbers` and `texts`, message.js writes them.

/** An OTLP request of one stamped span. Several of them, one after another, are a request too. */
export type Line = { request: Buffer; visit?: string; isFailure?: boolean };

/** A ring. `own` is the number of the process's own origin. */
export class Outlet {
  static shared(dataDir: string, own: number): Outlet;
  static relayed(own: number): Outlet;
  takeRelay(): Relay | null;
  /** Removes a shared outlet's file, whose folder has turned out not to be the agent's. */
  takeOver(): Relay;
  copyStamp(process: string): string;
  introduce(crumb: string, key: string): void;
  /** Throws if the ring was removed or damaged, and cannot be replaced. */
  maintain(): void;
  countLoss(): void;
  /** The token of the open visit in which an unrecorded span of this thread lies. */
  visitAround(traceId: string, spanId: string): string | null;
  /** Which of several `traceparent` lines, joined by commas, is the caller's. */
  signedParent(lines: string, tracestate: string): string | null;
}

export class Relay {
  constructor(ring: string);
  read(delayMs: number): Line[];
}

export function note(own: number, traceId: string, stamp: string): Buffer;
/** Makes the host `unverified` through the agent's folder. Repeat it once a second. */
export function reportUnfit(own: number, folder: string, reason: string): void;
export function newTraceId(): string;
/** So many IDs, end to end. */
export function newSpanIds(count: number): string;
export function markSpanId(id: string): string;
export function isStatusKey(key: string): boolean;
export function blamesServer(grpcCode: number): boolean;
export function hasFailed(hasLocalParent: boolean, numbers: Float64Array, texts: string): boolean;
export function grpcCode(numbers: Float64Array, texts: string): number | null;

/** Numbers a resource and a scope. */
export function addOrigin(numbers: Float64Array, texts: string): number;
/** Sets where new visits go. */
export function useOutlet(outlet: Outlet | undefined): void;
/** Returns null if the span is in its parent's visit, and otherwise its visit's token. That is empty if it has no visit, and so no slot. */
export function start(slot: number, numbers: Float64Array, texts: string): string | null;
export function isEntry(slot: number): boolean;
export function setRole(slot: number, role: "span" | "entry"): void;
/** Reports who was seen to end a request's response early. */
export function endEarly(slot: number, side: "server" | "client" | "unknown", hasBegun: boolean): void;
/** For a child whose work may have been cut short. */
export function fireAborted(slot: number): void;
/** Gives the slot of a request that began with no span to its server span. */
export function handTo(slot: number, spanId: string): void;
/** Records a call, and returns its `tracestate`. */
export function call(numbers: Float64Array, texts: string): string | null;
export function replied(slot: number, trail: string, isProxied: boolean): void;
/** Answers the call whose trail is in the `tracestate` of the request's own response. */
export function takeBack(slot: number, tracestate: string): void;
export function replyTrail(slot: number, address: string): string | null;
export function strayReply(slot: number): string | null;

// Each of these empties its slot.
export function end(slot: number, numbers: Float64Array, texts: string): void;
/** The visit counts the span and lacks it, which is a gap. */
export function leaveShort(slot: number): void;
/** The request's server span has begun another visit, so this one ends with none. */
export function withdraw(slot: number): void;
/** The visit stays open for good. */
export function abandon(slot: number): void;
