package served

import (
	"context"
	"iter"
	"net/http"
	"reflect"
)

// Exchange is the server's own state of one response, for a build with no overlay. It outlasts the handler.
type Exchange interface {
	// IsLate reports whether a write would now fail for its deadline. Ask only while the handler runs.
	IsLate() bool
	// Follow prepares for Outcome. Call it as the handler returns.
	Follow()
	Outcome() Outcome
}

// Outcome says how a response has ended. It is the zero value until the server is done with it.
type Outcome struct {
	IsOver, HasTimedOut, HasPanicked bool
	Status                           int
}

// ExchangeOf looks beneath the middlewares' writers. It returns nil if it finds no server's there.
func ExchangeOf(ctx context.Context, w http.ResponseWriter) Exchange {
	for inner := range writers(w) {
		w = inner
	}
	writer := structIn(reflect.ValueOf(w))
	if at(writer, "conn").IsValid() {
		return http1In(writer)
	}
	return http2In(ctx, at(writer, "rws"))
}

// IsUnderTimeoutHandler reports whether the writer is or wraps that of an [http.TimeoutHandler].
func IsUnderTimeoutHandler(w http.ResponseWriter) bool {
	for inner := range writers(w) {
		if reflect.TypeOf(inner).String() == "*http.timeoutWriter" {
			return true
		}
	}
	return false
}

// writers yields the writer, and then each one that it wraps.
func writers(w http.ResponseWriter) iter.Seq[http.ResponseWriter] {
	return func(yield func(http.ResponseWriter) bool) {
		for depth := 0; w != nil && depth < maxWrappers && yield(w); depth++ {
			if outer, isWrapper := w.(interface{ Unwrap() http.ResponseWriter }); isWrapper {
				w = outer.Unwrap()
			} else {
				w = wrapped(w)
			}
		}
	}
}
