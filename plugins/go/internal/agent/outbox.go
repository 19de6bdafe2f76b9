package agent

import (
	"crypto/rand"
	"errors"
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
	express         express
	mu              sync.Mutex
	lines           []unsent
	bytes           int
	droppedFailures int
	hasDropped      bool
	// heir takes every line once it is set.
	heir Outlet
	// mirror gets a copy of each line until an agent shows whether it reads that spool.
	mirror *spool
}

type unsent struct {
	source *otlp.Source
	visit  uint64
	span   []byte
	// rest has no bytes, and an Entry only if that has failed.
	rest Line
}

func requestOf(lines []unsent) []byte {
	spans := map[*otlp.Source][][]byte{}
	for _, line := range lines {
		spans[line.source] = append(spans[line.source], line.span)
	}
	return otlp.Request(spans)
}

func (*outbox) DelayMs() uint64 { return 700 }

func (o *outbox) Write(line Line) {
	own := unsent{source: line.Source, visit: line.Visit.Number, span: slices.Clone(line.Bytes[LinePrefixLen:])}
	if line.Bytes = nil; !line.isFailure() {
		line.Entry = nil
	}
	own.rest = line
	if earlier, isKept := o.keep(own); isKept && line.Entry != nil {
		o.express.send(own, earlier)
		select {
		case o.hurry <- struct{}{}:
		default:
		}
	}
}

// keep returns the lines that were waiting already. No line is changed once it is in the list.
func (o *outbox) keep(line unsent) (earlier []unsent, isKept bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.heir != nil {
		line.passTo(o.heir)
		return nil, false
	}
	if o.mirror != nil {
		line.passTo(o.mirror)
	}
	excess, isFailure := o.bytes+len(line.span)-maxUnsent, line.rest.Entry != nil
	if earlier, isKept = o.lines, excess <= 0 || isFailure && excess <= failuresRoom; isKept {
		o.add(line)
	} else if isFailure {
		o.droppedFailures++
	}
	o.hasDropped = o.hasDropped || !isKept
	return earlier, isKept
}

// handOver gives a spool the visits that began before it, since posting them would mark the host as having an exporter.
// Call it only if nothing has been posted. An outbox that has dropped a line needs that mark, and is posted.
func (o *outbox) handOver(heir Outlet) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.mirror != nil && heir == o.mirror {
		o.lines, o.droppedFailures, o.hasDropped = nil, 0, false
	}
	if o.hasDropped {
		return
	}
	o.heir = heir
	for _, line := range o.lines {
		line.passTo(heir)
	}
	o.lines, o.bytes = nil, 0
}

// takeBack is for a process that has lost its spool.
func (o *outbox) takeBack() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.heir = nil
}

func (o *outbox) mirrorTo(mirror *spool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.mirror = mirror
	for _, line := range o.lines {
		line.passTo(mirror)
	}
}

func (o *outbox) endMirror() (mirror *spool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	mirror, o.mirror = o.mirror, nil
	return mirror
}

func (o *outbox) countLoss() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.mirror != nil {
		o.mirror.countLoss()
	}
}

func (line unsent) passTo(outlet Outlet) {
	line.rest.Bytes = append(make([]byte, LinePrefixLen), line.span...)
	outlet.Write(line.rest)
}

func (o *outbox) add(line unsent) {
	o.lines = append(o.lines, line)
	o.bytes += len(line.span)
}

// send posts the lines, and keeps them if that fails. Only one send may run at a time.
func (o *outbox) send(own *otlp.Source, post func(request []byte) error) error {
	return o.sendOldest(o.waiting(own), post)
}

// sendOldest halves a request that is refused. It drops a line that is refused alone, since that would hold up all others.
func (o *outbox) sendOldest(lines []unsent, post func(request []byte) error) error {
	if len(lines) == 0 {
		return nil
	}
	err := post(requestOf(lines))
	if err != nil && !errors.Is(err, errRefused) {
		return err
	}
	if half := len(lines) / 2; err != nil && half > 0 {
		if err := o.sendOldest(lines[:half], post); err != nil {
			return err
		}
		return o.sendOldest(lines[half:], post)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if err != nil && lines[0].rest.Entry != nil {
		o.droppedFailures++
	}
	for _, line := range lines {
		o.bytes -= len(line.span)
	}
	o.lines = slices.Clone(o.lines[len(lines):])
	return nil
}

func (o *outbox) waiting(own *otlp.Source) []unsent {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.droppedFailures > 0 {
		// The agent knows a note that is sent again by its random trace ID.
		var id trace.TraceID
		rand.Read(id[:])
		o.add(unsent{source: own, span: otlp.AppendNote(nil, id, "", fmt.Append(nil, "dropped ", o.droppedFailures))})
		o.droppedFailures = 0
	}
	return o.lines
}
