package backtrail

import (
	"net/http"
	"os"

	"backtrail/internal/visits"
)

// lacksOverlay is the reason that the agent shows, so it names the cure.
const lacksOverlay = "Go was built without -overlay; add it, or set BACKTRAIL_WRAPS_ALL=true"

// overlaid is what plugins/go/overlay makes of an [http.Server].
type overlaid interface {
	visits.Marks
	BacktrailInstall(
		serve func(http.Handler, http.ResponseWriter, *http.Request),
		call func(*http.Request) *http.Request,
		stock func(http.ResponseWriter) http.ResponseWriter,
	)
}

// watched is what the overlay makes of a server's own writer.
type watched interface {
	BacktrailWatch(onLate func(error)) (cause func() error)
}

// hookNetHTTP lets the plug-in see every request and call of net/http, or else tells the agent that it cannot.
func hookNetHTTP(processor *visits.Processor) {
	if server, isOverlaid := any(&http.Server{}).(overlaid); isOverlaid {
		processor.Marks = server
		server.BacktrailInstall(serveAtBoundary, seeCall, stockOf)
	} else {
		reportUnseen(processor, lacksOverlay)
	}
}

// reportUnseen says that requests may bypass the plug-in, unless the service has declared that it wraps them all.
func reportUnseen(processor *visits.Processor, reason string) {
	if os.Getenv("BACKTRAIL_WRAPS_ALL") != "true" {
		processor.Link.ReportUnfit(reason)
	}
}

// serveAtBoundary runs below every framework. Its span only stands in until a middleware makes one for the request.
func serveAtBoundary(next http.Handler, w http.ResponseWriter, r *http.Request) {
	processor := visits.Current.Load()
	if processor != nil && mayBeginH2C(r) {
		if upgrader := withBoundaryInside(next); upgrader != nil {
			upgrader.ServeHTTP(w, r)
			return
		}
	}
	if processor == nil {
		next.ServeHTTP(w, r)
		return
	}
	serve(processor, next, w, r, true)
}

func seeCall(r *http.Request) *http.Request {
	if processor := visits.Current.Load(); processor != nil {
		processor.CheckCall(r)
	}
	return watchAttempt(r)
}
