package backtrail

import (
	"net/http"
	"reflect"
	"runtime"
	"strings"
)

// x/net's package h2c takes a connection over inside one request, and serves its streams without net/http's Server.

const hidesStreams = "a middleware is outside h2c.NewHandler; put that outermost, or set BACKTRAIL_WRAPS_ALL=true"

// mayBeginH2C is true of many ordinary requests too. Java's HttpClient offers the upgrade to every server.
func mayBeginH2C(r *http.Request) bool {
	return r.Method == "PRI" || r.Header["Upgrade"] != nil && strings.Contains(strings.ToLower(r.Header.Get("Upgrade")), "h2c")
}

// isCalledByH2C tells whose a hijack is. The request's header cannot, since its client chooses that.
func isCalledByH2C() bool {
	var callers [64]uintptr
	for frames := runtime.CallersFrames(callers[:runtime.Callers(2, callers[:])]); ; {
		frame, hasMore := frames.Next()
		if found := strings.Contains(frame.Function, "/h2c."); found || !hasMore {
			return found
		}
	}
}

// withBoundaryInside returns a copy of h2c's handler whose streams pass the boundary, or nil for any other handler.
// It goes by the type's name, so that the plug-in needs no version of x/net.
func withBoundaryInside(handler http.Handler) http.Handler {
	stock := reflect.ValueOf(handler)
	if stock.Type().String() != "*h2c.h2cHandler" {
		return nil
	}
	copied := reflect.New(stock.Type().Elem())
	copied.Elem().Set(stock.Elem())
	field := copied.Elem().FieldByName("Handler")
	if !field.CanSet() || field.Type() != reflect.TypeFor[http.Handler]() || field.IsNil() {
		return nil
	}
	next := field.Interface().(http.Handler)
	field.Set(reflect.ValueOf(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { serveAtBoundary(next, w, r) })))
	return copied.Interface().(http.Handler)
}
