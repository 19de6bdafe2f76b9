package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/propagation"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
)

var (
	tracer   = otel.Tracer("cases")
	released = make(chan struct{}, 1)
)

func run(ctx context.Context, plan string) (status int, body string) {
	switch step, rest, _ := strings.Cut(plan, "/"); step {
	case "fail":
		return 500, ""
	case "missing":
		return 404, ""
	case "die":
		consume(rest)
		os.Exit(1)
	case "flush":
		_ = otel.GetTracerProvider().(*sdktrace.TracerProvider).ForceFlush(ctx)
	case "panic":
		panic("out of parcels")
	case "hang":
		fmt.Println("hanging")
		<-released
	case "release":
		released <- struct{}{}
	case "call":
		return call(ctx, rest)
	case "retry":
		call(ctx, rest)
		return call(ctx, rest)
	case "grpc":
		return callGRPC(ctx, rest)
	case "outlive":
		ctx, span := tracer.Start(context.WithoutCancel(ctx), "work")
		go func() { <-released; call(ctx, rest); span.End() }()
		return 500, ""
	case "late":
		go late(trace.SpanContextFromContext(ctx), rest)
		return 500, ""
	case "publish":
		return 200, publish(ctx)
	case "consume":
		go consume(rest)
	case "unhook":
		otel.SetTextMapPropagator(propagation.TraceContext{})
	case "compute":
		rounds, rest, _ := strings.Cut(rest, "/")
		sum := compute(must(strconv.Atoi(rounds)))
		status, _ = run(ctx, rest)
		return status, strconv.FormatUint(sum, 10)
	}
	return 200, ""
}

func call(ctx context.Context, target string) (int, string) {
	response, err := client.Do(must(http.NewRequestWithContext(ctx, http.MethodGet, "http://"+target, nil)))
	if err != nil {
		return 502, ""
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(body)
}

func late(request trace.SpanContext, target string) {
	<-released
	ctx, span := tracer.Start(trace.ContextWithSpanContext(context.Background(), request), "work")
	defer span.End()
	call(ctx, target)
}

func publish(ctx context.Context) string {
	ctx, span := tracer.Start(ctx, "publish", trace.WithSpanKind(trace.SpanKindProducer))
	defer span.End()
	message := propagation.MapCarrier{}
	otel.GetTextMapPropagator().Inject(ctx, message)
	return message["traceparent"] + "/" + message["tracestate"]
}

func consume(message string) {
	parent, state, _ := strings.Cut(message, "/")
	ctx := otel.GetTextMapPropagator().Extract(context.Background(), propagation.MapCarrier{"traceparent": parent, "tracestate": state})
	_, span := tracer.Start(ctx, "consume", trace.WithSpanKind(trace.SpanKindConsumer))
	span.SetStatus(codes.Error, "out of parcels")
	span.End()
}

func compute(rounds int) uint64 {
	state := uint64(1)
	for range rounds {
		state = (state ^ state>>29) * 6364136223846793005
	}
	return state
}
