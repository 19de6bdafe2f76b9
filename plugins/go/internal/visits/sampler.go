package visits

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"go.opentelemetry.io/otel/attribute"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"

	"backtrail/internal/otlp"
	"backtrail/internal/trail"
)

// copyStamp tells the agent to ignore an exporter's copy of a span.
var copyStamp = []attribute.KeyValue{attribute.String(otlp.StampKey, "copy")}

// Sampler records every span, and decides which spans begin visits.
type Sampler struct {
	// Sampler is the application's own. It decides what the application's exporters get.
	sdktrace.Sampler
	Processor *Processor
	// MakesIDs is false if the application has its own generator, which may repeat a trace ID.
	MakesIDs bool
}

// ShouldSample implements [sdktrace.Sampler].
func (s Sampler) ShouldSample(span sdktrace.SamplingParameters) sdktrace.SamplingResult {
	if span.Name == probeName {
		if asking, isProbe := span.ParentContext.Value(probeKey{s.Processor}).(*probe); isProbe {
			asking.isAnswered = true
			return sdktrace.SamplingResult{Decision: sdktrace.Drop}
		}
	}
	result := s.Sampler.ShouldSample(span)
	result.Decision = max(result.Decision, sdktrace.RecordOnly)
	if s.Processor.Link.State().Delivers {
		// A slice that is full is copied by any append that adds to it.
		result.Attributes = append(slices.Clip(copyStamp), result.Attributes...)
	}
	// An origin is always a valid member.
	result.Tracestate, _ = result.Tracestate.Insert(trail.Member, s.originFor(span))
	return result
}

func (s Sampler) originFor(span sdktrace.SamplingParameters) string {
	parent := localParent(span.ParentContext, trace.SpanContextFromContext(span.ParentContext))
	member := parent.TraceState().Get(trail.Member)
	// A request that finds some other span current, such as the one that started its server, is new all the same.
	takesRequest := span.Kind == trace.SpanKindServer && !s.Processor.IsInRequest(parent)
	if !takesRequest && originOf(parent).visit != 0 {
		return member
	}
	if standIn := standInFor(span.ParentContext); standIn != nil && standIn.key.trace == span.TraceID {
		return standIn.visit.origin.String()
	}
	fresh := origin{visit: markedID()}
	if s.MakesIDs && !parent.HasTraceID() {
		// This visit ID shows that no host has an older record of the trace.
		fresh.visit = trail.Mark<<48 | binary.BigEndian.Uint64(span.TraceID[8:])&(1<<47-1)
	}
	if parent.IsRemote() {
		// A later propagator, such as b3, replaces the parent and loses its trail.
		if read, found := span.ParentContext.Value(readParentKey{}).(trace.SpanContext); found && member == "" && keyOf(read) == keyOf(parent) {
			member = read.TraceState().Get(trail.Member)
		}
		fresh.inbound, fresh.isSigned = trail.ParseDown(member).Check(s.Processor.Link.State().Key, span.TraceID)
		isPushed := slices.ContainsFunc(span.Attributes, showsDelivery)
		fresh.isDelivery = fresh.isSigned && isPushed
		if fresh.isSigned || isPushed || span.Kind != trace.SpanKindServer {
			fresh.inbound = trail.ParseDown(fresh.inbound.Text)
		}
	}
	return fresh.String()
}

// IDs makes IDs that show a span or a trace to be the fleet's own.
type IDs struct {
	// Own is the application's generator, or nil. Its trace IDs are left alone.
	Own       sdktrace.IDGenerator
	Processor *Processor
}

// NewIDs implements [sdktrace.IDGenerator].
func (ids IDs) NewIDs(ctx context.Context) (id trace.TraceID, _ trace.SpanID) {
	if own, isClaimed := claim(ctx); isClaimed {
		return own.trace, own.span
	}
	if ids.Own == nil {
		binary.BigEndian.PutUint64(id[:], rand.Uint64()<<32|trail.Mark<<16|trail.Mark)
		binary.BigEndian.PutUint64(id[8:], rand.Uint64())
		state := ids.Processor.Link.State()
		id = state.Key.NameEntry(id, state.Crumb)
	} else {
		id, _ = ids.Own.NewIDs(ctx)
	}
	return id, markedSpanID()
}

// NewSpanID implements [sdktrace.IDGenerator].
func (IDs) NewSpanID(ctx context.Context, _ trace.TraceID) trace.SpanID {
	if own, isClaimed := claim(ctx); isClaimed {
		return own.span
	}
	return markedSpanID()
}

func markedSpanID() (id trace.SpanID) {
	binary.BigEndian.PutUint64(id[:], markedID())
	return id
}

func markedID() uint64 {
	return trail.Mark<<48 | rand.Uint64()>>16
}
