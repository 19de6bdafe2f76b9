package visits

import (
	"maps"
	"net/http"
	"slices"
)

// Headers is the carrier of the plug-in's own HTTP hooks. It is cheaper than the stock one, which makes each name
// canonical afresh.
type Headers struct {
	Header http.Header
	// Dialled is an outgoing request's host and port. Reading them off its span would make the SDK copy the attributes.
	Dialled string
}

func canonical(name string) string {
	switch name {
	case "traceparent":
		return "Traceparent"
	case "tracestate":
		return "Tracestate"
	case "baggage":
		return "Baggage"
	}
	return http.CanonicalHeaderKey(name)
}

// Values implements [propagation.ValuesGetter].
func (h *Headers) Values(name string) []string { return h.Header[canonical(name)] }

// Get implements [propagation.TextMapCarrier].
func (h *Headers) Get(name string) string {
	if lines := h.Values(name); len(lines) > 0 {
		return lines[0]
	}
	return ""
}

// Set implements [propagation.TextMapCarrier].
func (h *Headers) Set(name, value string) { h.Header[canonical(name)] = []string{value} }

// Keys implements [propagation.TextMapCarrier].
func (h *Headers) Keys() []string { return slices.Collect(maps.Keys(h.Header)) }
