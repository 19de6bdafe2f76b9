package visits

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"strings"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/trace"

	"backtrail/internal/agent"
)

var httpDatabases = strings.Fields("elasticsearch opensearch clickhouse couchdb influxdb trino dynamodb aws.dynamodb cosmosdb azure.cosmosdb")

// CheckCall takes an HTTP request that leaves with no traceparent of this process's for a call that nothing answers.
// Its receiver may be in the fleet, and the trace would be complete without it.
func (p *Processor) CheckCall(call *http.Request) {
	defer p.guard()
	if call.Header[agent.ProcessHeader] != nil || strings.HasPrefix(call.Header.Get("User-Agent"), "OTel ") {
		return
	}
	span := trace.SpanContextFromContext(call.Context())
	queries := []*place{p.places.get(span)}
	if originOf(span).visit == 0 {
		open, isMarked := p.marked.Load(goroutineLabels())
		if !isMarked {
			return
		}
		span = open.(*place).span.SpanContext()
		queries = p.places.ofTrace(span.TraceID())
	}
	// A proxy copies its own caller's header.
	isCopy, parent := false, call.Header.Get("Traceparent")
	if request, found := p.RequestOf(span); found {
		own := request.place().span
		span, isCopy = own.SpanContext(), own.Parent().IsRemote() && strings.Contains(parent, own.Parent().SpanID().String())
	}
	if (parent == "" || isCopy) && !slices.ContainsFunc(queries, isHTTPQuery) {
		p.call(span, &Headers{})
		p.warnOfClient.Do(func() { otel.Handle(errors.New("an HTTP client lacks backtrail.Transport, so its calls leave gaps")) })
	}
}

// isHTTPQuery reports whether the span is an open query to a database that speaks HTTP. No database records a visit.
func isHTTPQuery(open *place) bool {
	if open == nil {
		return false
	}
	open.visit.mu.Lock()
	defer open.visit.mu.Unlock()
	span := open.liveSpan()
	if span == nil {
		return false
	}
	// That client sets its attributes only after the request.
	if span.InstrumentationScope().Name == "elasticsearch-api" {
		return true
	}
	system := cmp.Or(textOf(span, "db.system.name"), textOf(span, "db.system"))
	return slices.Contains(httpDatabases, system) || system != "" && textOf(span, "http.request.method") != ""
}
