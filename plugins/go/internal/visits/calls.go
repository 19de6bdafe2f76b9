package visits

import (
	"cmp"
	"context"
	"net"
	"strings"
	"time"

	"go.opentelemetry.io/otel/baggage"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"

	"backtrail/internal/trail"
)

const maxDialledLen = 255

// Propagator is W3C Trace Context with trails. Each Inject is a call.
type Propagator struct {
	propagation.TraceContext
}

// WithBaggage is the global propagator that the plug-in sets.
type WithBaggage struct{}

// Extract implements [propagation.TextMapPropagator].
func (*WithBaggage) Extract(ctx context.Context, carrier propagation.TextMapCarrier) context.Context {
	return propagation.Baggage{}.Extract(Propagator{}.Extract(ctx, carrier), carrier)
}

// Inject implements [propagation.TextMapPropagator].
func (*WithBaggage) Inject(ctx context.Context, carrier propagation.TextMapCarrier) {
	if (Propagator{}).Inject(ctx, carrier); baggage.FromContext(ctx).Len() > 0 {
		propagation.Baggage{}.Inject(ctx, carrier)
	}
}

// Fields implements [propagation.TextMapPropagator].
func (*WithBaggage) Fields() []string {
	return append(Propagator{}.Fields(), propagation.Baggage{}.Fields()...)
}

// Extract implements [propagation.TextMapPropagator].
func (stock Propagator) Extract(ctx context.Context, carrier propagation.TextMapCarrier) context.Context {
	p := Current.Load()
	if p == nil {
		return stock.TraceContext.Extract(ctx, carrier)
	}
	parent := trail.Read(allLines(carrier, "traceparent"), allLines(carrier, "tracestate"), p.Link.State().Key)
	outer := p.rereadRequest(ctx, carrier)
	if outer == nil && !parent.IsValid() {
		return ctx
	}
	read := new(*readingIn(ctx))
	if read.Context = ctx; outer != nil {
		read.outer = outer
		switch isSame := keyOf(outer.span.parent) == keyOf(parent); {
		case isSame && outer.isVacant():
			read.standIn = outer
		case isSame || !parent.IsValid():
			return read
		}
	}
	if !parent.IsValid() {
		return trace.ContextWithSpanContext(read, trace.SpanContext{})
	}
	if p.isShutDown.Load() {
		// No span will be recorded for this request, whose caller would take this process for an outside API.
		p.Link.CountLoss()
	}
	read.parent = parent
	return trace.ContextWithRemoteSpanContext(read, parent)
}

func allLines(carrier propagation.TextMapCarrier, key string) string {
	if lines, hasLines := carrier.(propagation.ValuesGetter); hasLines {
		return strings.Join(lines.Values(key), ",")
	}
	return carrier.Get(key)
}

// Inject implements [propagation.TextMapPropagator].
func (stock Propagator) Inject(ctx context.Context, carrier propagation.TextMapCarrier) {
	if asking, isProbe := carrier.(*probe); isProbe {
		asking.isAnswered = true
	}
	p, above := Current.Load(), trace.SpanFromContext(ctx)
	var from origin
	if p != nil {
		from = p.originOf(above)
	}
	if from.visit == 0 {
		stock.TraceContext.Inject(ctx, carrier)
		return
	}
	span, caller := above.SpanContext(), p.placeOf(above)
	if caller != nil && caller.withheld != nil {
		span = caller.withheld.decide()
	}
	carrier.Set("traceparent", trail.WriteParent(span))
	if caller.openRequest().isResponseHeader(carrier) || p.injectIntoResponse(caller, carrier) {
		if others := span.TraceState().Delete(trail.Member); others.Len() > 0 {
			carrier.Set("tracestate", others.String())
		}
		return
	}
	state := p.Link.State()
	if state.IsStock {
		// A trail would make its receiver wait for a call's record that no agent gets. A stock SDK passes its caller's on.
		others := span.TraceState().Delete(trail.Member)
		if inbound := from.inbound.Text + from.inbound.Unchecked(); inbound != "" {
			others = trail.WithMember(others, inbound)
		}
		if others.Len() > 0 {
			carrier.Set("tracestate", others.String())
		}
		return
	}
	next := from.inbound.Next(span.SpanID(), p.call(caller, span, carrier), state.Crumb, cmp.Or(state.Key.Sign(span.TraceID()), from.inbound.Unchecked()))
	carrier.Set("tracestate", trail.WriteState(next, span.TraceState()))
	switch {
	case p.Marks == nil:
	case from.isAdrift:
		p.checkOwners(p.owners(), span.TraceID(), carrier)
	case caller == nil || caller.visit.isLate:
		p.checkOwners(p.openRequestOfGoroutine(), span.TraceID(), carrier)
	}
}

