package visits

import (
	"cmp"
	"errors"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"

	"backtrail/internal/agent"
	"backtrail/internal/trail"
)

var httpDatabases = strings.Fields("elasticsearch opensearch clickhouse couchdb influxdb trino dynamodb aws.dynamodb cosmosdb azure.cosmosdb")

// CheckCall takes an HTTP request that leaves with no traceparent of this process's for a call that nothing answers.
// Its receiver may be in the fleet, and the trace would be complete without it.
func (p *Processor) CheckCall(call *http.Request) {
	defer p.guard()
	span, parent := trace.SpanContextFromContext(call.Context()), (&Headers{Header: call.Header}).Get("traceparent")
	if !span.IsRemote() && trail.Names(parent, span.SpanID()) {
		return
	}
	if call.Header[agent.ProcessHeader] != nil || isExport(&Headers{Header: call.Header}) {
		return
	}
	if originIn(span).visit != 0 {
		if isQuery, _ := asHTTPQuery(p.places.get(span)); !isQuery {
			p.leaveGap(owner{span: span}, parent)
		}
		return
	}
	owners := p.owners()
	if p.isAnyQuerying(owners, call.URL) {
		return
	}
	for _, each := range owners {
		p.leaveGap(each, parent)
	}
}

// checkOwners takes a traced call that has lost its context, or has that of work which is over. Its receiver is in
// another trace than the request that it serves.
func (p *Processor) checkOwners(owners []owner, id trace.TraceID, carrier propagation.TextMapCarrier) {
	defer p.guard()
	isOwn := func(o owner) bool { return o.span.TraceID() == id }
	// A call in a job's context is not that of the other jobs which its dispatcher has begun in the same way.
	hasJob := slices.ContainsFunc(owners, isOwn)
	owners = slices.DeleteFunc(owners, func(o owner) bool { return isOwn(o) || hasJob && o.isAdrift })
	if len(owners) == 0 || isExport(carrier) {
		return
	}
	if request, isOwn := carrier.(*Headers); isOwn {
		target := &url.URL{Host: request.Dialled}
		if p.isQuerying(id, target) || p.isAnyQuerying(owners, target) {
			return
		}
	}
	for _, each := range owners {
		p.leaveGap(each, "")
	}
}

func isExport(carrier propagation.TextMapCarrier) bool {
	switch carrier.(type) {
	case *Headers, propagation.HeaderCarrier:
		return strings.HasPrefix(carrier.Get("User-Agent"), "OTel ")
	}
	// An application's carrier may be made only for writing.
	return false
}

func (p *Processor) isAnyQuerying(owners []owner, target *url.URL) bool {
	return slices.ContainsFunc(owners, func(o owner) bool { return p.isQuerying(o.span.TraceID(), target) })
}

// isQuerying reports whether the trace has an open query to a database at that address.
func (p *Processor) isQuerying(id trace.TraceID, target *url.URL) bool {
	return slices.ContainsFunc(p.places.ofTrace(id), func(open *place) bool {
		isQuery, address := asHTTPQuery(open)
		return isQuery && isAddressOf(target, address)
	})
}

// leaveGap takes the call's traceparent, or nothing.
func (p *Processor) leaveGap(o owner, parent string) {
	// A proxy copies its own caller's header.
	span, isCopy := o.span, false
	if entry := p.places.get(span).openEntry(); entry != nil {
		own := entry.span
		span, isCopy = own.SpanContext(), own.Parent().IsRemote() && trail.Names(parent, own.Parent().SpanID())
	}
	if parent != "" && !isCopy || o.hasGap != nil && o.hasGap.Swap(true) {
		return
	}
	p.call(p.places.get(span), span, &Headers{})
	if !p.hasWarnedOfClient.Swap(true) {
		Warn(errors.New("a call lacks backtrail.Transport or its request's context, so it leaves a gap"))
	}
}

// isAddressOf takes a host, with or without a port.
func isAddressOf(target *url.URL, address string) bool {
	if target == nil {
		return false
	}
	port := cmp.Or(target.Port(), either(target.Scheme == "https", "443", "80"))
	return address == target.Hostname() || address == net.JoinHostPort(target.Hostname(), port)
}

// asHTTPQuery reports whether the span is an open query to a database that speaks HTTP. No database records a visit.
func asHTTPQuery(open *place) (isQuery bool, address string) {
	if open == nil {
		return false, ""
	}
	open.visit.mu.Lock()
	defer open.visit.mu.Unlock()
	span := open.liveSpan()
	if span == nil {
		return false, ""
	}
	// That client sets its attributes only after the request.
	if span.InstrumentationScope().Name == "elasticsearch-api" {
		return true, ""
	}
	system := cmp.Or(span.text("db.system.name"), span.text("db.system"))
	return slices.Contains(httpDatabases, system) || system != "" && span.text("http.request.method") != "", dialledBy(span)
}
