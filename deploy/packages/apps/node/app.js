"use strict";
const { SpanKind, SpanStatusCode, trace } = require("@opentelemetry/api");
const { NodeSDK, tracing } = require("@opentelemetry/sdk-node");

const sdk = new NodeSDK({ spanProcessors: [new tracing.NoopSpanProcessor()] });
sdk.start();
const span = trace.getTracer("app").startSpan("GET /", { kind: SpanKind.SERVER });
span.setStatus({ code: SpanStatusCode.ERROR }).end();
sdk.shutdown();
