//go:build !linux

package served

import "syscall"

func watchTCP(syscall.RawConn) look { return nil }
