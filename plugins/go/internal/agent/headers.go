package agent

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strings"
	"unicode"

	"go.opentelemetry.io/otel"
)

// ProcessHeader tells the agent which process is posting, so that it notices one that falls silent.
const ProcessHeader = "Backtrail-Process"

var headerName = regexp.MustCompile("^[\\w!#$%&'*+.^`|~-]+$")

// headersFor returns the headers of every request to the endpoint, among them any token for the agent.
func headersFor(endpoint string) http.Header {
	headers := http.Header{}
	// The link has no TLS, so it must not send a secret that is meant for an endpoint that has.
	if !strings.HasPrefix(strings.ToLower(endpoint), "https:") {
		headers = parseHeaders(exporterSetting("HEADERS"))
	}
	headers.Del("Host")
	headers.Del("Content-Length")
	headers.Set("Content-Type", "application/x-protobuf")
	headers.Set(ProcessHeader, fmt.Sprintf("%016x", rand.Uint64()))
	return headers
}

func exporterSetting(name string) string {
	return cmp.Or(strings.TrimSpace(os.Getenv("OTEL_EXPORTER_OTLP_TRACES_"+name)), strings.TrimSpace(os.Getenv("OTEL_EXPORTER_OTLP_"+name)))
}

// parseHeaders reads a list of name=value, whose values are percent-encoded.
func parseHeaders(list string) http.Header {
	headers := http.Header{}
	for pair := range strings.SplitSeq(list, ",") {
		name, encoded, isPair := strings.Cut(pair, "=")
		value, err := url.PathUnescape(strings.TrimSpace(encoded))
		if name = strings.TrimSpace(name); isPair && err == nil && headerName.MatchString(name) && !strings.ContainsFunc(value, unicode.IsControl) {
			headers.Set(name, value)
		} else if strings.TrimSpace(pair) != "" {
			// The entry may hold a secret.
			otel.Handle(errors.New("a malformed entry of the OTLP exporter's headers is left out"))
		}
	}
	return headers
}