// call records a call from the span, and returns its number. The caller is nil if the span has ended.
func (p *Processor) call(caller *place, span trace.SpanContext, carrier propagation.TextMapCarrier) uint32 {
	defer p.guard()
	if caller == nil || !caller.visit.enter() {
		caller = &place{visit: p.lateVisit(span, p.own, "", time.Now())}
	}
	v := caller.visit
	v.mu.Lock()
	defer v.mu.Unlock()
	open := caller.liveSpan()
	if request, isOwn := carrier.(*Headers); isOwn {
		caller.dialled = either(trail.IsWord(request.Dialled, maxDialledLen), request.Dialled, "")
	} else if caller.dialled = ""; open != nil {
		caller.dialled = dialledBy(open)
	}
	caller.hasCalled = true
	caller.awaited = v.addCall(span.SpanID(), open != nil && open.SpanKind() == trace.SpanKindProducer, caller.dialled)
	v.leave()
	v.write(roleNote, v.source, nil)
	return caller.awaited
}

// AwaitsReply reports whether the context's span is a client's, and has a call that is not yet answered.
func (p *Processor) AwaitsReply(ctx context.Context) bool {
	caller := p.placeOf(trace.SpanFromContext(ctx))
	if caller == nil {
		return false
	}
	caller.visit.mu.Lock()
	defer caller.visit.mu.Unlock()
	open := caller.liveSpan()
	return caller.awaited != 0 && open != nil && open.SpanKind() == trace.SpanKindClient
}

// Replied records the answer to the last call of the context's span. The header may be empty.
func (p *Processor) Replied(ctx context.Context, header string, isProxied bool) {
	defer p.guard()
	caller := p.placeOf(trace.SpanFromContext(ctx))
	if caller == nil {
		return
	}
	v, own := caller.visit, p.Link.State().Crumb
	back := trail.ParseBack(header, caller.key.trace, caller.key.span)
	v.mu.Lock()
	defer v.mu.Unlock()
	if caller.awaited != 0 {
		v.addReply(caller.awaited, back, !isProxied && back.IsDirect(caller.dialled, own))
		v.served, caller.awaited = back.AddTo(v.served, own), 0
	}
}

// settleCalls records what an ended span shows of a call that no hook has seen.
//
// A request or a message that left through some other propagator is a call all the same. A response that no hook has
// read may have had a trail, so its call stays unanswered, and the trace is complete only with the receiver's visit.
func (open *place) settleCalls(span *record) {
	kind, awaited := span.SpanKind(), open.awaited
	open.awaited = 0
	if kind != trace.SpanKindClient && kind != trace.SpanKindProducer || open.hasCalled && awaited == 0 {
		return
	}
	system := cmp.Or(span.text("rpc.system"), span.text("rpc.system.name"))
	isRequest := system == "grpc" || span.attributes.Has("http.request.method") || span.attributes.Has("http.method")
	isQuery := system == "aws-api" || span.attributes.Has("db.system") || span.attributes.Has("db.system.name")
	isAnswered := span.status.Code != codes.Error || span.attributes.Has("http.response.status_code") || span.attributes.Has("http.status_code")
	switch isMessage := kind == trace.SpanKindProducer; {
	case isQuery && awaited != 0 && isAnswered:
		// Neither a database nor AWS sends a trail, though an SQL commenter or otelaws makes each query a call.
		open.visit.addReply(awaited, trail.Back{}, false)
	case !isQuery && !open.hasCalled && span.ChildSpanCount() == 0 && (isRequest || isMessage):
		open.visit.addCall(open.key.span, isMessage, dialledBy(span))
	}
}

func dialledBy(span readable) string {
	// The address on a server's or a consumer's span is where its own work came in.
	if span.SpanKind() == trace.SpanKindServer || span.SpanKind() == trace.SpanKindConsumer {
		return ""
	}
	address, port := cmp.Or(span.text("server.address"), span.text("net.peer.name")), cmp.Or(span.text("server.port"), span.text("net.peer.port"))
	if port == "" {
		if url := cmp.Or(span.text("url.full"), span.text("http.url")); url != "" {
			port = either(strings.HasPrefix(url, "https:"), "443", "80")
		}
	}
	if address != "" && port != "" {
		address = net.JoinHostPort(address, port)
	}
	return either(trail.IsWord(address, maxDialledLen), address, "")
}
