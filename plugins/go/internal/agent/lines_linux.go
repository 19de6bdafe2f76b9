package agent

import (
	"encoding/binary"
	"errors"
	"os"
	"runtime/debug"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// windowLen is a multiple of any page size. A larger window would make the request that maps it wait longer.
const windowLen = 128 << 10

// lines is the end of a spool file, mapped into memory. A system call for each line would cost an idle core 5 µs.
type lines struct {
	fd int
	// header is the file's first page, and window is the part of the file from windowAt on.
	header, window []byte
	windowAt, end  int64
}

func (l *lines) start(spool *os.File) bool {
	l.fd, l.windowAt, l.end = int(spool.Fd()), linesAt, linesAt
	l.header = l.mapAt(0, os.Getpagesize())
	return l.header != nil && l.append(nil)
}

// append reports whether the agent can now read the line.
func (l *lines) append(line []byte) bool {
	end := l.end + int64(len(line))
	if end > l.windowEnd() && !l.moveWindow(end) {
		return false
	}
	// Touching a file that someone has emptied is a fault. Maintenance then replaces the file, and reports the loss.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { _ = recover() }()
	copy(l.window[l.end-l.windowAt:], line)
	var littleEndian [8]byte
	binary.LittleEndian.PutUint64(littleEndian[:], uint64(end))
	atomic.StoreUint64((*uint64)(unsafe.Pointer(&l.header[linesEndAt])), binary.NativeEndian.Uint64(littleEndian[:]))
	l.end = end
	return true
}

func (l *lines) windowEnd() int64 {
	return l.windowAt + int64(len(l.window))
}

// moveWindow allocates the pages first, so that a full file system is an error and not a fault.
func (l *lines) moveWindow(end int64) bool {
	start := l.end / windowLen * windowLen
	length := (end/windowLen+1)*windowLen - start
	err := error(syscall.EINTR)
	for err == syscall.EINTR {
		err = syscall.Fallocate(l.fd, 0, start, length)
	}
	if err != nil {
		return false
	}
	window := l.mapAt(start, int(length))
	if window != nil {
		_ = unmap(l.window)
		l.window, l.windowAt = window, start
	}
	return window != nil
}

// mapAt returns nil if it fails.
func (l *lines) mapAt(offset int64, length int) []byte {
	mapped, _ := syscall.Mmap(l.fd, offset, length, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED|syscall.MAP_POPULATE)
	return mapped
}

func (l *lines) unmap() error {
	return errors.Join(unmap(l.header), unmap(l.window))
}

func unmap(mapped []byte) error {
	if mapped == nil {
		return nil
	}
	return syscall.Munmap(mapped)
}
