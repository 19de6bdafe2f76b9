package visits

import (
	"regexp"
	"runtime"

	"go.opentelemetry.io/otel/propagation"

	"backtrail/internal/trail"
)

var (
	propagators = regexp.MustCompile(`\.Inject$`)
	// Under its own server span, each of these middlewares injects only into the response.
	responders  = regexp.MustCompile(`^(github\.com/gofiber/contrib/|connectrpc\.com/otelconnect)`)
	lackHandler = regexp.MustCompile(`^github\.com/gofiber/contrib/`)
)

// injectIntoResponse reports whether the Inject that calls it is no call. The handler may inject under the same span.
//
// Fiber has no Handler to take off a trail that its handler has copied, so that header is emptied.
func (p *Processor) injectIntoResponse(request *place, carrier propagation.TextMapCarrier) bool {
	if request == nil || request.request != request && request.outer == nil || request.source == p.own {
		return false
	}
	var callers [16]uintptr
	for frames := runtime.CallersFrames(callers[:runtime.Callers(2, callers[:])]); ; {
		if frame, _ := frames.Next(); !propagators.MatchString(frame.Function) {
			if lackHandler.MatchString(frame.Function) {
				carrier.Set(trail.ReplyHeader, "")
			}
			return responders.MatchString(frame.Function)
		}
	}
}
