// Package otlp writes spans as OTLP protobuf. It builds no messages first, which is most of what an exporter costs.
package otlp

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/sdk/instrumentation"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	"google.golang.org/protobuf/encoding/protowire"

	"backtrail/internal/trail"
)

// StampKey is the attribute that carries a visit's records.
const StampKey = "backtrail.visit"

// The agent takes a span of 16 MiB. Past maxSpanLen, attributes, events and links are counted as dropped.
const (
	maxSpanLen = 15 << 20
	maxTextLen = 256 << 10
	// A value that is nested deeper is written as empty. The agent would refuse the whole request.
	maxDepth = 30
)

// Source is a resource and a scope.
type Source struct {
	// The fields of a ResourceSpans and of a ScopeSpans, without their children.
	resource, scope []byte
}

// NewSource encodes a resource and a scope.
func NewSource(from *resource.Resource, scope instrumentation.Scope) *Source {
	var ofResource, ofScope []byte
	for _, pair := range from.Attributes() {
		ofResource = appendPair(ofResource, 1, pair)
	}
	ofScope = appendBytes(appendBytes(ofScope, 1, scope.Name), 2, scope.Version)
	for _, pair := range scope.Attributes.ToSlice() {
		ofScope = appendPair(ofScope, 3, pair)
	}
	return &Source{
		resource: appendBytes(appendBytes(nil, 1, ofResource), 3, from.SchemaURL()),
		scope:    appendBytes(appendBytes(nil, 1, ofScope), 3, scope.SchemaURL),
	}
}

// WithoutResource returns the scope alone. In a spool, that has the resource of the first source.
func (source *Source) WithoutResource() *Source { return &Source{scope: source.scope} }

// ResourceSpans returns that message, with these encoded spans.
func (source *Source) ResourceSpans(spans ...[]byte) []byte {
	out, start := open(slices.Clone(source.resource), 2)
	out = append(out, source.scope...)
	for _, span := range spans {
		out = appendBytes(out, 2, span)
	}
	return finish(out, start)
}

// Request returns an export request.
func Request(spans map[*Source][][]byte) (out []byte) {
	for source, ofSource := range spans {
		out = appendBytes(out, 1, source.ResourceSpans(ofSource...))
	}
	return out
}

// AppendNote appends a span that only carries a stamp.
func AppendNote(out []byte, id trace.TraceID, name string, stamp []byte) []byte {
	out = appendBytes(appendBytes(out, 1, id[:]), 2, "any span")
	if name != "" {
		out = appendBytes(out, 5, name)
	}
	return appendStamp(out, stamp)
}

// AppendSpan appends the span with these attributes and this stamp.
//
// A span that began before the agent was known has no stamp of its own, so the agent may also keep an exporter's copy.
// Such a span keeps its whole trace state, since only equal copies count once.
func AppendSpan(out []byte, span sdktrace.ReadOnlySpan, attributes *Pairs, isSoleCopy bool, stamp []byte) []byte {
	limit := len(out) + maxSpanLen
	own, parent := span.SpanContext(), span.Parent()
	out = appendContext(out, own, isSoleCopy)
	if id := parent.SpanID(); id.IsValid() {
		out = appendBytes(out, 4, id[:])
	}
	out = appendNumber(appendBytes(out, 5, cut(span.Name())), 6, uint64(span.SpanKind()))
	out = appendStamp(appendTime(appendTime(out, 7, span.StartTime()), 8, span.EndTime()), stamp)
	out = attributes.write(out, span.DroppedAttributes(), limit)
	if events, dropped := span.Events(), span.DroppedEvents(); len(events)+dropped > 0 {
		out = appendList(out, 11, events, appendEvent, dropped, limit)
	}
	if links, dropped := span.Links(), span.DroppedLinks(); len(links)+dropped > 0 {
		addLink := func(out []byte, field uint64, link sdktrace.Link) []byte {
			return appendLink(out, field, link, isSoleCopy)
		}
		out = appendList(out, 13, links, addLink, dropped, limit)
	}
	return appendFlags(appendStatus(out, span.Status()), 16, own.TraceFlags(), parent.IsRemote())
}

// appendList appends the items that fit, and in the next field the number of all others.
func appendList[T any](out []byte, field uint64, items []T, add func([]byte, uint64, T) []byte, dropped, limit int) []byte {
	for _, item := range items {
		before := len(out)
		if out = add(out, field, item); len(out) > limit {
			out = out[:before]
			dropped++
		}
	}
	if dropped > 0 {
		out = appendNumber(out, field+1, uint64(dropped))
	}
	return out
}

func appendContext(out []byte, of trace.SpanContext, hidesOrigin bool) []byte {
	id, span, state := of.TraceID(), of.SpanID(), of.TraceState()
	out = appendBytes(appendBytes(out, 1, id[:]), 2, span[:])
	// A local span's bt member is the plug-in's own note, and no trail.
	if hidesOrigin && !of.IsRemote() && state.Get(trail.Member) != "" {
		if state.Len() == 1 {
			return out
		}
		state = state.Delete(trail.Member)
	}
	return appendBytes(out, 3, state.String())
}

