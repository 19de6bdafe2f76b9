package backtrail

import (
	"net/http"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"

	"backtrail/internal/visits"
)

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
	if ctx := visits.StandInUnder(r.Context()); ctx != nil {
		r = r.WithContext(ctx)
	}
	request, isTraced := processor.RequestOf(r.Context())
	if !isTraced || !request.Keep() {
		serve(processor, t.next, w, r, false)
		return
	}
	// The server's boundary watches the response. A middleware between the two may hide the route or a panic from it.
	pattern := ""
	if request.HasOwnSpan() {
		pattern = patternOf(t.next, r)
		nameRequest(request, r.Method, pattern, "")
	}
	defer func() {
		problem := recover()
		if nameRequest(request, r.Method, r.Pattern, pattern); problem == nil {
			return
		}
		if problem != http.ErrAbortHandler {
			request.Panic(problem)
		}
		panic(problem)
	}()
	t.next.ServeHTTP(w, r)
}

// serving is a request that serve watches.
type serving struct {
	response
	inner *http.Request
	// route is the pattern that the span's attribute has.
	route                                 string
	isKept, ownsSpan, holdsSpan, hasEnded bool
}

func serve(processor *visits.Processor, next http.Handler, w http.ResponseWriter, outer *http.Request, isBoundary bool) {
	var request visits.Request
	var isTraced bool
	if !isBoundary {
		request, isTraced = processor.RequestOf(outer.Context())
	}
	s := &serving{inner: outer, isKept: !isBoundary, ownsSpan: !isTraced}
	// The server removes a form's temporary files, and an outer middleware may read the pattern.
	defer func() { outer.MultipartForm, outer.Pattern = s.inner.MultipartForm, s.inner.Pattern }()
	isWrapped := false
	if s.ownsSpan {
		if handler, isOutermost := next.(traced); isBoundary && isOutermost {
			// No middleware lies between the two, so Handler has nothing to add.
			next, s.isKept, isWrapped = handler.next, true, true
		}
		pattern := patternOf(next, outer)
		pairs := make(attributes, 0, 12).server(outer)
		ctx, span := processor.StartRequest(outer.Context(), outer.Header, requestName(outer.Method, pattern), pairs, !s.isKept)
		if isBoundary {
			// The server puts undeclared trailers into its own request, so the handler must get that one.
			*outer = *outer.WithContext(ctx)
		} else {
			s.inner = outer.WithContext(ctx)
		}
		if request, isTraced = span.Request(); !isTraced {
			next.ServeHTTP(w, s.inner)
			return
		}
		if isWrapped {
			s.route = pattern
			nameRequest(request, outer.Method, pattern, "")
		}
	}
	if s.holdsSpan = request.Hold(w.Header(), isBoundary); isWrapped {
		request.Keep()
	}
	s.watch(request, w, s.inner)
	hasReturned := false
	defer func() {
		if s.hasEnded {
			return
		}
		// A panic that is raised again here keeps its stack.
		problem := recover()
		if hasReturned || problem == http.ErrAbortHandler {
			s.finish(hasReturned)
		} else {
			request.Panic(problem)
		}
		if s.end(); problem != nil {
			panic(problem)
		}
	}()
	if isBoundary && mayBeginH2C(outer) {
		// The connection's streams are requests of their own.
		s.onH2C = func() { reportUnseen(processor, hidesStreams); s.end() }
	}
	next.ServeHTTP(s.writer(), s.inner)
	hasReturned = true
}

func (s *serving) end() {
	s.hasEnded = true
	if s.ownsSpan {
		if s.isKept || s.request.IsStandIn() {
			nameRequest(s.request, s.inner.Method, s.inner.Pattern, s.route)
		}
		endRequest(s.request, &s.response)
	}
	if s.holdsSpan {
		s.request.Release()
	}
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

// nameRequest also takes the pattern by which the request has been named before, if any.
func nameRequest(request visits.Request, method, pattern, former string) {
	if pattern == "" || !request.HasOwnSpan() {
		return
	}
	if name, span := requestName(method, pattern), request.Span(); pattern != former || name != span.Name() {
		span.SetName(name)
		span.SetAttributes(make(attributes, 0, 1).text("http.route", routeOf(pattern))...)
	}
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
	request.SetAttributes(known.number("http.response.body.size", int(response.written.Load()))...)
	if status >= http.StatusInternalServerError {
		request.Fail("", span.Status().Description)
	}
	span.End()
}

func fail(span *visits.Span, errorType, message string) {
	span.SetAttributes(attribute.String("error.type", errorType))
	span.SetStatus(codes.Error, message)
}
