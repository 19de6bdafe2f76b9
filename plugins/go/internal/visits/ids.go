package visits

import (
	"context"
	"encoding/binary"
	"math/rand/v2"

	"go.opentelemetry.io/otel/trace"

	"backtrail/internal/trail"
)

// newTraceID shows the trace to be the fleet's own, unless the application has a generator.
func (p *Processor) newTraceID(ctx context.Context) (id trace.TraceID) {
	if p.settings.IDs != nil {
		id, _ = p.settings.IDs.NewIDs(ctx)
		return id
	}
	binary.BigEndian.PutUint64(id[:], rand.Uint64()<<32|trail.Mark<<16|trail.Mark)
	binary.BigEndian.PutUint64(id[8:], rand.Uint64())
	state := p.Link.State()
	return state.Key.NameEntry(id, state.Crumb)
}

// firstVisitID shows that no host has an older record of the trace.
func firstVisitID(id trace.TraceID) uint64 {
	return trail.Mark<<48 | binary.BigEndian.Uint64(id[8:])&(1<<47-1)
}

func markedSpanID() (id trace.SpanID) {
	binary.BigEndian.PutUint64(id[:], markedID())
	return id
}

func markedID() uint64 {
	return trail.Mark<<48 | rand.Uint64()>>16
}
