package agent

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"syscall"
)

// identify returns the folder's device and inode, or nothing.
func identify(folder string) string {
	var stat syscall.Stat_t
	if syscall.Stat(folder, &stat) != nil {
		return ""
	}
	return fmt.Sprintf("%d:%d", stat.Dev, stat.Ino)
}

// listen makes the socket by which the agent sees that this process lives. It need not accept.
func listen(path string) (*net.UnixListener, error) {
	folder, err := os.Open(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	listener, err := net.ListenUnix("unix", socketAddress(folder, path))
	if err != nil {
		return nil, err
	}
	if err := shareWithAgent(path); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	listener.SetUnlinkOnClose(false)
	return listener, nil
}

// socketAddress goes through the folder's descriptor, because an address has only 108 bytes.
func socketAddress(folder *os.File, path string) *net.UnixAddr {
	return &net.UnixAddr{Name: fmt.Sprintf("/proc/self/fd/%d/%s", folder.Fd(), filepath.Base(path))}
}

// shareWithAgent opens a file to the folder's owner. A set-group-ID folder is how an operator lets in other users.
func shareWithAgent(path string) error {
	var folder syscall.Stat_t
	switch err := syscall.Stat(filepath.Dir(path), &folder); {
	case err != nil:
		return err
	case folder.Mode&syscall.S_ISGID != 0:
		return os.Chmod(path, 0o660)
	case os.Geteuid() == 0 && folder.Uid != 0:
		return errors.Join(os.Chmod(path, 0o600), os.Chown(path, int(folder.Uid), -1))
	}
	return os.Chmod(path, 0o600)
}
