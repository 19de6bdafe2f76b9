package agent

import (
	"crypto/rand"
	"fmt"
	"slices"
	"sync"

	"go.opentelemetry.io/otel/trace"

	"backtrail/internal/otlp"
)

const maxUnsent = 16 << 20

// outbox is the outlet of a process that cannot reach the agent's folder. Its lines wait to be posted.
// A line that finds it full leaves its visit short.
type outbox struct {
	// hurry tells the link that a request may have failed.
	hurry           chan struct{}
	mu              sync.Mutex
	spans           map[*otlp.Source][][]byte
	bytes           int
	droppedFailures int
}

func (*outbox) DelayMs() uint64 { return 700 }

func (o *outbox) Write(line Line) {
	isFailure, room := line.isFailure(), maxUnsent
	o.mu.Lock()
	defer o.mu.Unlock()
	if isFailure {
		room += failuresRoom
		select {
		case o.hurry <- struct{}{}:
		default:
		}
	}
	if o.bytes+len(line.Bytes) <= room {
		o.add(line.Source, slices.Clone(line.Bytes[LinePrefixLen:]))
	} else if isFailure {
		o.droppedFailures++
	}
}

func (o *outbox) add(source *otlp.Source, span []byte) {
	o.spans[source] = append(o.spans[source], span)
	o.bytes += len(span)
}

// send posts the lines, and keeps them if that fails. Only one send may run at a time.
func (o *outbox) send(own *otlp.Source, post func(request []byte) error) error {
	spans, bytes := o.take(own)
	if len(spans) == 0 {
		return nil
	}
	err := post(otlp.Request(spans))
	o.mu.Lock()
	defer o.mu.Unlock()
	if err == nil {
		o.bytes -= bytes
		return nil
	}
	for source, earlier := range spans {
		o.spans[source] = append(earlier, o.spans[source]...)
	}
	return err
}

func (o *outbox) take(own *otlp.Source) (spans map[*otlp.Source][][]byte, bytes int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.droppedFailures > 0 {
		// The agent knows a note that is sent again by its random trace ID.
		var id trace.TraceID
		rand.Read(id[:])
		o.add(own, otlp.AppendNote(nil, id, "", fmt.Append(nil, "dropped ", o.droppedFailures)))
	}
	spans, o.spans, o.droppedFailures = o.spans, map[*otlp.Source][][]byte{}, 0
	return spans, o.bytes
}
