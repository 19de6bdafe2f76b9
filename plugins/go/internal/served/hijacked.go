package served

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"reflect"
	"sync"
	"syscall"
	"time"
)

// Fate is what has become of a hijacked connection.
type Fate int

const (
	undecided Fate = iota
	// Answered says that the client was sent something, or still may be.
	Answered
	// Left says that the client closed the connection first.
	Left
	// Dropped says that the server closed it with nothing sent.
	Dropped
	// Closed says that it was closed, and nothing shows what had been sent or who was first.
	Closed
)

const (
	minPause, maxPause = time.Millisecond, 100 * time.Millisecond
	// watchingTime keeps a connection that its handler forgets from being held for ever.
	watchingTime = 5 * time.Minute
)

// look decides if it is the last, and must not be called again once it has decided.
type look func(isLast bool) Fate

// Hijacked watches a connection from outside. A wrapper would panic a handler that asserts the connection's type.
type Hijacked struct {
	mu    sync.Mutex
	look  look
	start time.Time
	tell  func(Fate)
}

// WatchHijacked tells of the connection's fate once. One that has no socket counts as answered.
func WatchHijacked(connection net.Conn, tell func(Fate)) *Hijacked {
	h, raw := &Hijacked{start: time.Now(), tell: tell}, rawOf(connection)
	if secure, isTLS := layer[*tls.Conn](connection); isTLS {
		h.look = watchTLS(reflect.ValueOf(secure), raw)
	} else if raw != nil {
		h.look = watchTCP(raw)
	}
	if h.look == nil && raw != nil {
		h.look = watchClose(raw)
	} else if h.look == nil {
		tell(Answered)
	}
	time.AfterFunc(minPause, h.keepLooking)
	return h
}

func (h *Hijacked) keepLooking() {
	if !h.Look() {
		time.AfterFunc(min(minPause+time.Since(h.start)/16, maxPause), h.keepLooking)
	}
}

// Look reports whether the fate has been told by now.
func (h *Hijacked) Look() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.look != nil {
		if fate := h.look(time.Since(h.start) > watchingTime); fate != undecided {
			h.look = nil
			h.tell(fate)
		}
	}
	return h.look == nil
}

// watchClose is for a socket whose bytes the kernel does not count.
func watchClose(raw syscall.RawConn) look {
	return func(isLast bool) Fate {
		switch {
		case isClosed(raw):
			return Closed
		case isLast:
			return Answered
		}
		return undecided
	}
}

// watchTLS counts records, since a close sends one too.
func watchTLS(secure reflect.Value, raw syscall.RawConn) look {
	lock, sequence := address[sync.Mutex](secure, "out", "Mutex"), address[[8]byte](secure, "out", "seq")
	hasNotified := address[bool](secure, "closeNotifySent")
	if lock == nil || sequence == nil || hasNotified == nil || !lock.TryLock() {
		return nil
	}
	defer lock.Unlock()
	before := binary.BigEndian.Uint64(sequence[:])
	return func(isLast bool) Fate {
		if isLast {
			return Answered
		}
		if !lock.TryLock() {
			return undecided
		}
		defer lock.Unlock()
		switch records := binary.BigEndian.Uint64(sequence[:]) - before; {
		case records > 1 || records == 1 && !*hasNotified:
			return Answered
		case *hasNotified || raw != nil && isClosed(raw):
			return fateOfClosed(secure)
		}
		return undecided
	}
}

// fateOfClosed asks whether a TLS connection has read its client's close.
func fateOfClosed(secure reflect.Value) Fate {
	lock, err := address[sync.Mutex](secure, "in", "Mutex"), address[error](secure, "in", "err")
	if lock == nil || err == nil {
		return Closed
	}
	if !lock.TryLock() {
		return undecided
	}
	defer lock.Unlock()
	if errors.Is(*err, io.EOF) || errors.Is(*err, io.ErrUnexpectedEOF) || errors.Is(*err, syscall.ECONNRESET) {
		return Left
	}
	return Dropped
}
