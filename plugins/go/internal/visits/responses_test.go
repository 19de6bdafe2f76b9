package visits

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"go.opentelemetry.io/otel/propagation"

	"backtrail/internal/otlp"
	"backtrail/internal/trail"
)

type injector struct {
	processor *Processor
	span      *place
	carrier   propagation.MapCarrier
}

func (i injector) Inject() bool { return i.processor.injectIntoResponse(i.span, i.carrier) }

func middleware(i injector, handler func() bool) []bool { return []bool{handler(), i.Inject()} }

func TestOnlyTheMiddlewaresOwnInjectIsIntoItsResponse(t *testing.T) {
	for _, callers := range []**regexp.Regexp{&responders, &lackHandler} {
		assert.Regexp(t, *callers, "github.com/gofiber/contrib/otelfiber/v2.Middleware.func1")
		defer func(stock *regexp.Regexp) { *callers = stock }(*callers)
		*callers = regexp.MustCompile(`\.middleware$`)
	}
	i := injector{&Processor{}, &place{source: &otlp.Source{}}, propagation.MapCarrier{trail.ReplyHeader: "copied"}}
	i.span.request = i.span
	assert.Equal(t, []bool{false, true}, middleware(i, func() bool { return i.Inject() }))
	assert.Empty(t, i.carrier.Get(trail.ReplyHeader))
}
