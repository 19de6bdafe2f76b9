package served

import (
	"net"
	"syscall"
)

// layer returns the connection of this type that the socket is or wraps.
func layer[T any](socket net.Conn) (found T, isFound bool) {
	for depth := 0; socket != nil && depth < maxWrappers; depth++ {
		if found, isFound = socket.(T); isFound {
			break
		}
		socket = wrapped(socket)
	}
	return found, isFound
}

// rawOf returns nil if it finds no socket of the system's.
func rawOf(socket net.Conn) (raw syscall.RawConn) {
	if inner, found := layer[syscall.Conn](socket); found {
		raw, _ = inner.SyscallConn()
	}
	return raw
}

func isClosed(raw syscall.RawConn) bool { return raw.Control(func(uintptr) {}) != nil }
