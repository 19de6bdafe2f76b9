package visits

import (
	"context"
	"strings"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"

	"backtrail/internal/failure"
)

// One request may pass several middlewares that each make a server span, as with otelgin inside Handler.
// Only the outermost span is judged and sees the response leave. Only an inner one has the route and the application's status.

// rereadRequest returns the open request, if any, in which a middleware is reading HTTP or gRPC headers.
func (p *Processor) rereadRequest(ctx context.Context, carrier propagation.TextMapCarrier) *place {
	request := p.placeOf(trace.SpanFromContext(ctx)).openRequest()
	if _, isHTTP := carrier.(propagation.HeaderCarrier); request != nil && (isHTTP || strings.HasPrefix(carrier.Get("content-type"), "application/grpc")) {
		return request
	}
	return nil
}

// outerIn returns the span that a middleware further out has made for the request that this server span takes, or nil.
func (open *place) outerIn(family *ancestry) *place {
	if open.request == open {
		return family.read.outer
	}
	request := family.open.openRequest()
	if request == nil {
		return nil
	}
	// A handler may route requests of its own, as for a batch, and survive their failures. A router may strip a prefix.
	isHTTP := open.span.text("http.request.method")+open.span.text("http.method") != ""
	isRPC := open.span.text("rpc.system")+open.span.text("rpc.system.name") != ""
	if !isHTTP && !isRPC || !strings.HasSuffix(request.span.text("url.path"), either(isHTTP, open.span.text("url.path"), "/"+open.name)) {
		return nil
	}
	return request
}

// passName gives the plug-in's own span an inner one's route, and its name if that says more than the method.
func (p *Processor) passName(inner readable, outer *place) {
	if outer.source != p.own {
		return
	}
	if name := inner.Name(); strings.Contains(name, "/") {
		outer.span.SetName(name)
	}
	if route := inner.text("http.route"); route != "" {
		outer.span.SetAttributes(attribute.String("http.route", route))
	}
}

// passOutcome fails the outer span along with an inner one, unless that is judged in a visit of its own.
// The outer span sees for itself a 5xx that reaches the client, and a fallback may replace one.
func (p *Processor) passOutcome(span *record, inner *place) {
	p.passName(span, inner.outer)
	status := span.text("http.response.status_code") + span.text("http.status_code")
	if inner.visit == inner.outer.visit && failure.HasFailed(span) && !strings.HasPrefix(status, "5") {
		Request{p, inner.outer}.Fail(span.text("error.type"), span.Status().Description)
	}
}
