package backtrail

import (
	"context"
	"net/http"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"

	"backtrail/internal/visits"
)

var serverKind = trace.WithSpanKind(trace.SpanKindServer)

// Handler traces the requests that next serves, and gives their responses trails.
//
// It makes each request's span, unless it is inside a middleware that has made one, such as otelhttp's.
func Handler(next http.Handler) http.Handler {
	if next == nil {
		next = http.DefaultServeMux
	}
	return traced{next}
}

type traced struct{ next http.Handler }

func (t traced) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	processor := visits.Current.Load()
	if processor == nil {
		t.next.ServeHTTP(w, r)
		return
	}
	request, isTraced := processor.RequestOf(trace.SpanContextFromContext(r.Context()))
	if !isTraced || !request.Keep() {
		serve(processor, t.next, w, r, false)
		return
	}
	// The server's boundary watches the response. A middleware between the two may hide the route or a panic from it.
	nameRequest(request, r.Method, patternOf(t.next, r))
	defer func() {
		problem := recover()
		if nameRequest(request, r.Method, r.Pattern); problem == nil {
			return
		}
		if problem != http.ErrAbortHandler {
			request.Panic(problem)
		}
		panic(problem)
	}()
	t.next.ServeHTTP(w, r)
}

func serve(processor *visits.Processor, next http.Handler, w http.ResponseWriter, r *http.Request, isBoundary bool) {
	request, isTraced := processor.RequestOf(trace.SpanContextFromContext(r.Context()))
	outer, ownsSpan := r, isBoundary || !isTraced
	// The server removes a form's temporary files, and an outer middleware may read the pattern.
	defer func() { outer.MultipartForm, outer.Pattern = r.MultipartForm, r.Pattern }()
	if ownsSpan {
		r = r.WithContext(startRequest(processor.Tracer, r, next))
		if request, isTraced = processor.RequestOf(trace.SpanContextFromContext(r.Context())); !isTraced {
			next.ServeHTTP(w, r)
			return
		}
	}
	if isBoundary {
		request.StandIn()
	}
	unmark, response, hasReturned, hasEnded := request.MarkGoroutine(), newResponse(request, w, r), false, false
	end := func() {
		hasEnded = true
		if ownsSpan {
			if !isBoundary || request.IsStandIn() {
				nameRequest(request, r.Method, r.Pattern)
			}
			endRequest(request, response)
		}
		if isBoundary {
			request.Release()
		}
		unmark()
	}
	defer func() {
		if hasEnded {
			return
		}
		// A panic that is raised again here keeps its stack.
		problem := recover()
		if hasReturned || problem == http.ErrAbortHandler {
			response.finish(hasReturned)
		} else {
			request.Panic(problem)
		}
		if end(); problem != nil {
			panic(problem)
		}
	}()
	if isBoundary && mayBeginH2C(r) {
		// The connection's streams are requests of their own.
		response.onHijack = func() { reportUnseen(processor, hidesStreams); end() }
	}
	next.ServeHTTP(response.writer(), r)
	hasReturned = true
}

// patternOf asks the router ahead of time. A request that dies is known only by the name that it began with.
func patternOf(next http.Handler, r *http.Request) string {
	switch next := next.(type) {
	case traced:
		return patternOf(next.next, r)
	case *http.ServeMux:
		_, pattern := next.Handler(r)
		return pattern
	}
	return r.Pattern
}

func nameRequest(request visits.Request, method, pattern string) {
	if pattern != "" && request.HasOwnSpan() {
		request.Span().SetName(requestName(method, pattern))
		request.Span().SetAttributes(make(attributes, 0, 1).text("http.route", routeOf(pattern))...)
	}
}

func startRequest(tracer trace.Tracer, r *http.Request, next http.Handler) context.Context {
	ctx := r.Context()
	if trace.SpanContextFromContext(ctx).IsValid() {
		// The server runs inside a span of its own, which must not gather every request.
		ctx = trace.ContextWithSpanContext(ctx, trace.SpanContext{})
	}
	ctx = otel.GetTextMapPropagator().Extract(ctx, &visits.Headers{Header: r.Header})
	ctx, _ = tracer.Start(ctx, requestName(r.Method, patternOf(next, r)), serverKind, trace.WithAttributes(serverAttributes(r)...))
	return ctx
}

func endRequest(request visits.Request, response *response) {
	span, status := request.Span(), int(response.status.Load())
	if !request.HasOwnSpan() {
		// A middleware further out than the one that made the span may have answered.
		if status >= http.StatusInternalServerError {
			request.SetAttributes(attribute.Int("http.response.status_code", status))
			request.Fail("", "")
		}
		return
	}
	known := make(attributes, 0, 2).number("http.response.status_code", status)
	span.SetAttributes(known.number("http.response.body.size", int(response.written.Load()))...)
	if status >= http.StatusInternalServerError {
		failQuietly(span)
	}
	span.End()
}

func fail(span trace.Span, errorType, message string) {
	span.SetAttributes(attribute.String("error.type", errorType))
	span.SetStatus(codes.Error, message)
}

// failQuietly sets the error status, and keeps any message that the span has.
func failQuietly(span trace.Span) {
	if readable, isReadable := span.(sdktrace.ReadOnlySpan); isReadable {
		span.SetStatus(codes.Error, readable.Status().Description)
	}
}
