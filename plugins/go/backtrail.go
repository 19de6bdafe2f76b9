// Package backtrail lets Backtrail prove that the traces of a Go service are complete.
//
//	provider := backtrail.Start()
//	defer provider.Shutdown(context.Background())
//	client := &http.Client{Transport: backtrail.Transport(nil)}
//	server := &http.Server{Handler: backtrail.Handler(mux)}
//
// Build with the overlay that backtrail/overlay prepares, so that no server or client of net/http goes unseen.
// Package backtrail/btgrpc has the same for gRPC. docs/java-and-go.md is the manual.
package backtrail

import (
	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/propagation"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"

	"backtrail/internal/visits"
)

// Start takes the place of [sdktrace.NewTracerProvider], and has the same options. Call it once.
//
// It also makes the provider the global one, and sets the global propagator to [Propagator] and W3C Baggage.
// The provider needs no exporter. Start waits up to 2 s for the agent, and carries on without one.
func Start(options ...sdktrace.TracerProviderOption) *Provider {
	provider := newProvider(options)
	otel.SetTracerProvider(provider)
	otel.SetTextMapPropagator(&visits.WithBaggage{})
	hookNetHTTP(provider.processor)
	provider.processor.Start()
	return provider
}

// Propagator takes the place of [propagation.TraceContext], for a program that sets propagators of its own.
func Propagator() propagation.TextMapPropagator {
	return visits.Propagator{}
}
