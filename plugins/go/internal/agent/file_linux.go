package agent

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"

	"backtrail/internal/otlp"
)

// crates/agent/src/shell/spool.rs specifies the file.
const (
	magic         = "BTSPOOL2"
	droppedAt     = 8
	readOffsetAt  = 16
	readDroppedAt = 24
	linesEndAt    = 64
	listedToAt    = 72
	sourcesAt     = 128
	slotsAt       = 768 << 10
	linesAt       = 1 << 20
	slotLen       = 32
	slotCount     = (linesAt - slotsAt) / slotLen
	maxUnread     = 32 << 20
)

// inherited counts the spools that this process has removed, and in its high half their failures, until a file of its own tells of them.
var inherited atomic.Uint64

// file is one spool file.
type file struct {
	*os.File
	sources                  []*otlp.Source
	sourcesEnd               int64
	lines                    lines
	readOffset               int64
	dropped, droppedFailures uint32
	listedTo                 int64
	hasLostSlot              bool
}

// createFile makes the spool with this path, less its extension. The agent keeps a process's numbers for its sources,
// so a file that replaces another begins with the same ones.
func createFile(stem string, old *file) (*file, error) {
	if hasRemoved, failures := makeRoom(filepath.Dir(stem)); hasRemoved {
		inherited.Add(uint64(failures)<<32 | 1)
	}
	draft, err := os.OpenFile(stem+".draft", os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	f := &file{File: draft, sourcesEnd: sourcesAt, readOffset: linesAt}
	// Writing the first page of slots now makes it work on a full file system too.
	isWritten := f.Truncate(linesAt) == nil && f.put([]byte(magic), 0) && f.put([]byte{0}, slotsAt) && f.lines.start(draft)
	for place := 0; old != nil && isWritten && place < len(old.sources); place++ {
		_, isWritten = f.numberOf(old.sources[place])
	}
	lost := inherited.Swap(0)
	if f.droppedFailures = uint32(lost >> 32); lost != 0 || old != nil {
		f.countDrop(false)
	}
	if !isWritten || shareWithAgent(draft.Name()) != nil || os.Rename(draft.Name(), stem+".spool") != nil {
		inherited.Add(lost)
		return nil, errors.Join(errors.New("cannot write "+draft.Name()), f.close(), os.Remove(draft.Name()))
	}
	return f, nil
}

func (f *file) put(bytes []byte, offset int64) bool {
	_, err := f.WriteAt(bytes, offset)
	return err == nil
}

// append reports whether the line is in the file.
func (f *file) append(line Line) bool {
	number, isKnown := f.numberOf(line.Source)
	length := int64(len(line.Bytes))
	binary.LittleEndian.PutUint32(line.Bytes, uint32(length-4))
	binary.LittleEndian.PutUint16(line.Bytes[4:], number)
	fits := f.hasRoom(length) || f.hasRoom(length-failuresRoom) && line.isFailure()
	if isKnown && fits && f.lines.append(line.Bytes) {
		return true
	}
	f.countDrop(line.isFailure())
	return false
}

func (f *file) close() error {
	return errors.Join(f.lines.unmap(), f.Close())
}

func (f *file) hasRoom(length int64) bool {
	if f.lines.end+length > f.readOffset+maxUnread {
		f.readOffset = max(f.readOffset, int64(binary.LittleEndian.Uint64(f.word(readOffsetAt))))
	}
	return f.lines.end+length <= f.readOffset+maxUnread
}

// word returns zeros for what cannot be read.
func (f *file) word(offset int64) []byte {
	bytes := make([]byte, 8)
	_, _ = f.ReadAt(bytes, offset)
	return bytes
}

func (f *file) numberOf(source *otlp.Source) (uint16, bool) {
	if number := slices.Index(f.sources, source); number >= 0 {
		return uint16(number), true
	}
	content := source.WithoutResource().ResourceSpans()
	if len(f.sources) == 0 {
		content = source.ResourceSpans()
	}
	end, length := f.sourcesEnd+4+int64(len(content)), binary.LittleEndian.AppendUint32(nil, uint32(len(content)))
	// The zeros end the table, whatever an earlier attempt has left there.
	if end+4 >= slotsAt || !f.put(append(content, 0, 0, 0, 0), f.sourcesEnd+4) || !f.put(length, f.sourcesEnd) {
		return 0, false
	}
	f.sources, f.sourcesEnd = append(f.sources, source), end
	return uint16(len(f.sources) - 1), true
}

func (f *file) countDrop(isFailure bool) {
	if f.dropped++; isFailure {
		f.droppedFailures++
	}
	f.put(binary.LittleEndian.AppendUint64(nil, uint64(f.droppedFailures)<<32|uint64(f.dropped)), droppedAt)
}

// noteListed says whether each visit that is open now is in a slot.
func (f *file) noteListed(isWhole bool) {
	listedTo := f.lines.end
	if !isWhole || f.hasLostSlot {
		listedTo = 0
	}
	if listedTo != f.listedTo && f.put(binary.LittleEndian.AppendUint64(nil, uint64(listedTo)), listedToAt) {
		f.listedTo = listedTo
	}
}

// isSound reports that the file has been neither removed nor ruined.
func (f *file) isSound() bool {
	var stat syscall.Stat_t
	return syscall.Fstat(int(f.Fd()), &stat) == nil && stat.Nlink > 0 && stat.Size >= f.lines.windowEnd() && string(f.word(0)) == magic
}
