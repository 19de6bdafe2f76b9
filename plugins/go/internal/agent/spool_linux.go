package agent

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
)

// spool is an outlet that has each line in shared memory by the time Write returns.
//
// The agent knows a process by its spool's name. So a file that replaces another has the same name, and the open visits
// go on in it.
type spool struct {
	stem string
	mu   sync.Mutex
	file *file
	// Closing a listener would cut the agent's connection, so those whose paths were removed stay open.
	listeners []*net.UnixListener
	// Most visits end before the next maintain lists them in the file, and so cost no write.
	unlisted   map[VisitID]struct{}
	listed     map[VisitID]int64
	freedSlots []int64
}

func newSpool(folder string) (*spool, error) {
	stem := filepath.Join(folder, fmt.Sprintf("%016x", rand.Uint64()))
	// The agent must never see a spool that has no listener yet.
	listener, err := listen(stem + ".sock")
	if err != nil {
		return nil, err
	}
	s := &spool{stem: stem, listeners: []*net.UnixListener{listener}, unlisted: map[VisitID]struct{}{}, listed: map[VisitID]int64{}}
	if s.file, err = createFile(stem, nil); err != nil {
		return nil, errors.Join(err, listener.Close(), os.Remove(stem+".sock"))
	}
	return s, nil
}

func (*spool) DelayMs() uint64 { return 0 }

func (s *spool) Write(line Line) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if line.Ends {
		s.unlist(line.Visit)
	} else if line.Begins && len(s.unlisted)+len(s.listed) < slotCount {
		s.unlisted[line.Visit] = struct{}{}
	}
	if !s.file.append(line) {
		s.listVisits()
	}
}

func (s *spool) countLoss() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.file.countDrop(false)
}

func (s *spool) unlist(visit VisitID) {
	delete(s.unlisted, visit)
	if slot, found := s.listed[visit]; found {
		s.writeSlot(slot, VisitID{})
		s.freedSlots = append(s.freedSlots, slot)
		delete(s.listed, visit)
	}
}

func (s *spool) listVisits() {
	for visit := range s.unlisted {
		slot := int64(len(s.listed))
		if last := len(s.freedSlots) - 1; last >= 0 {
			slot, s.freedSlots = s.freedSlots[last], s.freedSlots[:last]
		}
		s.listed[visit] = slot
		s.writeSlot(slot, visit)
	}
	clear(s.unlisted)
}

func (s *spool) writeSlot(slot int64, visit VisitID) {
	s.file.put(binary.LittleEndian.AppendUint64(visit.Trace[:], visit.Number), slotsAt+slot*slotLen)
}

// maintain lists the open visits, and replaces what was removed or ruined.
func (s *spool) maintain() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.listVisits()
	if _, err := os.Lstat(s.stem + ".sock"); err != nil {
		if err := os.MkdirAll(filepath.Dir(s.stem), 0o700); err != nil {
			return err
		}
		listener, err := listen(s.stem + ".sock")
		if err != nil {
			return err
		}
		s.listeners = append(s.listeners, listener)
	}
	if s.file.isSound() {
		return nil
	}
	old := s.file
	fresh, err := createFile(s.stem, old)
	if err != nil {
		return err
	}
	s.file = fresh
	for visit, slot := range s.listed {
		s.writeSlot(slot, visit)
	}
	return old.close()
}
