"use strict";
// Work that the stock instrumentation does not follow, and spans that do not stand for their whole request.
const assert = require("node:assert/strict");
const { describe, test } = require("node:test");
const { runAlone, stampOf } = require("./agent.js");
const { knownIssue } = require("./known-issue.js");

const SDK = `
  require("../src/register.js");
  new (require("@opentelemetry/sdk-trace-node").NodeTracerProvider)().register();
  const { ROOT_CONTEXT, context, propagation, trace } = require("@opentelemetry/api");
  const tracer = trace.getTracer("test");
  const serving = (name, work) => tracer.startActiveSpan(name, { kind: 1 }, work);
  const listening = (handler) => new Promise((resolve) => {
    const server = require("node:http").createServer(handler).unref().listen(0, "127.0.0.1", () => resolve("http://127.0.0.1:" + server.address().port));
  });
  const { once } = require("node:events");`;
const run = (program) => runAlone(`${SDK} (async () => { ${program} })();`);
/** Each span's name, role and status. */
const spansIn = ({ lines }) => lines.filter((span) => span.name).map((span) => `${span.name} ${stampOf(span).split(" ")[2]} ${span.status.code}`);
const count = ({ lines }, record) => lines.filter((span) => stampOf(span).includes(`\n${record} `)).length;

describe("a request whose first span ends before its response", { concurrency: 2 }, () => {
  const page = 'serving("page", (page) => setImmediate(() => (response.writeHead(500).end(), page.end())))';
  for (const [name, rest, expected] of [
    ["is judged by a server span that outlasts it", `${page}; first.end();`, ["first span 0", "page entry 2"]],
    ["is judged by a server span that follows it", `first.end(); ${page};`, ["first span 0", "page entry 2"]],
    ["fails with that response", "first.end(); setImmediate(() => response.writeHead(500).end());", ["first entry 2"]],
    ["succeeds with that response", "first.end(); setImmediate(() => response.end());", ["first entry 0"]],
  ]) {
    test(name, async () => {
      const found = await run(`await (await fetch(await listening((_, response) => serving("first", (first) => { ${rest} })))).text();`);
      assert.deepEqual([spansIn(found), count(found, "begin"), count(found, "end")], [expected, 1, 1]);
    });
  }
});

test("a span that starts after another request has arrived is judged by its own response", async () => {
  const found = await run(`
    let [arrived, release] = [0];
    const both = new Promise((resolve) => (release = resolve));
    const url = await listening(async (request, response) => {
      const status = ++arrived === 1 ? 200 : (release(), 500);
      await both;
      serving(String(status), (span) => (response.writeHead(status).end(), span.end()));
    });
    await Promise.all([fetch(url), fetch(url)]);`);
  assert.deepEqual(spansIn(found).sort(), ["200 entry 0", "500 entry 2"]);
});

test("a response whose head is only stored is not marked as a stream", async () => {
  const found = await run(`
    const url = await listening((request, response) => serving(request.url, (span) => {
      response.writeHead(200).on("close", () => span.end());
      if (request.url === "/stream") response.flushHeaders();
      else context.with(ROOT_CONTEXT, () => require("node:http").get(url + "/stream", () => {}));
    }));
    require("node:http").get(url + "/hang");
    const ring = require("./agent.js").ringsIn(process.env.BACKTRAIL_DATA_DIR + "/rings")[0];
    setInterval(() => (fs.readFileSync(ring).includes("http send") || process.uptime() > 60) && process.exit(), 100);`);
  assert.deepEqual(spansIn(found), ["http send span 0"]);
});

test("work under the spans of a private provider stays in its request's visit", async () => {
  const found = await run(`
    const library = new (require("@opentelemetry/sdk-trace-base").BasicTracerProvider)().getTracer("library");
    const fail = () => tracer.startSpan("call", { kind: 2 }).setStatus({ code: 2 }).end();
    serving("request", (request) => {
      library.startActiveSpan("outer", () => library.startActiveSpan("inner", () => (fail(), propagation.inject(context.active(), {}))));
      request.end();
    });
    library.startActiveSpan("root", fail);`);
  assert.deepEqual([spansIn(found), count(found, "begin"), count(found, "call")], [["call span 2", "request entry 0", "call top 2"], 2, 1]);
});

