package backtrail

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"sync/atomic"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/trace"

	"backtrail/internal/trail"
	"backtrail/internal/visits"
)

var clientKind = trace.WithSpanKind(trace.SpanKindClient)

// Transport traces the requests that base sends, and reads their responses' trails. A nil base is [http.DefaultTransport].
//
// It makes each request's span, unless it is the base of a transport that has made one, such as otelhttp's.
func Transport(base http.RoundTripper) http.RoundTripper {
	if base == nil {
		base = http.DefaultTransport
	}
	return transport{base}
}

type transport struct{ base http.RoundTripper }

func (t transport) CloseIdleConnections() {
	(&http.Client{Transport: t.base}).CloseIdleConnections()
}

func (t transport) RoundTrip(r *http.Request) (*http.Response, error) {
	processor := visits.Current.Load()
	if processor == nil || r.URL == nil || r.Header == nil {
		return t.base.RoundTrip(r)
	}
	if r.Header["Traceparent"] != nil && processor.AwaitsReply(r.Context()) {
		return t.send(processor, r)
	}
	name := "HTTP " + cmp.Or(r.Method, http.MethodGet)
	ctx, span := processor.Tracer.Start(r.Context(), name, clientKind, trace.WithAttributes(clientAttributes(r)...))
	r = r.WithContext(ctx)
	r.Header = r.Header.Clone()
	otel.GetTextMapPropagator().Inject(ctx, &visits.Headers{Header: r.Header, Dialled: dialled(r.URL)})
	response, err := t.send(processor, r)
	if err != nil || response == nil {
		fail(span, fmt.Sprintf("%T", err), fmt.Sprint(err))
		span.End()
		return response, err
	}
	span.SetAttributes(attribute.Int("http.response.status_code", response.StatusCode))
	if response.StatusCode >= http.StatusBadRequest {
		fail(span, strconv.Itoa(response.StatusCode), "")
	}
	// After an upgrade the body is the connection, which the application also writes to.
	if response.Body == nil || response.Body == http.NoBody || response.StatusCode == http.StatusSwitchingProtocols {
		span.End()
	} else {
		response.Body = &body{response.Body, span}
	}
	return response, nil
}

func (t transport) send(processor *visits.Processor, r *http.Request) (*http.Response, error) {
	tried := &attempts{}
	ctx := context.WithValue(r.Context(), attemptsKey{}, tried)
	r = r.WithContext(ctx)
	// Another base may send the request all the same, and tell no hook.
	_, isStock := t.base.(*http.Transport)
	if isStock {
		r = watchAttempt(r)
	}
	wasOver := ctx.Err() != nil
	response, err := t.base.RoundTrip(r)
	failed, isNetwork := errors.AsType[*net.OpError](err)
	isRefused := tried.isWatched.Load() && isNetwork && failed.Op == "dial"
	if err == nil && response != nil {
		processor.Replied(ctx, response.Header.Get(replyHeader), hasAny(response.Header, trail.ProxyHeaders))
		delete(response.Header, replyHeader)
	} else if isStock && wasOver || !tried.hasConnected.Load() && (isStock || isRefused) {
		// A call that never left can have no receiver running on.
		processor.Replied(ctx, "", false)
	}
	return response, err
}

type attemptsKey struct{}

// attempts says whether a call may have left. A base may dial again after a connection that took the request has broken.
type attempts struct{ isWatched, hasConnected atomic.Bool }

// watchAttempt is for a request that goes straight to net/http. Further out, its hook could be chained for good into
// a ClientTrace that the application shares among its requests.
func watchAttempt(r *http.Request) *http.Request {
	tried, found := r.Context().Value(attemptsKey{}).(*attempts)
	if !found {
		return r
	}
	tried.isWatched.Store(true)
	hooks := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { tried.hasConnected.Store(true) }}
	return r.WithContext(httptrace.WithClientTrace(context.WithValue(r.Context(), attemptsKey{}, nil), hooks))
}

func dialled(target *url.URL) string {
	switch {
	case target.Port() != "":
		return target.Host
	case target.Scheme == "https":
		return target.Host + ":443"
	}
	return target.Host + ":80"
}

// body ends its call's span once it has been read or closed.
type body struct {
	io.ReadCloser
	span trace.Span
}

func (b *body) Read(into []byte) (int, error) {
	read, err := b.ReadCloser.Read(into)
	if err != nil {
		if err != io.EOF {
			fail(b.span, fmt.Sprintf("%T", err), err.Error())
		}
		b.span.End()
	}
	return read, err
}

func (b *body) Close() error {
	b.span.End()
	return b.ReadCloser.Close()
}
