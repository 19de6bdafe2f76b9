package failure

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"
	"go.opentelemetry.io/otel/trace"
)

func TestVectors(t *testing.T) {
	var all struct {
		Cases []struct {
			Name, Status, Kind, Parent string
			Attributes                 map[string]any
			Exception                  []string
			Failed                     bool
		}
	}
	text, err := os.ReadFile("../../../../docs/failure-vectors.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &all))
	require.NotEmpty(t, all.Cases)
	for _, v := range all.Cases {
		span := tracetest.SpanStub{
			Status:   sdktrace.Status{Code: map[string]codes.Code{"ok": codes.Ok, "error": codes.Error}[v.Status]},
			SpanKind: map[string]trace.SpanKind{"": trace.SpanKindServer, "consumer": trace.SpanKindConsumer}[v.Kind],
		}
		if v.Parent != "none" {
			span.Parent = span.Parent.WithTraceID(trace.TraceID{1}).WithSpanID(trace.SpanID{1}).WithRemote(v.Parent == "remote")
		}
		if v.Exception != nil {
			span.Events = []sdktrace.Event{{Name: "exception"}}
		}
		for key, value := range v.Attributes {
			switch value := value.(type) {
			case string:
				span.Attributes = append(span.Attributes, attribute.String(key, value))
			case bool:
				span.Attributes = append(span.Attributes, attribute.Bool(key, value))
			default:
				span.Attributes = append(span.Attributes, attribute.Int(key, int(value.(float64))))
			}
		}
		assert.Equal(t, v.Failed, HasFailed(span.Snapshot()), v.Name)
	}
}
