package visits

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"runtime/debug"
	"slices"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"

	"backtrail/internal/trail"
)

// dyingTime is far longer than a process takes to die of a panic.
const dyingTime = 10 * time.Second

// Request is a request that this process is serving, as the HTTP and gRPC hooks see it.
type Request struct {
	processor *Processor
	first     *place
}

// place is that of the span which now stands for the request.
func (r Request) place() *place { return cmp.Or(r.first.movedTo.Load(), r.first).current() }

// Span returns the request's own span.
func (r Request) Span() *Span { return r.place().span }

// RequestOf returns the open request that the context's span lies in.
func (p *Processor) RequestOf(ctx context.Context) (_ Request, found bool) {
	request := p.placeOf(trace.SpanFromContext(ctx)).openRequest()
	return Request{p, request}, request != nil
}

// Request returns the open request that the span lies in.
func (s *Span) Request() (_ Request, found bool) {
	request := s.place.ifOpen().openRequest()
	return Request{s.tracer.processor, request}, request != nil
}

// Respond notes that the client has been sent some of the response.
func (r Request) Respond(status int) {
	r.place().responseStatus.Store(int32(status))
}

// Progress notes a write, and whether the response still owes bytes of its Content-Length.
func (r Request) Progress(owesMore bool) {
	if owesMore {
		r.place().writes.Add(1)
	} else {
		r.place().writes.Store(0)
	}
}

// Trail returns the response's trail, or nothing. Only a caller inside the fleet is told of hosts.
// The tracestate is the request's header, and the address is the one at which the request came in.
func (r Request) Trail(tracestate, address string) string {
	defer r.processor.guard()
	v := r.place().visit
	if !v.origin.isSigned {
		return trail.ParseDown(trail.Find(tracestate)).StrayReply(v.id.Trace)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.origin.inbound.Reply(r.processor.Link.State().Crumb, v.served, address)
}

// SetAttributes gives them to the request's own span, or to its record if the span has ended.
func (r Request) SetAttributes(pairs ...attribute.KeyValue) {
	request := r.place()
	if !request.span.setIfOpen(pairs) {
		request.visit.mu.Lock()
		defer request.visit.mu.Unlock()
		request.facts = append(request.facts, pairs...)
	}
}

// Fail records the request as failed, even if the application has given its span the status OK, which the SDK keeps.
func (r Request) Fail(errorType, message string) {
	if errorType != "" {
		r.SetAttributes(attribute.String("error.type", errorType))
	}
	request := r.place()
	request.span.SetStatus(codes.Error, message)
	request.visit.mu.Lock()
	defer request.visit.mu.Unlock()
	request.failure = &sdktrace.Status{Code: codes.Error, Description: message}
}

// Panic fails the request with a panic's value. Call it from a deferred function, which has the panic's stack.
func (r Request) Panic(problem any) {
	r.Fail("panic", fmt.Sprint(problem))
	r.place().span.AddEvent("exception", trace.WithAttributes(
		attribute.String("exception.type", fmt.Sprintf("%T", problem)),
		attribute.String("exception.message", fmt.Sprint(problem)),
		attribute.String("exception.stacktrace", string(debug.Stack())),
	))
}

// ExpectDeath keeps the visit open after its last span, so that the agent sees the process die in it.
// If the process lives on, as after [runtime.Goexit], the visit ends later.
func (r Request) ExpectDeath() {
	if v := r.place().visit; v.enter() {
		time.AfterFunc(dyingTime, func() {
			v.mu.Lock()
			defer v.mu.Unlock()
			v.leave()
			v.write(roleNote, v.source, nil)
		})
	}
}

// amended returns a copy with what the hooks have seen, and the application's span lacks.
func (r *record) amended(failure *sdktrace.Status, facts []attribute.KeyValue) *record {
	r = r.with(facts...)
	if failure != nil && r.status.Code != codes.Error {
		r.status = *failure
	}
	if failure == nil && r.details != nil {
		r.details = withoutAbort{r.details}
	}
	return r
}

// withoutAbort leaves out the abort by which a handler gives up a response that another side has cut off.
type withoutAbort struct{ sdktrace.ReadOnlySpan }

func (s withoutAbort) Events() []sdktrace.Event {
	return slices.DeleteFunc(slices.Clone(s.ReadOnlySpan.Events()), func(event sdktrace.Event) bool {
		return slices.Contains(event.Attributes, attribute.String("exception.message", http.ErrAbortHandler.Error()))
	})
}
