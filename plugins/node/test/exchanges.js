"use strict";
// Makes many kinds of request and span, and prints what an exporter and the application saw. quick.test.js runs it with and without the plug-in.
const { once } = require("node:events");
const { DiagLogLevel, ROOT_CONTEXT, context, diag, propagation, trace } = require("@opentelemetry/api");
const { getRPCMetadata, suppressTracing } = require("@opentelemetry/core");
const { HttpInstrumentation } = require("@opentelemetry/instrumentation-http");
const { UndiciInstrumentation } = require("@opentelemetry/instrumentation-undici");
const { NodeSDK } = require("@opentelemetry/sdk-node");

const seen = { cases: {}, stockHooks: [] };
let [name, open] = ["", 0];
const note = (fact) => (seen.cases[name] ??= []).push(JSON.stringify(fact));
const noteContext = (where) => () => note([where, trace.getActiveSpan()?.kind, propagation.getActiveBaggage()?.getAllEntries()]);
diag.setLogger({ warn: note, error: note }, DiagLogLevel.WARN);

function onEnd(span) {
  open--;
  const attributes = { ...span.attributes, "backtrail.visit": undefined, "network.peer.port": typeof span.attributes["network.peer.port"] };
  const events = span.events.map((event) => [event.name, event.attributes["exception.type"]]);
  const { name, kind, status, instrumentationScope: scope, droppedAttributesCount: dropped, parentSpanContext: parent } = span;
  note([name, kind, status, scope, dropped, parent && [parent.isRemote], span.spanContext().traceFlags, events, Object.entries(attributes).sort()]);
}

const instrumentations = [new HttpInstrumentation(), new UndiciInstrumentation()];
for (const [place, method] of ["_startHttpSpan", "getRequestMethod"].entries()) {
  const stock = instrumentations[place][method];
  instrumentations[place][method] = (...given) => (seen.stockHooks.push(name), stock.apply(instrumentations[place], given));
}
const spanProcessors = [{ onStart: () => open++, onEnd }];
new NodeSDK({ autoDetectResources: false, instrumentations, spanProcessors, spanLimits: { attributeCountLimit: 20, attributeValueLengthLimit: 99 } }).start();
const [http, https, tracer] = [require("node:http"), require("node:https"), trace.getTracer("own")];

function handle(request, response) {
  const step = request.url.split("/")[1];
  if (step === "route") getRPCMetadata(context.active()).route = "/route/:id";
  if (step === "reset") return request.socket.destroy();
  if (step === "throw") throw Object.assign(new RangeError("no parcel"), { response });
  if (step === "cut") return response.write("x", () => request.socket.end());
  response.on("finish", noteContext("finish")).writeHead(Number(step) || 200);
  request.on("end", noteContext("end of request")).on("end", () => response.end("ok")).resume();
}
process.on("uncaughtException", (error) => (error.response ? error.response.end() : (console.error(error), process.exit(1))));

async function run(own, work) {
  name = own;
  const baggage = propagation.setBaggage(ROOT_CONTEXT, propagation.createBaggage({ tenant: { value: "a" } }));
  const inSpan = (span) => (async () => work())().catch((error) => note(error.name)).then(() => span.end());
  await tracer.startActiveSpan("caller", {}, baggage, inSpan);
  while (open > 0) await new Promise(setImmediate);
}

function send(client, ...given) {
  const read = (response) => (noteContext("callback")(), response.on("end", noteContext("end of response")).on("error", noteContext("error")).resume());
  return once(client.request(...given, read).end(), "close");
}

const TARGETS = ["/", "/a/b.json?x=1&y=", "/route/7", "/a:b/12:30?x=1", "/302", "/404", "/503", "/999", "/reset", "/throw", "/cut", "/a/../b", "//a", "/a%20b?q=a%20b", "/?", "/?x", "/?a=1&sig=2", "/?X-Amz-Signature=1"];
const HEADERS = [
  ...["rates", "Rates.Example:8080", "[::1]:80", "a.1", "a:99999", "a:080", "a b"].map((host) => ({ host })),
  ...["10.0.0.1, 10.0.0.2", "10.0.0.1:5", "010.0.0.1", "::1"].map((clients) => ({ "x-forwarded-for": clients })),
  { "x-forwarded-host": "edge", "x-forwarded-proto": "https" },
  { forwarded: "for=10.0.0.1;host=edge" },
  { "user-agent": "scanner" },
  { "User-Agent": "" },
];
const ATTRIBUTES = [{ a: 1, b: "", c: false }, { a: undefined, b: null }, { "": 1 }, { a: [1, "b"], b: {} }, { a: "x".repeat(100) }, { ...Array(21).fill(1) }];

async function main() {
  const [tls, psk] = [{ ciphers: "PSK-AES128-GCM-SHA256", maxVersion: "TLSv1.2" }, Buffer.alloc(16, 1)];
  const servers = [http.createServer(handle), https.createServer({ ...tls, pskCallback: () => psk }, handle)];
  await Promise.all(servers.map((server) => once(server.listen(0, "127.0.0.1"), "listening")));
  const [port, securePort] = servers.map((server) => server.address().port);
  const [host, origin] = ["127.0.0.1", `http://127.0.0.1:${port}`];
  const secure = { ...tls, host, port: securePort, pskCallback: () => ({ psk, identity: "test" }), checkServerIdentity() {} };
  for (const path of TARGETS) {
    await run(`options ${path}`, () => send(http, { host, port, path }));
    await run(`text ${path}`, () => send(http, origin + path));
    await run(`URL ${path}`, () => send(http, new URL(origin + path), { method: "POST" }));
    await run(`https ${path}`, () => send(https, { ...secure, path }));
    await run(`fetch ${path}`, async () => (await fetch(origin + path)).text());
  }
  for (const headers of HEADERS) {
    await run(`http ${JSON.stringify(headers)}`, () => send(http, origin, { headers }));
    await run(`fetch ${JSON.stringify(headers)}`, async () => (await fetch(origin, { headers, method: "PUT" })).text());
  }
  const odd = [{ method: "get" }, { method: "PURGE" }, { auth: "a:b" }, { port: `${port}` }, { host: undefined, hostname: host }, { host: "other", hostname: host }];
  for (const [place, options] of [...odd, { protocol: "ftp:" }, { headers: { "a b": "" } }, { signal: AbortSignal.abort() }].entries()) {
    await run(`odd options ${place}`, () => send(http, { host, port, ...options }));
  }
  for (const url of [`HTTP://127.0.0.1:${port}`, `http://127.1:${port}/`, `http://a:b@127.0.0.1:${port}/`, `${origin}?a=1`, `${origin}/#a`, "http://127.0.0.1:99999/", "nonsense"]) {
    await run(`odd URL ${url}`, () => send(http, url));
  }
  await run("no listener", () => once(http.get(origin), "close"));
  await run("suppressed", () => context.with(suppressTracing(context.active()), () => send(http, origin)));
  for (const options of [...ATTRIBUTES.map((attributes) => ({ attributes })), { root: true }, { kind: 3 }]) {
    await run(`span ${JSON.stringify(options)}`, () => tracer.startSpan("own", options).setAttribute("more", 1).end());
  }
  process.stdout.write(JSON.stringify(seen).replaceAll(port, "PORT").replaceAll(securePort, "SECURE"), () => process.exit());
}

main();