describe("calls", { concurrency: 2 }, () => {
  const h2 = (headers) => `require("node:http2").connect(url).on("error", () => {}).request(${headers}).on("error", () => {}).session.destroy()`;
  const get = 'once(require("node:http").get(url, (response) => response.resume()), "close")';
  for (const [name, setUp, call, calls] of [
    ["one through an unpatched `http` is counted", "", get, 1],
    ["one through an uninstrumented `fetch` is counted", "", "fetch(url)", 1],
    ["one through `http2` is counted", "", h2("{}"), 1],
    ["one through `http2` that has a parent is not counted again", "", h2('{ Traceparent: "x" }'), 0],
    ["one through uninstrumented gRPC is counted", "", h2('{ "content-type": "application/grpc", "user-agent": "grpc-node-js/1" }'), 1],
    ["one that gRPC's instrumentation has left alone is not", 'new (require("@opentelemetry/instrumentation-grpc").GrpcInstrumentation)(); require("@grpc/grpc-js");', h2('{ "user-agent": "grpc-node-js/1" }'), 0],
    ["one that the instrumentation is told to ignore is not", 'new (require("@opentelemetry/instrumentation-http").HttpInstrumentation)({ ignoreOutgoingRequestHook: () => true });', get, 0],
    ["the context for a Next.js page's tags is none", "", 'trace.getTracer("next.js").startActiveSpan("render", (span) => (propagation.inject(context.active(), [], { set() {} }), span.end()))', 0],
  ]) {
    test(name, async () => {
      const program = `${setUp} const url = await listening((_, response) => response.end());
        await serving("request", async (request) => (await ${call}, request.end()));`;
      assert.equal(count(await run(program), "call"), calls);
    });
  }
});

describe("a process whose request gives a job", { concurrency: 2 }, () => {
  const worker = (start, work) => {
    const program = `${start} const { parentPort } = require("node:worker_threads"); parentPort.once("message", (headers) => (${work}, parentPort.postMessage(""))).postMessage("ready");`;
    return `const worker = new (require("node:worker_threads").Worker)(${JSON.stringify(program)}, { eval: true }), send = (job) => worker.postMessage(job);
      await once(worker, "message");`;
  };
  const child = `const worker = require("node:child_process").spawn(process.execPath, ["-e", "process.once('message', () => process.send(''))"], { stdio: [0, 1, 2, "ipc"] });
    const send = (job) => worker.send(job);`;
  for (const [name, setUp, vouches] of [
    ["to a thread that begins a trace for it stops vouching", worker(SDK, 'tracer.startSpan("job").end()'), false],
    ["to a thread without the plug-in stops vouching", worker("", "0"), false],
    ["to a child stops vouching", child, false],
    ["to a thread that only computes still vouches", worker(SDK, "0"), true],
    ["to a thread, with its context, still vouches", worker(SDK, 'tracer.startSpan("job", {}, propagation.extract(ROOT_CONTEXT, headers)).end()'), true],
  ]) {
    test(name, async () => {
      const { posted } = await run(`${setUp}
        await serving("request", async (request, headers = {}) => {
          propagation.inject(context.active(), headers);
          send(headers);
          await once(worker, "message");
          request.end();
        });`);
      assert.equal(posted.length === 0, vouches);
    });
  }
});

test("the pooled and redirected calls of a bundled undici stay in their own requests' traces", async () => {
  // Its modules run as a bundler's do, unseen by Node's loader.
  const { stdout } = await run(`
    const bundled = new Map();
    const load = (path) => {
      if (!bundled.has(path)) {
        const [module, own] = [{ exports: {} }, require("node:module").createRequire(path)];
        bundled.set(path, module);
        new Function("module", "exports", "require", fs.readFileSync(path, "utf8"))(module, module.exports, (name) => name.startsWith(".") ? load(own.resolve(name)) : own(name));
      }
      return bundled.get(path).exports;
    };
    new (require("@opentelemetry/instrumentation-undici").UndiciInstrumentation)();
    const { Agent, interceptors } = load(require.resolve("undici"));
    const origin = await listening(({ url, headers }, response) => {
      console.log(headers.traceparent.includes(url.slice(1, 33)));
      response.writeHead(url.endsWith("/next") ? 200 : 302, { location: url + "/next" }).end();
    });
    const dispatcher = new Agent({ connections: 1 }).compose(interceptors.redirect({ maxRedirections: 1 }));
    const ask = async (span) => (await (await dispatcher.request({ origin, method: "GET", path: "/" + span.spanContext().traceId })).body.text(), span.end());
    await Promise.all([1, 2, 3].map(() => serving("request", ask)));`);
  assert.equal(stdout, "true\n".repeat(6));
});

