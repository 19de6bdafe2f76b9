package trail

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/otel/trace"
)

type vector struct {
	Name, Traceparent, Tracestate, Span, Parent, Trail, Flags, Signature, Reply, Address, Dialled string

	Random, Crumb string
	BootMs        uint64 `json:"boot_ms"`

	TraceID        string `json:"trace_id"`
	TracestateOut  string `json:"tracestate_out"`
	Count, Number  uint32
	Signed, Direct bool
	Replies        []string
}

func TestVectors(t *testing.T) {
	var all struct {
		Own, Key, Echo                   string
		Down, Signed, Hops, Back, Direct []vector
		Numbers, Entries                 []vector
	}
	text, err := os.ReadFile("../../../../docs/trail-vectors.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &all))
	key, _ := hex.DecodeString(all.Key)
	caller, _ := trace.SpanIDFromHex("00f067aa" + all.Echo)
	each := func(vectors []vector, check func(*assert.Assertions, vector)) {
		require.NotEmpty(t, vectors)
		for _, v := range vectors {
			t.Run(v.Name, func(t *testing.T) { check(assert.New(t), v) })
		}
	}

	each(all.Down, func(is *assert.Assertions, v vector) {
		parent := Read(v.Traceparent, v.Tracestate, nil)
		if is.Equal(v.TraceID != "", parent.IsValid()); parent.IsValid() {
			got := []string{parent.TraceID().String(), parent.SpanID().String(), parent.TraceFlags().WithSampled(true).String()}
			is.Equal([]string{v.TraceID, v.Parent, v.Flags}, got)
		}
		down := ParseDown(parent.TraceState().Get(Member))
		span, _ := trace.SpanIDFromHex(v.Span)
		is.Equal(v.Trail, down.Text)
		is.Equal(v.TracestateOut, WriteState(down.Next(span, v.Number, all.Own, ""), parent.TraceState()))
	})
	each(all.Signed, func(is *assert.Assertions, v vector) {
		id, _ := trace.TraceIDFromHex(v.TraceID)
		_, signed := ParseDown(v.Trail).Check(key, id)
		is.Equal(v.Signed, signed)
		is.Equal(v.Signature, Key(key).Sign(id))
	})
	each(all.Hops, func(is *assert.Assertions, v vector) {
		id, down := Read(v.Traceparent, v.Tracestate, key).TraceID(), ParseDown(Find(v.Tracestate))
		wanted, _ := trace.TraceIDFromHex(v.TraceID)
		_, signed := down.Check(key, id)
		reply := down.StrayReply(id)
		if signed {
			reply = down.Reply(all.Own, "", "")
		}
		is.Equal([]any{wanted, v.Signed, strings.ReplaceAll(v.Reply, "TRACE", id.String())}, []any{id, signed, reply})
	})
	each(all.Back, func(is *assert.Assertions, v vector) {
		served := ""
		for _, header := range v.Replies {
			served = ParseBack(header, trace.TraceID{1}, caller).AddTo(served, all.Own)
		}
		is.Equal(v.Reply, ParseDown(Down{}.Next(caller, 1, all.Own, "")).Reply(all.Own, served, v.Address))
	})
	each(all.Numbers, func(is *assert.Assertions, v vector) { is.Equal(v.Number, CallNumber(v.Count, v.BootMs)) })
	each(all.Entries, func(is *assert.Assertions, v vector) {
		random, _ := trace.TraceIDFromHex(v.Random)
		is.Equal(v.TraceID, Key(key).NameEntry(random, v.Crumb).String())
		is.Equal(random, Key(nil).NameEntry(random, v.Crumb))
	})
	each(all.Direct, func(is *assert.Assertions, v vector) {
		is.Equal(v.Direct, ParseBack(v.Reply, trace.TraceID{1}, caller).IsDirect(v.Dialled, all.Own))
	})
}

// Whatever an outsider sends, the next call has a header that a stock SDK accepts.
func FuzzHeaders(f *testing.F) {
	f.Add("00-4bf92f3577b34da6a3ce929d0e0e4736-b7ac67aa0ba902b7-01", "a=1,=,bt=1b7ac67aa0ba902b71.BBBBBBBBBBBBTTWAtzlw", "1BBBBBBBBBBBB.a:1")
	f.Fuzz(func(t *testing.T, traceparent, tracestate, reply string) {
		parent := Read(traceparent, tracestate, make(Key, 16))
		down := ParseDown(Find(tracestate))
		down.StrayReply(parent.TraceID())
		back := ParseBack(reply, parent.TraceID(), parent.SpanID())
		back.IsDirect(back.address, UnknownCrumb)
		assert.Zero(t, len(back.AddTo("", UnknownCrumb))%crumbLen)
		header := WriteState(down.Next(trace.SpanID{1}, 1, UnknownCrumb, ""), parent.TraceState())
		_, err := trace.ParseTraceState(header)
		assert.NoError(t, err)
		assert.LessOrEqual(t, len(header), maxStateLen)
	})
}
