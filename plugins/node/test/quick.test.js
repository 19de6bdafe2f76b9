"use strict";
// The quick hooks and spans must give what the stock ones give.
const assert = require("node:assert/strict");
const { test } = require("node:test");
const { runAlone } = require("./agent.js");

test("exporters and the application see the same with the quick hooks as with the stock ones", async () => {
  const runs = await Promise.all(["", 'require("../src/register.js");'].map((first) => runAlone(`${first} require("./exchanges.js");`)));
  const [stock, quick] = runs.map(({ stdout }) => JSON.parse(stdout));
  assert.ok(Object.keys(stock.cases).length > 100);
  // Version 0.223 of the stock hook ends the span of a handler that throws, and then warns as it does so again.
  const isWanted = (fact) => !fact.includes("operation on ended Span");
  for (const name in stock.cases) assert.deepEqual([name, ...quick.cases[name].sort()], [name, ...stock.cases[name].filter(isWanted).sort()]);
  const usual = ["options", "text", "URL", "https", "fetch"].flatMap((client) => [`${client} /a/b.json?x=1&y=`, `${client} /a:b/12:30?x=1`]);
  assert.deepEqual([stock, quick].map(({ stockHooks }) => usual.filter((name) => stockHooks.includes(name))), [usual, []]);
});

test("a hook of the application's and a metric reader still get every request", async () => {
  const program = `
    require("../src/register.js");
    const called = [];
    const instrumentations = [new (require("@opentelemetry/instrumentation-http").HttpInstrumentation)(), new (require("@opentelemetry/instrumentation-undici").UndiciInstrumentation)()];
    new (require("@opentelemetry/sdk-node").NodeSDK)({ autoDetectResources: false, instrumentations }).start();
    const server = require("node:http").createServer((_, response) => response.end()).listen(0, "127.0.0.1", async () => {
      const url = "http://127.0.0.1:" + server.address().port;
      const request = async (count) => {
        await (await fetch(url)).text();
        await require("node:events").once(require("node:http").get(url), "close");
        while (called.length < count && process.uptime() < 60) await new Promise(setImmediate);
      };
      await request(0);
      for (const each of instrumentations) each.setConfig({ requestHook: () => called.push("hook") });
      await request(4);
      for (const each of instrumentations) {
        each.setConfig({});
        each.setMeterProvider({ getMeter: () => ({ createHistogram: () => ({ record: () => called.push("metric") }) }) });
      }
      await request(8);
      process.stdout.write(called.join(), () => process.exit());
    });`;
  assert.equal((await runAlone(program)).stdout, "hook,hook,hook,hook,metric,metric,metric,metric");
});

test("a parent that is no span context throws nothing", async () => {
  const program = `
    require("../src/register.js");
    const { ROOT_CONTEXT, trace } = require("@opentelemetry/api");
    new (require("@opentelemetry/sdk-node").NodeSDK)({ autoDetectResources: false }).start();
    for (const name of ["stock", "quick"]) trace.getTracer("").startSpan(name, {}, trace.setSpanContext(ROOT_CONTEXT, "a header's text")).end();`;
  assert.deepEqual((await runAlone(program)).lines.flatMap((span) => span.name ?? []), ["stock", "quick"]);
});

test("a quick span is one of the SDK's, with its times, limits and events", async () => {
  const program = `
    require("../src/register.js");
    new (require("@opentelemetry/sdk-node").NodeSDK)({ autoDetectResources: false, spanLimits: { attributeCountLimit: 2 } }).start();
    const [stock, quick] = [1, 2].map(() => require("@opentelemetry/api").trace.getTracer("").startSpan("job", { attributes: { a: 1 } }));
    for (const span of [stock, quick]) span.setAttributes({ b: 2, c: 3 }).addEvent("sent").end();
    const ns = ([seconds, rest]) => BigInt(seconds) * 10n ** 9n + BigInt(rest);
    console.log(quick instanceof stock.constructor, quick.constructor !== stock.constructor, ns(quick.duration) > 0, ns(quick.startTime) + ns(quick.duration) === ns(quick.endTime));`;
  const { stdout, lines } = await runAlone(program);
  const [stock, quick] = lines.filter((span) => span.name).map((span) => [span.attributes.slice(0, -1), span.droppedAttributesCount, span.events[0].name]);
  assert.deepEqual([stdout, quick], ["true true true true\n", stock]);
});
