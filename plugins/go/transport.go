package backtrail

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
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
		return t.send(r.Context(), processor, r, r.Header)
	}
	name := "HTTP GET"
	if r.Method != "" && r.Method != http.MethodGet {
		name = "HTTP " + r.Method
	}
	ctx, span := processor.StartSpan(r.Context(), name, trace.SpanKindClient, make(attributes, 0, 6).client(r))
	header := r.Header.Clone()
	otel.GetTextMapPropagator().Inject(ctx, &visits.Headers{Header: header, Dialled: dialled(r.URL)})
	response, err := t.send(ctx, processor, r, header)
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

// send gives the base a copy of the request, with this context and header.
func (t transport) send(ctx context.Context, processor *visits.Processor, r *http.Request, header http.Header) (*http.Response, error) {
	// Another base may send the request all the same, and tell no hook.
	_, isStock := t.base.(*http.Transport)
	tried := &attempts{}
	if isStock {
		r = r.WithContext(tried.watch(ctx))
	} else {
		r = r.WithContext(context.WithValue(ctx, attemptsKey{}, tried))
	}
	r.Header = header
	wasOver := ctx.Err() != nil
	response, err := t.base.RoundTrip(r)
	if err == nil && response != nil {
		processor.Replied(ctx, firstLine(response.Header, replyHeader), hasAny(response.Header, trail.ProxyHeaders))
		if response.Header[replyHeader] != nil {
			if !isStock {
				// Another base may share one header among its callers, as a cache does.
				response.Header = maps.Clone(response.Header)
			}
			delete(response.Header, replyHeader)
		}
		return response, nil
	}
	failed, isNetwork := errors.AsType[*net.OpError](err)
	isRefused := tried.isWatched.Load() && isNetwork && failed.Op == "dial"
	if isStock && wasOver || !tried.hasConnected.Load() && (isStock || isRefused) {
		// A call that never left can have no receiver running on.
		processor.Replied(ctx, "", false)
	}
	return response, err
}

type attemptsKey struct{}

// attempts says whether a call may have left. A base may dial again after a connection that took the request has broken.
type attempts struct{ isWatched, hasConnected atomic.Bool }

// watch is for a request that goes straight to net/http. Further out, its hook could be chained for good into
// a ClientTrace that the application shares among its requests.
func (a *attempts) watch(ctx context.Context) context.Context {
	a.isWatched.Store(true)
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { a.hasConnected.Store(true) }})
}

func watchAttempt(r *http.Request) *http.Request {
	if tried, found := r.Context().Value(attemptsKey{}).(*attempts); found {
		return r.WithContext(tried.watch(context.WithValue(r.Context(), attemptsKey{}, nil)))
	}
	return r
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
	span *visits.Span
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
