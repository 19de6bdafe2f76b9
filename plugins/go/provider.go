package backtrail

import (
	"context"
	"errors"
	"reflect"
	"sync"

	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	"go.opentelemetry.io/otel/trace/embedded"

	"backtrail/internal/visits"
)

const unreadableSDK = "the plug-in cannot read the settings or span processors of this version of the SDK"

// Provider has the methods of [sdktrace.TracerProvider]. Its spans are the plug-in's own, and the application's span
// processors get them as they would the SDK's.
type Provider struct {
	embedded.TracerProvider
	processor *visits.Processor
	// asked makes no spans. An SDK option cannot be read, so this shows what the options and the environment ask for.
	// It also flushes the application's processors, and shuts them down.
	asked *sdktrace.TracerProvider
	mu    sync.Mutex
}

func newProvider(options []sdktrace.TracerProviderOption) *Provider {
	p := &Provider{asked: sdktrace.NewTracerProvider(options...)}
	from, hasResource := field[*resource.Resource](p.asked, "resource")
	sampler, hasSampler := field[sdktrace.Sampler](p.asked, "sampler")
	ids, hasIDs := field[sdktrace.IDGenerator](p.asked, "idGenerator")
	limits, hasLimits := field[sdktrace.SpanLimits](p.asked, "spanLimits")
	ignoresPanics, _ := field[bool](p.asked, "panicRecordingDisabled")
	always := sdktrace.AlwaysSample()
	if hasSampler && (sampler.Description() == always.Description() || sampler.Description() == sdktrace.ParentBased(always).Description()) {
		sampler = nil
	}
	if usual, _ := field[sdktrace.IDGenerator](sdktrace.NewTracerProvider(), "idGenerator"); reflect.TypeOf(ids) == reflect.TypeOf(usual) {
		ids = nil
	}
	if !hasLimits {
		limits = sdktrace.NewSpanLimits()
	}
	p.processor = visits.NewProcessor(visits.Settings{
		Provider: p, Resource: from, Sampler: sampler, IDs: ids, Limits: limits, RecordsPanics: !ignoresPanics,
	})
	if !hasResource || !hasSampler || !hasIDs || !hasLimits {
		p.reportUnreadable()
	}
	p.readProcessors()
	return p
}

// Tracer implements [trace.TracerProvider].
func (p *Provider) Tracer(name string, options ...trace.TracerOption) trace.Tracer {
	return p.processor.Tracer(name, options...)
}

// RegisterSpanProcessor adds a processor.
func (p *Provider) RegisterSpanProcessor(added sdktrace.SpanProcessor) {
	p.asked.RegisterSpanProcessor(added)
	p.readProcessors()
}

// UnregisterSpanProcessor removes a processor, and shuts it down.
func (p *Provider) UnregisterSpanProcessor(removed sdktrace.SpanProcessor) {
	p.asked.UnregisterSpanProcessor(removed)
	p.readProcessors()
}

// ForceFlush sends what waits in the application's processors, and what waits for the agent.
func (p *Provider) ForceFlush(ctx context.Context) error {
	return errors.Join(p.asked.ForceFlush(ctx), p.processor.ForceFlush(ctx))
}

// Shutdown flushes as ForceFlush does. No span is recorded afterwards.
func (p *Provider) Shutdown(ctx context.Context) error {
	return errors.Join(p.processor.Shutdown(ctx), p.asked.Shutdown(ctx))
}

func (p *Provider) readProcessors() {
	p.mu.Lock()
	defer p.mu.Unlock()
	// Reflection panics if the SDK keeps its processors in another way.
	defer func() {
		if recover() != nil {
			p.reportUnreadable()
		}
	}()
	list := reflect.ValueOf(p.asked).Elem().FieldByName("spanProcessors")
	states := reflect.NewAt(list.Type(), list.Addr().UnsafePointer()).MethodByName("Load").Call(nil)[0].Elem()
	var found []sdktrace.SpanProcessor
	for _, state := range states.Seq2() {
		listener, isRead := field[sdktrace.SpanProcessor](state.Interface(), "sp")
		if !isRead {
			panic(unreadableSDK)
		}
		found = append(found, listener)
	}
	p.processor.SetListeners(found)
}

func (p *Provider) reportUnreadable() {
	visits.Warn(errors.New(unreadableSDK))
	p.processor.Link.ReportUnfit(unreadableSDK)
}

// field returns a private field of the struct that owner points to.
func field[T any](owner any, name string) (value T, found bool) {
	private := reflect.ValueOf(owner).Elem().FieldByName(name)
	if !private.IsValid() || private.Type() != reflect.TypeFor[T]() {
		return value, false
	}
	return *(*T)(private.Addr().UnsafePointer()), true
}