test("a server span that outlasts a finished response is not judged", async () => {
  const found = await run(`await fetch(await listening((_, response) => serving("request", (request) => {
    const part = tracer.startSpan("part", { kind: 1 });
    response.end();
    request.end();
    part.setStatus({ code: 2 }).end();
  })));`);
  assert.deepEqual(spansIn(found), ["request entry 0", "part span 2"]);
});

describe("a process whose request runs a command", { concurrency: 3 }, () => {
  for (const [name, call, vouches] of [
    ["stops vouching if a shell runs Node", 'exec(process.execPath + " --version")', false],
    ["stops vouching if it waits for Node", 'execFileSync(process.execPath, ["--version"])', false],
    ["still vouches if that is another program", 'execSync("true")', true],
  ]) {
    test(name, async () => {
      const { posted } = await run(`serving("request", (request) => (require("node:child_process").${call}, request.end()));`);
      assert.equal(posted.length === 0, vouches);
    });
  }
});

describe("a message that amqplib's handler goes on with after its span", { concurrency: 2 }, () => {
  const later = "new Promise(setImmediate)";
  for (const [name, handler, expected, stdout] of [
    ["succeeds with it", `async () => (await ${later}, tracer.startSpan("work").end())`, ["work span 0", "process entry 0"], "0"],
    ["fails with it", `async () => (await ${later}, missing)`, ["process entry 2"], "1"],
    ["fails if it ends the process", `() => ${later}.then(() => missing)`, ["process entry 0", "process entry 2"], "1"],
    ["may handle its own error", `(_, work = ${later}.then(() => missing)) => (work.catch(() => {}), work)`, ["process entry 0"], "0"],
  ]) {
    test(name, async () => {
      const found = await run(`
        const path = process.env.BACKTRAIL_DATA_DIR + "/amqplib/lib";
        fs.mkdirSync(path, { recursive: true });
        fs.writeFileSync(path + "/channel_model.js", "exports.Channel = class { consume(_, onMessage) { onMessage({}); } }");
        const { Channel } = require(path + "/channel_model.js"), stock = Channel.prototype.consume;
        const traced = (handler) => (message) => tracer.startActiveSpan("process", { kind: 4 }, (span) => (handler(message), span.end()));
        Channel.prototype.consume = (queue, handler, options) => stock(queue, traced(handler), options);
        process.on("exit", (code) => (fs.writeSync(1, String(code)), (process.exitCode = 0)));
        await ${later};
        new Channel().consume("labels", ${handler}, { noAck: true });`);
      assert.deepEqual([spansIn(found), found.stdout], [expected, stdout]);
    });
  }
});

test("late work under a spread copy of a span's context names its visit, and is still judged", async () => {
  const found = await run(`
    const copy = serving("request", (request) => (request.end(), { ...request.spanContext() }));
    tracer.startSpan("job", {}, trace.setSpanContext(ROOT_CONTEXT, copy)).end();`);
  assert.deepEqual([spansIn(found), count(found, "begin inner")], [["request entry 0", "job entry 0"], 1]);
});

test("late_work_under_a_context_from_json_names_its_visit", async () => {
  const found = await run(`
    const text = serving("request", (request) => (request.end(), JSON.stringify(request.spanContext())));
    tracer.startSpan("job", {}, trace.setSpanContext(ROOT_CONTEXT, JSON.parse(text))).end();`);
  assert.deepEqual([spansIn(found), count(found, "begin inner")], [["request entry 0", "job entry 0"], 1]);
});

knownIssue("late_work_under_a_context_from_its_ids_names_its_visit", "nothing leads from them to the visit", async (_, issue) => {
  const found = await run(`
    const { traceId, spanId, traceFlags } = serving("request", (request) => (request.end(), request.spanContext()));
    tracer.startSpan("job", {}, trace.setSpanContext(ROOT_CONTEXT, { traceId, spanId, traceFlags })).end();`);
  if (count(found, "begin entry") === 2) throw issue;
});
