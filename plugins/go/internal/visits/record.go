package visits

import (
	"time"

	"backtrail/internal/otlp"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/sdk/instrumentation"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
)

// readable is an open span or a record.
type readable interface {
	Name() string
	SpanKind() trace.SpanKind
	text(attribute.Key) string
}

// record is a span's content. Once its span has ended it never changes, so the agent's outlet and the application's
// processors read it with no lock and no copy.
type record struct {
	// ReadOnlySpan is nil. It gives the type the private method by which the SDK knows its spans.
	sdktrace.ReadOnlySpan
	tracer      *tracer
	own, parent trace.SpanContext
	kind        trace.SpanKind
	name        string
	start, end  time.Time
	status      sdktrace.Status
	attributes  otlp.Pairs
	// isCopy gives the span the stamp by which the agent ignores an exporter's copy.
	isCopy            bool
	dropped, children int32
	// details is nil unless there are events or links.
	details sdktrace.ReadOnlySpan
}

func (r *record) Name() string                   { return r.name }
func (r *record) SpanContext() trace.SpanContext { return r.own }
func (r *record) Parent() trace.SpanContext      { return r.parent }
func (r *record) SpanKind() trace.SpanKind       { return r.kind }
func (r *record) StartTime() time.Time           { return r.start }
func (r *record) EndTime() time.Time             { return r.end }
func (r *record) Status() sdktrace.Status        { return r.status }
func (r *record) DroppedAttributes() int         { return int(r.dropped) }
func (r *record) ChildSpanCount() int            { return int(r.children) }
func (r *record) Resource() *resource.Resource   { return r.tracer.processor.settings.Resource }

func (r *record) InstrumentationScope() instrumentation.Scope   { return r.tracer.scope }
func (r *record) InstrumentationLibrary() instrumentation.Scope { return r.tracer.scope }

func (r *record) Events() []sdktrace.Event { return detail(r, sdktrace.ReadOnlySpan.Events) }
func (r *record) Links() []sdktrace.Link   { return detail(r, sdktrace.ReadOnlySpan.Links) }
func (r *record) DroppedEvents() int       { return detail(r, sdktrace.ReadOnlySpan.DroppedEvents) }
func (r *record) DroppedLinks() int        { return detail(r, sdktrace.ReadOnlySpan.DroppedLinks) }

func (r *record) Attributes() []attribute.KeyValue {
	if r.isCopy {
		return r.attributes.AppendTo([]attribute.KeyValue{attribute.String(otlp.StampKey, "copy")})
	}
	return r.attributes.AppendTo(nil)
}

// text returns the attribute as text, or nothing.
func (r *record) text(key attribute.Key) string { return r.attributes.Get(key).String() }

// with returns a copy that also has these attributes, whatever the limits are.
func (r record) with(pairs ...attribute.KeyValue) *record {
	r.attributes = r.attributes.Clone()
	for i := range pairs {
		r.attributes.Set(&pairs[i], -1)
	}
	return &r
}

// decoded is the record as the application's processors get it, since each may ask for the attributes many times.
type decoded struct {
	*record
	list func() []attribute.KeyValue
}

func (d decoded) Attributes() []attribute.KeyValue { return d.list() }

func detail[T any](r *record, read func(sdktrace.ReadOnlySpan) T) (none T) {
	if r.details == nil {
		return none
	}
	return read(r.details)
}
