package served

import (
	"context"
	"errors"
	"net"
	"net/http"
	"reflect"
)

// Server returns the HTTP server that is serving the context's request, or nil.
func Server(ctx context.Context) *http.Server {
	server, _ := ctx.Value(http.ServerContextKey).(*http.Server)
	return server
}

// WasCancelledByServer reports whether the HTTP server itself has cancelled the request, as it does when the connection
// or stream ends. A middleware or a BaseContext can cancel it too, and that cuts nothing. The exchange may be nil.
func WasCancelledByServer(ctx context.Context, exchange Exchange) bool {
	if ctx.Err() == nil {
		return false
	}
	// The server's own context is the first that can be cancelled below the one that has the connection's address.
	own, hasPassed := ctx, false
	for depth := 0; ctx != nil && Server(ctx) != nil && depth < maxWrappers; depth++ {
		outer := wrapped(ctx)
		hasPassed = hasPassed || read[any](reflect.ValueOf(ctx), "key") == any(http.LocalAddrContextKey)
		if !hasPassed && outer != nil && outer.Done() != ctx.Done() {
			own = ctx
		}
		ctx = outer
	}
	if stream, isHTTP2 := exchange.(*http2); isHTTP2 {
		// From Go 1.27 on, that one is the connection's.
		own = stream.ctx
	}
	return errors.Is(own.Err(), context.Canceled) && (ctx == nil || ctx.Err() == nil)
}

// descends reports whether the context was made from the ancestor.
func descends(ctx, ancestor context.Context) bool {
	for depth := 0; ctx != nil && depth < maxWrappers; ctx, depth = wrapped(ctx), depth+1 {
		if ctx == ancestor {
			return true
		}
	}
	return false
}

// HasOpenGRPCConnection reports whether the connection of the context's gRPC call is known to be open.
func HasOpenGRPCConnection(ctx context.Context) bool {
	for depth := 0; ctx != nil && depth < maxWrappers; ctx, depth = wrapped(ctx), depth+1 {
		if connection, found := read[any](reflect.ValueOf(ctx), "val").(net.Conn); found {
			raw := rawOf(connection)
			return raw != nil && !isClosed(raw)
		}
	}
	return false
}
