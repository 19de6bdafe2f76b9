package trail

import (
	"encoding/hex"
	"net"
	"net/netip"
	"strings"

	"go.opentelemetry.io/otel/trace"
)

// ReplyHeader carries a response's trail.
const ReplyHeader = "backtrail-trail"

// ProxyHeaders show that a response came through a proxy.
var ProxyHeaders = []string{"Via", "X-Envoy-Upstream-Service-Time"}

// Reply returns the response's trail for a request whose trail is signed.
func (down Down) Reply(own, served, address string) string {
	echo := down.Text[spanEnd-echoLen : spanEnd]
	if !IsWord(address, 128) {
		return "1" + own + served + echo
	}
	return "1" + own + served + echo + "." + address
}

// StrayReply returns the response's trail, if any, for a request whose trail is not signed for its trace.
func (down Down) StrayReply(id trace.TraceID) string {
	if !strings.HasPrefix(down.Text, "1b7ac") {
		return ""
	}
	return down.Reply(UnknownCrumb, "", id.String())
}

// Back is a response's trail. The zero value stands for a missing or invalid one.
type Back struct {
	// Text is the trail without its echo and address.
	Text    string
	crumbs  string
	address string
}

// ParseBack reads the header of a response to the span's call. It drops a trail that a cache has kept from an earlier
// call, and a stray reply from the caller's own trace.
func ParseBack(header string, id trace.TraceID, span trace.SpanID) Back {
	head, address, _ := strings.Cut(header, ".")
	rest, isKnownVersion := strings.CutPrefix(head, "1")
	crumbs, echo := splitCrumbs(rest)
	switch {
	case !isKnownVersion || crumbs == "":
	case len(echo) == echoLen && string(hex.AppendEncode(make([]byte, 0, echoLen), span[len(span)-echoLen/2:])) != echo:
	case strings.HasPrefix(crumbs, UnknownCrumb) && address == id.String():
	default:
		return Back{Text: head[:1+len(crumbs)], crumbs: crumbs, address: address}
	}
	return Back{}
}

// AddTo returns served with the hosts that it does not name yet, while there is room.
func (back Back) AddTo(served, own string) string {
	for rest := back.crumbs; rest != "" && len(served) < (maxCrumbs-1)*crumbLen; rest = rest[crumbLen:] {
		if crumb := rest[:crumbLen]; crumb != own && crumb != UnknownCrumb && !names(served, crumb) {
			served += crumb
		}
	}
	return served
}

func names(crumbs, crumb string) bool {
	for ; crumbs != ""; crumbs = crumbs[crumbLen:] {
		if crumbs[:crumbLen] == crumb {
			return true
		}
	}
	return false
}

// IsDirect reports whether the replier listens on the address that was dialled.
func (back Back) IsDirect(dialled, own string) bool {
	if back.address == "" || !strings.EqualFold(back.address, dialled) {
		return false
	}
	const hostLen = 8
	host, _, _ := net.SplitHostPort(dialled)
	ip, _ := netip.ParseAddr(host)
	isLoopback := ip.Unmap().IsLoopback() || strings.EqualFold(host, "localhost")
	return !isLoopback || own != UnknownCrumb && back.crumbs[:hostLen] == own[:hostLen]
}
