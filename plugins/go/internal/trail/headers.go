package trail

import (
	"encoding/hex"
	"slices"
	"strconv"
	"strings"

	"go.opentelemetry.io/otel/trace"
)

const (
	maxParentLines = 4
	maxMembers     = 32
	maxValueLen    = 256
	maxStateLen    = 512
	longMember     = 128
)

// Find returns the value of the first bt member of a tracestate header, whatever its other members are.
func Find(tracestate string) string {
	for member := range strings.SplitSeq(tracestate, ",") {
		if value, found := strings.CutPrefix(strings.Trim(member, " \t"), Member+"="); found {
			return value
		}
	}
	return ""
}

// Remove returns the lines of a tracestate header without their bt members, and leaves its argument as it is.
func Remove(lines []string) (kept []string) {
	for _, line := range lines {
		others := slices.DeleteFunc(strings.Split(line, ","), func(member string) bool { return Find(member) != "" })
		if len(others) > 0 {
			kept = append(kept, strings.Join(others, ","))
		}
	}
	return kept
}

// Read parses a request's headers, each with its lines joined by commas. Unlike the stock propagator, it keeps the
// trace beside unknown flags or a second traceparent, and the trail beside a malformed member.
func Read(traceparent, tracestate string, key Key) trace.SpanContext {
	hasMany, rest := strings.Contains(traceparent, ","), traceparent
	for range maxParentLines {
		var line string
		line, rest, _ = strings.Cut(rest, ",")
		parent := parseParent(strings.Trim(line, " \t"))
		isCallers := parent.IsValid()
		if isCallers && hasMany {
			_, isCallers = ParseDown(Find(tracestate)).Check(key, parent.TraceID())
		}
		if isCallers {
			return parent.WithTraceState(parseState(tracestate))
		}
	}
	return trace.SpanContext{}
}

func parseParent(line string) trace.SpanContext {
	const length = 55
	if len(line) < length || line[2] != '-' || line[35] != '-' || line[52] != '-' {
		return trace.SpanContext{}
	}
	version, flagDigits := line[:2], line[53:length]
	hasWrongTail := len(line) > length && (version == "00" || line[length] != '-')
	if hasWrongTail || version == "ff" || !isHex(version) || !isHex(flagDigits) {
		return trace.SpanContext{}
	}
	// An ID that cannot be parsed is zero, which makes the context invalid.
	id, _ := trace.TraceIDFromHex(line[3:35])
	span, _ := trace.SpanIDFromHex(line[36:52])
	flags, _ := strconv.ParseUint(flagDigits, 16, 8)
	known := trace.TraceFlags(flags) & (trace.FlagsSampled | trace.FlagsRandom)
	return trace.NewSpanContext(trace.SpanContextConfig{TraceID: id, SpanID: span, TraceFlags: known, Remote: true})
}

// WriteParent returns a traceparent header.
func WriteParent(span trace.SpanContext) string {
	id, own, flags := span.TraceID(), span.SpanID(), span.TraceFlags()&(trace.FlagsSampled|trace.FlagsRandom)
	header := hex.AppendEncode(append(make([]byte, 0, 64), "00-"...), id[:])
	return string(append(hex.AppendEncode(append(header, '-'), own[:]), '-', '0', '0'+byte(flags)))
}

// Names reports whether a traceparent header has this span as its parent.
func Names(traceparent string, span trace.SpanID) bool {
	return span.IsValid() && strings.Contains(traceparent, string(hex.AppendEncode(make([]byte, 0, 16), span[:])))
}

// parseState leaves out each member that is malformed, repeats a key or finds no room.
func parseState(header string) trace.TraceState {
	if value, isFirst := strings.CutPrefix(header, Member+"="); isFirst && len(value) <= maxValueLen && ParseDown(value).Text != "" {
		return WithMember(trace.TraceState{}, value)
	}
	state, err := trace.ParseTraceState(header)
	if err == nil {
		return state
	}
	// Each member costs a parse, so only the first ones are tried.
	members := strings.SplitN(Member+"="+Find(header)+","+header, ",", 2*maxMembers+1)
	state = trace.TraceState{}
	for _, member := range members[:min(len(members), 2*maxMembers)] {
		if longer, err := trace.ParseTraceState(state.String() + "," + strings.Trim(member, " \t")); err == nil {
			state = longer
		}
	}
	return state
}

// WriteState returns a tracestate header with the trail, and as many other vendors' members as W3C allows.
func WriteState(trail string, inbound trace.TraceState) string {
	if inbound.Len() == 1 && inbound.Get(Member) != "" {
		return Member + "=" + trail
	}
	members := []string{Member + "=" + trail}
	length := len(members[0])
	inbound.Walk(func(key, value string) bool {
		if key != Member {
			members = append(members, key+"="+value)
			length += len(key) + len(value) + 2
		}
		return len(members) < maxMembers
	})
	for length > maxStateLen {
		dropped := len(members) - 1
		for place, member := range members {
			if len(member) > longMember {
				dropped = place
			}
		}
		length -= len(members[dropped]) + 1
		members = slices.Delete(members, dropped, dropped+1)
	}
	return strings.Join(members, ",")
}
