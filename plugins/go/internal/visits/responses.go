package visits

import (
	"reflect"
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

// isResponseHeader reports whether the carrier is the header of the request's own response. It takes nil too.
func (open *place) isResponseHeader(carrier propagation.TextMapCarrier) bool {
	header, isHTTP := carrier.(propagation.HeaderCarrier)
	if open == nil || !isHTTP {
		return false
	}
	b := open.boundary.Load()
	return b != nil && b.header != nil && reflect.ValueOf(b.header).UnsafePointer() == reflect.ValueOf(header).UnsafePointer()
}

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
