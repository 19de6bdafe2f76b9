// A replica that knows nothing of Backtrail. It runs a query, and then does what `THEN` says.
// It prints each span that it has ended or is sure to end, as `span <trace ID> <span ID>`.
const { writeSync } = require("node:fs");
const { SpanStatusCode, trace } = require(require.resolve("@opentelemetry/api", { paths: [process.cwd()] }));

const { THEN } = process.env;
const tracer = trace.getTracer("replica");
const log = (span) => writeSync(1, `span ${span.spanContext().traceId} ${span.spanContext().spanId}\n`);

const server = require("node:http").createServer((_, response) => {
  const query = tracer.startSpan("query");
  if (THEN === "hang") Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0);
  query.end();
  log(query);
  if (THEN === "die") process.kill(process.pid, "SIGKILL");
  log(trace.getActiveSpan());
  response.writeHead(Number(THEN)).end();
});

if (THEN === "exit") {
  writeSync(1, "listening nowhere\n");
  const job = tracer.startSpan("job").setStatus({ code: SpanStatusCode.ERROR });
  job.end();
  log(job);
  process.exit(0);
}
if (THEN === "idle" || THEN === "flood") {
  // Ever smaller spans leave no room for any line, in a spool that no agent reads.
  for (const size of THEN === "flood" ? [1 << 20, 1 << 15, 1 << 10, 0] : []) {
    for (let count = 0; count < 32; count++) tracer.startSpan("filler", { attributes: { text: "x".repeat(size) } }).end();
  }
  const jobs = [tracer.startSpan("dies"), tracer.startSpan("ends")];
  jobs.forEach(log);
  process.on("SIGUSR2", () => {
    jobs[1].end();
    process.kill(process.pid, "SIGKILL");
  });
}
server.listen(0, "127.0.0.1", () => writeSync(1, `listening 127.0.0.1:${server.address().port}\n`));
