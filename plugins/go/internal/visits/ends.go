package visits

import (
	"net/http"
	"slices"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"

	"backtrail/internal/failure"
)

// Side says who was seen to end a response first. The agent judges the request by it.
type Side string

// The values of backtrail.ended_by.
const (
	Server  Side = "server"
	Client  Side = "client"
	Unknown Side = "unknown"
)

// Cut is the end of a response that is not whole.
type Cut struct {
	By Side
	// HadBegun says that the client had been sent something.
	HadBegun bool
	// ErrorType and Message are for a cut by the server.
	ErrorType, Message string
}

// The cuts that a server makes.
var (
	TimedOut = Cut{By: Server, ErrorType: "WriteTimeout", Message: "the server's time limit broke the response off"}
	Closed   = Cut{By: Server, ErrorType: "ClosedConnection", Message: "the server closed the connection before the response's end"}
)

// EndEarly reports the first cut of the request's response. The request's span may have ended.
func (r Request) EndEarly(cut Cut) {
	defer r.processor.guard()
	request := r.place()
	facts := []attribute.KeyValue{attribute.String("backtrail.ended_by", string(cut.By))}
	isCancelled := cut.By == Unknown || cut.By == Client && !cut.HadBegun
	if from := request.visit.origin; isCancelled && (from.isSigned || from.inbound.Unchecked() != "") {
		// An inner request fires only if the agent takes it for a queue's delivery.
		facts = append(facts, attribute.Bool("backtrail.cancelled", true))
	}
	var status sdktrace.Status
	if cut.By == Server {
		status = sdktrace.Status{Code: codes.Error, Description: cut.Message}
		facts = append(facts, attribute.String("error.type", cut.ErrorType))
	}
	request.visit.mu.Lock()
	wasCut, wasRecorded, hadFailed := request.isCut, request.isRecorded, request.failure != nil
	if !wasCut {
		request.isCut, request.facts = true, append(request.facts, facts...)
		if isCancelled && request.role == roleEntry {
			request.role = roleCancelled
		}
		if cut.By == Server && !hadFailed {
			request.failure = &status
		}
	}
	role := request.role
	request.visit.mu.Unlock()
	switch {
	case wasCut:
	case !wasRecorded && cut.By == Server:
		request.span.SetAttributes(facts[len(facts)-1])
		request.span.SetStatus(status.Code, status.Description)
	case wasRecorded && cut.By != Client && !hadFailed && !failure.HasFailed(request.span):
		r.processor.addSequel(request, role, status, facts)
	}
}

// noteLateStatus takes attributes that come after a server span's end. A middleware sets the response's status once
// the handler has returned, and the handler may have ended the span.
func (s *Span) noteLateStatus(pairs []attribute.KeyValue) {
	p, request := s.tracer.processor, s.place
	defer p.guard()
	at := slices.IndexFunc(pairs, func(pair attribute.KeyValue) bool {
		isStatus := pair.Key == "http.response.status_code" || pair.Key == "http.status_code"
		return isStatus && pair.Value.Type() == attribute.INT64 && pair.Value.AsInt64() >= http.StatusInternalServerError
	})
	if at < 0 || request.request != request || request.current() != request || request.movedTo.Load() != nil {
		return
	}
	status := sdktrace.Status{Code: codes.Error}
	request.visit.mu.Lock()
	isNews, wasRecorded, role := request.failure == nil, request.isRecorded, request.role
	if isNews {
		request.failure, request.facts = &status, append(request.facts, pairs[at])
	}
	request.visit.mu.Unlock()
	if isNews && wasRecorded && !failure.HasFailed(s) {
		p.addSequel(request, role, status, []attribute.KeyValue{pairs[at]})
	}
}

// addSequel gives an ended request a child, in a visit of its own. By its request's attributes, the agent takes
// that for the request's outcome and not for another request.
func (p *Processor) addSequel(request *place, role string, status sdktrace.Status, facts []attribute.KeyValue) {
	parent, now := request.span.SpanContext(), time.Now()
	sequel := request.span.with(facts...)
	sequel.own, sequel.parent, sequel.kind = parent.WithSpanID(markedSpanID()), parent, trace.SpanKindInternal
	sequel.start, sequel.end, sequel.status, sequel.details, sequel.dropped = now, now, status, nil, 0
	v := p.lateVisit(parent, request.source, sequel.name, now)
	v.records++
	v.leave()
	v.write(role, v.source, sequel)
}
