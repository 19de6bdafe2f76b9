package served

import (
	"reflect"
	"syscall"

	"golang.org/x/sys/unix"
)

// watchTCP reads the kernel's counts through a second descriptor, which keeps the socket open until its fate is known.
func watchTCP(raw syscall.RawConn) look {
	own, before := -1, &unix.TCPInfo{}
	_ = raw.Control(func(socket uintptr) {
		// A kernel that has not counted the request keeps no counts.
		if before = infoOf(int(socket)); before.Data_segs_in > 0 {
			own, _ = unix.FcntlInt(socket, unix.F_DUPFD_CLOEXEC, 0)
		}
	})
	if own < 0 {
		return nil
	}
	number := address[int](reflect.ValueOf(raw), "fd", "pfd", "Sysfd")
	return func(isLast bool) Fate {
		wasClosed, now := isClosed(raw) && isReleased(number), infoOf(own)
		fate := Answered
		switch {
		case now.Data_segs_out != before.Data_segs_out || now.Notsent_bytes > 0:
		case !wasClosed && !isLast:
			return undecided
		case !wasClosed:
		// The server's own FIN counts as a byte.
		case now.State == unix.BPF_TCP_CLOSE_WAIT || now.State == unix.BPF_TCP_CLOSE && now.Bytes_acked == before.Bytes_acked:
			fate = Left
		case closeAsLast(own):
			return Dropped
		default:
			return Answered
		}
		unix.Close(own)
		return fate
	}
}

// isReleased reports whether a Close has reached the kernel. The connection refuses work before that.
//
//go:norace
func isReleased(number *int) bool { return number == nil || *number < 0 }

func infoOf(socket int) *unix.TCPInfo {
	// After an error it is all zeros.
	info, _ := unix.GetsockoptTCPInfo(socket, unix.IPPROTO_TCP, unix.TCP_INFO)
	return info
}

// closeAsLast closes a descriptor, and reports whether the socket had no other. A handler may have passed one on.
// An epoll set forgets a socket only with its last descriptor.
func closeAsLast(socket int) bool {
	events := []unix.EpollEvent{{Events: unix.EPOLLOUT}}
	set, _ := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	defer unix.Close(set)
	_ = unix.EpollCtl(set, unix.EPOLL_CTL_ADD, socket, &events[0])
	unix.Close(socket)
	ready, _ := unix.EpollWait(set, events, 0)
	return ready < 1
}
