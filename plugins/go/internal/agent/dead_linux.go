package agent

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"backtrail/internal/failure"
	"backtrail/internal/otlp"
)

// maxDeadBytes bounds what the spools of a host's dead processes hold while no agent runs.
const maxDeadBytes = 256 << 20

type foundSpool struct {
	stem           string
	bytes, written int64
}

// makeRoom removes the dead processes' spools that were written longest ago, beyond their bound.
// It reports whether it did, and how many failed requests were lost with them.
func makeRoom(folder string) (hasRemoved bool, failures uint32) {
	spools, total := findSpools(folder)
	if total <= maxDeadBytes {
		return false, 0
	}
	slices.SortFunc(spools, func(a, b foundSpool) int { return cmp.Compare(b.written, a.written) })
	total = 0
	for _, spool := range slices.DeleteFunc(spools, foundSpool.mayLive) {
		if total += spool.bytes; total <= maxDeadBytes {
			continue
		}
		opened, err := os.OpenFile(spool.stem+".spool", os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
		if err != nil {
			continue
		}
		// Of the processes that start together, only one succeeds here and counts the loss.
		if os.Remove(opened.Name()) == nil {
			hasRemoved, failures = true, failures+(&file{File: opened}).untoldFailures()
			_ = os.Remove(spool.stem + ".sock")
		}
		_ = opened.Close()
	}
	return hasRemoved, failures
}

func findSpools(folder string) (spools []foundSpool, total int64) {
	entries, _ := os.ReadDir(folder)
	for _, entry := range entries {
		var stat syscall.Stat_t
		if stem, isSpool := strings.CutSuffix(filepath.Join(folder, entry.Name()), ".spool"); isSpool && syscall.Lstat(stem+".spool", &stat) == nil {
			spools, total = append(spools, foundSpool{stem, stat.Blocks * 512, stat.Mtim.Nano()}), total+stat.Blocks*512
		}
	}
	return spools, total
}

// mayLive is false only if the spool's socket is missing or refuses, which is the agent's rule too.
func (spool foundSpool) mayLive() bool {
	folder, err := os.Open(filepath.Dir(spool.stem))
	if err != nil {
		return true
	}
	defer folder.Close()
	connection, err := net.DialUnix("unix", nil, socketAddress(folder, spool.stem+".sock"))
	if err == nil {
		_ = connection.Close()
	}
	return !errors.Is(err, syscall.ECONNREFUSED) && !errors.Is(err, syscall.ENOENT)
}

// untoldFailures counts the requests in a dead process's spool that failed or died, and that no agent has read of.
func (f *file) untoldFailures() uint32 {
	failures := binary.LittleEndian.Uint32(f.word(droppedAt)[4:]) - binary.LittleEndian.Uint32(f.word(readDroppedAt)[4:])
	open := map[uint64]bool{}
	for slots := f.section(slotsAt, linesAt-slotsAt); len(slots) >= slotLen; slots = slots[slotLen:] {
		open[binary.LittleEndian.Uint64(slots[16:])] = true
	}
	lines := f.section(max(int64(binary.LittleEndian.Uint64(f.word(readOffsetAt))), linesAt), 2*maxUnread)
	for len(lines) >= LinePrefixLen {
		end := 4 + int(binary.LittleEndian.Uint32(lines))
		if end < LinePrefixLen || end > len(lines) {
			break
		}
		stamp, span := otlp.ReadOutcome(lines[LinePrefixLen:end])
		lines = lines[end:]
		words := strings.SplitN(stamp, " ", 4)
		if len(words) < 4 {
			continue
		}
		if (words[2] == "entry" || words[2] == "cancelled") && failure.HasFailed(span) {
			failures++
		}
		if visit, _ := strconv.ParseUint(words[1], 16, 64); strings.Contains(stamp, "\nend ") {
			delete(open, visit)
		} else if strings.Contains(stamp, "\nbegin ") {
			open[visit] = true
		}
	}
	delete(open, 0)
	return failures + uint32(len(open))
}

// section returns as much of it as can be read.
func (f *file) section(offset, length int64) []byte {
	bytes, _ := io.ReadAll(io.NewSectionReader(f, offset, length))
	return bytes
}
