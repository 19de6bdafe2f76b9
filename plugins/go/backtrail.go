// Package backtrail lets Backtrail prove that the traces of a Go service are complete.
//
//	provider := backtrail.Start()
//	defer provider.Shutdown(context.Background())
//	client := &http.Client{Transport: backtrail.Transport(nil)}
//	server := &http.Server{Handler: backtrail.Handler(mux)}
//
// Build with -overlay "$(go run backtrail/overlay)", so that no server or client of net/http goes unseen.
// Package backtrail/btgrpc has the same for gRPC. docs/java-and-go.md is the manual.
package backtrail

import (
	"reflect"
	"slices"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/sdk/instrumentation"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"

	"backtrail/internal/otlp"
	"backtrail/internal/visits"
)

// Start takes the place of [sdktrace.NewTracerProvider], and has the same options. Call it once.
//
// It also makes the provider the global one, and sets the global propagator to [Propagator] and W3C Baggage.
// The provider needs no exporter. Start waits up to 2 s for the agent, and carries on without one.
func Start(options ...sdktrace.TracerProviderOption) *sdktrace.TracerProvider {
	// An SDK option cannot be read or wrapped. A provider that is never used shows what these and the environment ask for.
	asked := sdktrace.NewTracerProvider(options...)
	from, hasResource := setting[*resource.Resource](asked)
	sampler, hasSampler := setting[sdktrace.Sampler](asked)
	ids, hasIDs := setting[sdktrace.IDGenerator](asked)
	if !hasSampler || sampler.Description() == sdktrace.ParentBased(sdktrace.AlwaysSample()).Description() {
		sampler = sdktrace.AlwaysSample()
	}
	if usual, _ := setting[sdktrace.IDGenerator](sdktrace.NewTracerProvider()); reflect.TypeOf(ids) == reflect.TypeOf(usual) {
		ids = nil
	}

	processor := visits.NewProcessor(otlp.NewSource(from, instrumentation.Scope{Name: visits.ScopeName}))
	if !hasResource || !hasSampler || !hasIDs {
		processor.Link.ReportUnfit("the plug-in cannot read the settings of this version of the SDK")
	}
	provider := sdktrace.NewTracerProvider(append(slices.Clip(options),
		sdktrace.WithSampler(visits.Sampler{Sampler: sampler, Processor: processor, MakesIDs: ids == nil}),
		sdktrace.WithIDGenerator(visits.IDs{Own: ids, Processor: processor}),
		sdktrace.WithSpanProcessor(processor),
	)...)
	otel.SetTracerProvider(provider)
	otel.SetTextMapPropagator(propagation.NewCompositeTextMapPropagator(Propagator(), propagation.Baggage{}))
	hookNetHTTP(processor)
	processor.Start(provider)
	return provider
}

// Propagator takes the place of [propagation.TraceContext], for a program that sets propagators of its own.
func Propagator() propagation.TextMapPropagator {
	return visits.Propagator{}
}

// setting returns the provider's private field of this type.
func setting[T any](provider *sdktrace.TracerProvider) (value T, found bool) {
	for _, field := range reflect.ValueOf(provider).Elem().Fields() {
		if field.Type() == reflect.TypeFor[T]() {
			return *(*T)(field.Addr().UnsafePointer()), true
		}
	}
	return value, false
}
