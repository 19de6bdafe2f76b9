package agent

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// maxFolderBytes bounds what a host's spools hold while no agent runs, since each process that exits leaves one.
const maxFolderBytes = 256 << 20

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
	// A socket's address has only 108 bytes.
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: fmt.Sprintf("/proc/self/fd/%d/%s", folder.Fd(), filepath.Base(path))})
	if err != nil {
		return nil, err
	}
	if err := shareWithAgent(path); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	listener.SetUnlinkOnClose(false)
	return listener, nil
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

// makeRoom removes the spools that were written longest ago, beyond the folder's bound. It reports whether it did.
func makeRoom(folder string) (hasRemoved bool) {
	type found struct {
		stem string
		stat syscall.Stat_t
	}
	var spools []found
	entries, _ := os.ReadDir(folder)
	for _, entry := range entries {
		stem, isSpool := strings.CutSuffix(filepath.Join(folder, entry.Name()), ".spool")
		if spool := (found{stem: stem}); isSpool && syscall.Lstat(stem+".spool", &spool.stat) == nil {
			spools = append(spools, spool)
		}
	}
	slices.SortFunc(spools, func(a, b found) int { return cmp.Compare(b.stat.Mtim.Nano(), a.stat.Mtim.Nano()) })
	var total int64
	for _, spool := range spools {
		if total += spool.stat.Blocks * 512; total > maxFolderBytes && os.Remove(spool.stem+".spool") == nil {
			hasRemoved = true
			_ = os.Remove(spool.stem + ".sock")
		}
	}
	return hasRemoved
}
