// Package trail reads and writes the text of trails, as plugins/trail-format.md specifies.
package trail

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"encoding/hex"
	"strconv"
	"strings"

	"go.opentelemetry.io/otel/trace"
)

const (
	// Member is the trail's key in tracestate.
	Member = "bt"
	// UnknownCrumb stands for the crumb of a process that has not met its agent.
	UnknownCrumb = "AAAAAAAAAAAA"
	// Mark begins every span ID and visit ID.
	Mark = 0xb7ac

	crumbLen     = 12
	maxCrumbs    = 8
	maxPassed    = 6
	signatureLen = 8
	echoLen      = 8
	// spanEnd is where the version and the span end in a request's trail.
	spanEnd = 17
)

// Key is the fleet's trail key, or empty while that is unknown.
type Key []byte

// Sign returns what follows the crumbs of the fleet's own calls in this trace.
func (key Key) Sign(id trace.TraceID) string {
	if len(key) == 0 {
		return ""
	}
	sum := sha256.Sum256(append(append(make([]byte, 0, 32), key...), id[:]...))
	return base64.RawURLEncoding.EncodeToString(sum[:6])
}

// NameEntry hides the crumb's pool in the first three bytes of a new trace's ID, if the key and the pool are known.
func (key Key) NameEntry(id trace.TraceID, crumb string) trace.TraceID {
	pool, err := base64.RawURLEncoding.DecodeString(crumb[crumbLen-4:])
	if len(key) == 0 || err != nil || strings.HasSuffix(crumb, "AAAA") {
		return id
	}
	mask := sha256.Sum256(append(append(make([]byte, 0, 24), key...), id[8:]...))
	subtle.XORBytes(id[:3], pool, mask[:3])
	return id
}

// CallNumber returns the number of a visit's nth call. A boot clock that reads zero is unknown.
func CallNumber(n uint32, bootMs uint64) uint32 {
	if n >= 1<<20 || bootMs == 0 {
		return n
	}
	return 1<<31 | uint32(bootMs/1000%2048)<<20 | n
}

// Down is a request's trail. The zero value stands for a missing or invalid one.
type Down struct {
	// Text is the trail without its signature.
	Text      string
	crumbs    string
	signature string
}

// ParseDown reads the value of a bt member.
func ParseDown(value string) Down {
	head, rest, _ := strings.Cut(value, ".")
	crumbs, signature := splitCrumbs(rest)
	if crumbs == "" || len(head) <= spanEnd || len(head) > spanEnd+8 || head[0] != '1' || !isHex(head) {
		return Down{}
	}
	return Down{Text: value[:len(value)-len(signature)], crumbs: crumbs, signature: signature}
}

// Check reports whether the trail is signed for this trace. It drops a trail that is signed for another.
func (down Down) Check(key Key, id trace.TraceID) (kept Down, signed bool) {
	if len(key) == 0 || len(down.signature) != signatureLen {
		return down, false
	}
	if subtle.ConstantTimeCompare([]byte(down.signature), []byte(key.Sign(id))) == 1 {
		return down, true
	}
	return Down{}, false
}

// Unchecked returns the signature that the trail still has, if any. A process with no key leaves its check to the agent.
func (down Down) Unchecked() string {
	if len(down.signature) != signatureLen {
		return ""
	}
	return down.signature
}

// WithoutSignature returns the trail with nothing left to check.
func (down Down) WithoutSignature() Down {
	down.signature = ""
	return down
}

// Next returns the trail of a call from the visit that received this one.
func (down Down) Next(span trace.SpanID, number uint32, own, signature string) string {
	crumbs := func(from, to int) string {
		return down.crumbs[min(from*crumbLen, len(down.crumbs)):min(to*crumbLen, len(down.crumbs))]
	}
	head := strconv.AppendUint(hex.AppendEncode(append(make([]byte, 0, 32), '1'), span[:]), uint64(number), 16)
	return string(head) + "." + own + crumbs(1, 2) + crumbs(0, 1) + crumbs(2, maxPassed) + signature
}

// splitCrumbs returns the first whole crumbs and what follows them, or nothing if the text is not base64url.
func splitCrumbs(text string) (crumbs, rest string) {
	for _, c := range []byte(text) {
		if letter := c | 0x20; (letter < 'a' || letter > 'z') && (c < '0' || c > '9') && c != '-' && c != '_' {
			return "", ""
		}
	}
	end := min(len(text)/crumbLen, maxCrumbs) * crumbLen
	return text[:end], text[end:]
}

func isHex(text string) bool {
	for _, c := range []byte(text) {
		if (c < '0' || c > '9') && (c < 'a' || c > 'f') {
			return false
		}
	}
	return true
}

// IsWord reports whether the text is 1 to limit printable ASCII characters with no space.
func IsWord(text string, limit int) bool {
	return text != "" && len(text) <= limit && !strings.ContainsFunc(text, func(c rune) bool { return c <= ' ' || c > '~' })
}
