package otlp

import (
	"iter"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"
	"google.golang.org/protobuf/encoding/protowire"
)

// ReadOutcome reads back a span's stamp, and as much of the span as shows whether an entry has failed.
func ReadOutcome(encoded []byte) (stamp string, _ sdktrace.ReadOnlySpan) {
	var span tracetest.SpanStub
	for field := range fields(encoded) {
		switch field.number {
		case 9:
			pair := readPair(field)
			if span.Attributes = append(span.Attributes, pair); pair.Key == StampKey {
				stamp = pair.Value.AsString()
			}
		case 11:
			span.Events = append(span.Events, sdktrace.Event{Name: string(field.inner(2).bytes)})
		case 15:
			span.Status.Code = map[uint64]codes.Code{1: codes.Ok, 2: codes.Error}[field.inner(3).integer]
		}
	}
	return stamp, span.Snapshot()
}

func readPair(pair field) attribute.KeyValue {
	key, value := attribute.Key(pair.inner(1).bytes), pair.inner(2)
	if integer := value.inner(3); integer.number != 0 {
		return key.Int64(int64(integer.integer))
	}
	if truth := value.inner(2); truth.number != 0 {
		return key.Bool(truth.integer != 0)
	}
	return key.String(string(value.inner(1).bytes))
}

type field struct {
	number  protowire.Number
	integer uint64
	bytes   []byte
}

// inner returns the zero value if the message lacks the field.
func (message field) inner(number protowire.Number) field {
	for found := range fields(message.bytes) {
		if found.number == number {
			return found
		}
	}
	return field{}
}

// fields stops at the first that is malformed.
func fields(message []byte) iter.Seq[field] {
	return func(yield func(field) bool) {
		for {
			number, kind, length := protowire.ConsumeField(message)
			if length < 0 {
				return
			}
			found, content := field{number: number}, message[protowire.SizeTag(number):length]
			if kind == protowire.BytesType {
				found.bytes, _ = protowire.ConsumeBytes(content)
			} else {
				found.integer, _ = protowire.ConsumeVarint(content)
			}
			if message = message[length:]; !yield(found) {
				return
			}
		}
	}
}
