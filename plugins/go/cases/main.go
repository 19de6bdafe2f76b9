// The Go service of the cases that all languages share. plugins/cases/README.md says what it must do.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"

	"go.opentelemetry.io/contrib/instrumentation/net/http/otelhttp"
	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/propagation"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"

	"backtrail"
)

var client = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

func main() {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{plan...}", func(w http.ResponseWriter, r *http.Request) {
		status, body := run(r.Context(), r.PathValue("plan"))
		w.WriteHeader(status)
		_, _ = io.WriteString(w, body)
	})
	mux.HandleFunc("GET /stream", func(w http.ResponseWriter, _ *http.Request) {
		w.(http.Flusher).Flush()
		<-released
	})
	mux.HandleFunc("GET /inject", func(w http.ResponseWriter, r *http.Request) {
		otel.GetTextMapPropagator().Inject(r.Context(), propagation.HeaderCarrier(w.Header()))
	})
	mux.HandleFunc("GET /page", func(w http.ResponseWriter, r *http.Request) {
		_, _ = w.Write(make([]byte, 10_000))
		<-r.Context().Done()
	})
	addFailures(mux)
	handler := withLateWrite(traced(mux))
	web, rpc := must(net.Listen("tcp", "127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))
	go func() { log.Fatal(grpcServer().Serve(rpc)) }()
	fmt.Println("listening", web.Addr(), rpc.Addr())
	server := &http.Server{Handler: handler, Protocols: &http.Protocols{}}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	log.Fatal(server.Serve(web))
}

func traced(handler http.Handler) http.Handler {
	switch os.Getenv("TRACING") {
	case "none":
		return handler
	case "stock":
		otel.SetTracerProvider(sdktrace.NewTracerProvider(sdktrace.WithBatcher(must(otlptracehttp.New(context.Background())))))
		otel.SetTextMapPropagator(propagation.NewCompositeTextMapPropagator(propagation.TraceContext{}, propagation.Baggage{}))
		client.Transport = otelhttp.NewTransport(client.Transport)
		return otelhttp.NewHandler(handler, "")
	case "otelhttp":
		backtrail.Start()
		client.Transport = otelhttp.NewTransport(backtrail.Transport(client.Transport))
		return otelhttp.NewHandler(backtrail.Handler(handler), "")
	case "unwrapped":
		backtrail.Start()
		return handler
	case "exporter":
		backtrail.Start(sdktrace.WithBatcher(must(otlptracehttp.New(context.Background()))))
		return backtrail.Handler(handler)
	default:
		backtrail.Start()
		client.Transport = backtrail.Transport(client.Transport)
		return backtrail.Handler(handler)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
