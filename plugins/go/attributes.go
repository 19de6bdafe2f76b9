package backtrail

import (
	"cmp"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"go.opentelemetry.io/otel/attribute"
)

var knownMethods = strings.Fields("GET POST PUT DELETE HEAD PATCH OPTIONS CONNECT TRACE QUERY")

// attributes builds those of OpenTelemetry's HTTP conventions, and leaves out empty ones.
type attributes []attribute.KeyValue

func (a attributes) text(key, value string) attributes {
	if value == "" {
		return a
	}
	return append(a, attribute.String(key, value))
}

func (a attributes) number(key string, value int) attributes {
	if value <= 0 {
		return a
	}
	return append(a, attribute.Int(key, value))
}

func (a attributes) request(r *http.Request, scheme, authority string) attributes {
	method := cmp.Or(r.Method, http.MethodGet)
	if !slices.Contains(knownMethods, method) {
		a, method = a.text("http.request.method_original", method), "_OTHER"
	}
	host, port := splitAddress(authority)
	if scheme == "http" && port == 80 || scheme == "https" && port == 443 {
		port = 0
	}
	a = a.text("http.request.method", method).text("server.address", host).number("server.port", port)
	return a.text("network.protocol.version", strings.TrimPrefix(r.Proto, "HTTP/"))
}

func (a attributes) server(r *http.Request) attributes {
	scheme := "http"
	if r.TLS != nil {
		scheme = "https"
	}
	peer, port := splitAddress(r.RemoteAddr)
	client, _, _ := strings.Cut(firstLine(r.Header, "X-Forwarded-For"), ",")
	a = a.request(r, scheme, r.Host).text("url.scheme", scheme).text("url.path", r.URL.Path)
	a = a.text("network.peer.address", peer).number("network.peer.port", port).text("client.address", cmp.Or(client, peer))
	return a.text("user_agent.original", firstLine(r.Header, "User-Agent")).number("http.request.body.size", int(r.ContentLength))
}

func (a attributes) client(r *http.Request) attributes {
	public := *r.URL
	public.User = nil
	return a.request(r, public.Scheme, public.Host).text("url.full", public.String())
}

// firstLine takes a name that is canonical already.
func firstLine(header http.Header, name string) string {
	if lines := header[name]; len(lines) > 0 {
		return lines[0]
	}
	return ""
}

func splitAddress(authority string) (host string, port int) {
	parsed := url.URL{Host: authority}
	port, _ = strconv.Atoi(cmp.Or(parsed.Port(), "0"))
	return parsed.Hostname(), port
}

// routeOf takes the method and the host off a ServeMux's pattern.
func routeOf(pattern string) string {
	if start := strings.IndexByte(pattern, '/'); start >= 0 {
		return pattern[start:]
	}
	return ""
}

func requestName(method, pattern string) string {
	if !slices.Contains(knownMethods, method) {
		method = "HTTP"
	}
	route := routeOf(pattern)
	switch {
	case route == "":
		return method
	case len(pattern) == len(method)+1+len(route) && strings.HasPrefix(pattern, method) && pattern[len(method)] == ' ':
		return pattern
	}
	return method + " " + route
}
