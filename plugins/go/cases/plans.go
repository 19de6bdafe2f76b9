package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"
)

var (
	tracer   = otel.Tracer("cases")
	released = make(chan struct{}, 1)
	isTraced = os.Getenv("TRACING") != "none"
)

func run(ctx context.Context, plan string) (status int, body string) {
	switch step, rest, _ := strings.Cut(plan, "/"); step {
	case "fail":
		return 500, ""
	case "missing":
		return 404, ""
	case "end":
		trace.SpanFromContext(ctx).End()
		return run(ctx, rest)
	case "die":
		consume(rest)
		os.Exit(1)
	case "flush":
		_ = otel.GetTracerProvider().(interface{ ForceFlush(context.Context) error }).ForceFlush(ctx)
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
	case "wait":
		milliseconds, rest, _ := strings.Cut(rest, "/")
		time.Sleep(time.Duration(must(strconv.Atoi(milliseconds))) * time.Millisecond)
		return run(ctx, rest)
	case "price":
		price(ctx, rest)
		return run(ctx, rest)
	case "allocations":
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return 200, fmt.Sprint(stats.Mallocs, stats.TotalAlloc)
	case "compute":
		microseconds, rest, _ := strings.Cut(rest, "/")
		compute(time.Duration(must(strconv.Atoi(microseconds))) * time.Microsecond)
		return run(ctx, rest)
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

// price makes a span like that of a query to a database.
func price(ctx context.Context, parcel string) {
	if !isTraced {
		return
	}
	_, span := tracer.Start(ctx, "price the parcel", trace.WithAttributes(
		attribute.String("parcel.id", parcel), attribute.String("parcel.service", "express"), attribute.Int("parcel.grams", len(parcel)),
		attribute.String("db.system.name", "postgresql"), attribute.String("db.query.text", "SELECT cents FROM tariffs WHERE zone = $1 AND grams >= $2"),
		attribute.String("customer.tier", "gold"), attribute.Int("zone", 4), attribute.String("currency", "EUR")))
	span.SetAttributes(attribute.Int("cents", 1250), attribute.Int("rows", 1))
	span.End()
}

// compute spins. A pause between two looks at the clock is another's time, and does not count.
func compute(left time.Duration) {
	for last := time.Now(); left > 0; {
		step := time.Since(last)
		if last = last.Add(step); step < 10*time.Microsecond {
			left -= step
		}
	}
}