func appendEvent(out []byte, field uint64, event sdktrace.Event) []byte {
	out, start := open(out, field)
	out = appendBytes(appendTime(out, 1, event.Time), 2, event.Name)
	return finish(appendList(out, 3, event.Attributes, appendPair, event.DroppedAttributeCount, start+maxSpanLen), start)
}

func appendLink(out []byte, field uint64, link sdktrace.Link, hidesOrigin bool) []byte {
	out, start := open(out, field)
	out = appendList(appendContext(out, link.SpanContext, hidesOrigin), 4, link.Attributes, appendPair, link.DroppedAttributeCount, math.MaxInt)
	return finish(appendFlags(out, 6, link.SpanContext.TraceFlags(), link.SpanContext.IsRemote()), start)
}

func appendStatus(out []byte, status sdktrace.Status) []byte {
	if status.Code == codes.Unset {
		return out
	}
	// Go's API numbers the two codes the other way round.
	out, start := open(out, 15)
	if status.Code == codes.Ok {
		return finish(appendNumber(out, 3, 1), start)
	}
	return finish(appendNumber(appendBytes(out, 2, cut(status.Description)), 3, 2), start)
}

func appendFlags(out []byte, field uint64, flags trace.TraceFlags, isRemote bool) []byte {
	const knowsIfRemote, remote = 0x100, 0x200
	bits := uint32(flags) | knowsIfRemote
	if isRemote {
		bits |= remote
	}
	return binary.LittleEndian.AppendUint32(binary.AppendUvarint(out, field<<3|5), bits)
}

func appendStamp(out, stamp []byte) []byte {
	valueLen := 1 + protowire.SizeBytes(len(stamp))
	out = appendLength(out, attributesField, 2+len(StampKey)+1+protowire.SizeBytes(valueLen))
	return appendBytes(appendLength(appendBytes(out, 1, StampKey), 2, valueLen), 1, stamp)
}

func appendPair(out []byte, field uint64, pair attribute.KeyValue) []byte {
	if pair.Key == StampKey {
		return out
	}
	return appendNestedPair(out, field, pair, 0)
}

func appendNestedPair(out []byte, field uint64, pair attribute.KeyValue, depth int) []byte {
	out, start := open(out, field)
	return finish(appendValue(appendBytes(out, 1, pair.Key), 2, pair.Value, depth), start)
}

func appendValue(out []byte, field uint64, value attribute.Value, depth int) []byte {
	if depth >= maxDepth {
		value = attribute.Value{}
	}
	out, start := open(out, field)
	switch value.Type() {
	case attribute.EMPTY:
	case attribute.STRING:
		out = appendBytes(out, 1, value.AsString())
	case attribute.BOOL:
		if out = appendNumber(out, 2, 0); value.AsBool() {
			out[len(out)-1] = 1
		}
	case attribute.INT64:
		out = appendNumber(out, 3, uint64(value.AsInt64()))
	case attribute.FLOAT64:
		out = appendFixed(out, 4, math.Float64bits(value.AsFloat64()))
	case attribute.BOOLSLICE:
		out = appendArray(out, depth, value.AsBoolSlice(), attribute.BoolValue)
	case attribute.INT64SLICE:
		out = appendArray(out, depth, value.AsInt64Slice(), attribute.Int64Value)
	case attribute.FLOAT64SLICE:
		out = appendArray(out, depth, value.AsFloat64Slice(), attribute.Float64Value)
	case attribute.STRINGSLICE:
		out = appendArray(out, depth, value.AsStringSlice(), attribute.StringValue)
	case attribute.SLICE:
		out = appendArray(out, depth, value.AsSlice(), func(item attribute.Value) attribute.Value { return item })
	case attribute.MAP:
		pairs, list := open(out, 6)
		for _, pair := range value.AsMap() {
			pairs = appendNestedPair(pairs, 1, pair, depth+1)
		}
		out = finish(pairs, list)
	case attribute.BYTESLICE:
		out = appendBytes(out, 7, value.AsByteSlice())
	default:
		out = appendBytes(out, 1, value.String())
	}
	return finish(out, start)
}

func appendArray[T any](out []byte, depth int, items []T, toValue func(T) attribute.Value) []byte {
	out, start := open(out, 5)
	for _, item := range items {
		out = appendValue(out, 1, toValue(item), depth+1)
	}
	return finish(out, start)
}

func appendTime(out []byte, field uint64, at time.Time) []byte {
	return appendFixed(out, field, uint64(max(at.UnixNano(), 0)))
}

func cut(text string) string {
	return text[:min(len(text), maxTextLen)]
}
