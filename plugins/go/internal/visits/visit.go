package visits

import (
	"encoding/binary"
	"strconv"
	"strings"
	"sync"
	"time"

	"go.opentelemetry.io/otel/trace"

	"backtrail/internal/agent"
	"backtrail/internal/otlp"
	"backtrail/internal/trail"
)

// The roles of a span in its visit, as plugins/README.md gives them.
const (
	roleEntry     = "entry"
	roleCancelled = "cancelled"
	roleTop       = "top"
	roleSpan      = "span"
	roleNote      = "note"
)

// streamMarker names the span which shows that a response has begun.
const streamMarker = "http send"

type buffers struct{ stamp, line []byte }

var spareBuffers = sync.Pool{New: func() any { return &buffers{line: make([]byte, 1024)} }}

// visit is one stay of a request in this process, from its first span's start to its last span's end.
// Its beginning and each call are written before the application goes on. A reply waits for the next line.
//
// All methods but enter need the lock.
type visit struct {
	id        agent.VisitID
	origin    origin
	source    *otlp.Source
	outlet    agent.Outlet
	processor *Processor
	// isLate says that the visit is for work under a span that had ended.
	isLate bool

	mu                   sync.Mutex
	open, calls, records uint32
	hasWritten, isEntry  bool
	served               string
	// pending has the lines for the next stamp.
	pending []byte
	// room holds the usual pending lines.
	room [136]byte
}

// begin opens the visit for one span or call.
func (v *visit) begin(isEntry bool, start time.Time, parent uint64, inbound, operation string) {
	v.open, v.isEntry = 1, isEntry
	line := append(v.room[:0], either(isEntry, "begin entry", "begin inner")...)
	line = appendNumber(line, uint64(max(start.UnixNano(), 0)), 10)
	line = appendNumber(strconv.AppendUint(append(line, '/'), v.processor.bootMs(), 10), parent, 16)
	operation = strings.ReplaceAll(operation[:min(len(operation), 255)], "\n", " ")
	v.pending = append(appendWord(appendWord(line, inbound), operation), '\n')
	v.write(roleNote, v.source, nil)
}

// enter keeps the visit open until a matching leave, unless the visit has ended.
func (v *visit) enter() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.open > 0 {
		v.open++
	}
	return v.open > 0
}

// leave ends the visit in the next line, if nothing else keeps it open.
func (v *visit) leave() {
	if v.open--; v.open == 0 {
		v.pending = append(appendNumber(append(v.pending, "end"...), uint64(v.records), 10), '\n')
	}
}

// addCall returns the call's number.
func (v *visit) addCall(span trace.SpanID, isMessage bool, dialled string) uint32 {
	v.calls++
	v.records++
	call := trail.CallNumber(v.calls, v.processor.bootMs())
	line := appendNumber(append(v.pending, either(isMessage, "call message", "call request")...), number(span), 16)
	v.pending = append(appendWord(appendNumber(line, uint64(call), 10), dialled), " \n"...)
	return call
}

func (v *visit) addReply(call uint32, back trail.Back, isDirect bool) {
	v.records++
	line := appendNumber(append(v.pending, either(isDirect, "reply direct", "reply indirect")...), uint64(call), 10)
	v.pending = append(appendWord(line, back.Text), '\n')
}

// write sends the pending lines on the span, or on a note if there is none.
func (v *visit) write(role string, source *otlp.Source, span *record) {
	b := spareBuffers.Get().(*buffers)
	head := appendWord(appendNumber(append(b.stamp[:0], '1'), v.id.Number, 16), role)
	b.stamp = append(append(append(appendNumber(head, v.outlet.DelayMs(), 10), '\n'), v.pending...), '.')
	line := agent.Line{Source: source, Visit: v.id, Begins: !v.hasWritten, Ends: v.open == 0}
	line.IsUnanswered, line.Answers = line.Begins && v.isEntry, role == roleSpan && span != nil && span.name == streamMarker
	v.pending, v.hasWritten = v.pending[:0], true
	if span == nil {
		b.line = otlp.AppendNote(b.line[:agent.LinePrefixLen], v.id.Trace, "", b.stamp)
	} else {
		b.line = otlp.AppendSpan(b.line[:agent.LinePrefixLen], span, &span.attributes, span.isCopy, b.stamp)
	}
	if line.Bytes = b.line; span != nil && (role == roleEntry || role == roleCancelled) {
		line.Entry = span
	}
	v.outlet.Write(line)
	if cap(b.line) <= 64<<10 {
		spareBuffers.Put(b)
	}
}

func appendWord(line []byte, word string) []byte {
	return append(append(line, ' '), word...)
}

func appendNumber(line []byte, number uint64, base int) []byte {
	return strconv.AppendUint(append(line, ' '), number, base)
}

func number(id trace.SpanID) uint64 {
	return binary.BigEndian.Uint64(id[:])
}

func either(condition bool, yes, no string) string {
	if condition {
		return yes
	}
	return no
}
