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

// What a slot says of its visit.
const (
	unansweredEntry byte = 1
	otherVisit      byte = 2
)

type slot struct {
	number int64
	state  byte
}

// mostYoung is how many visits are quicker to scan than to hash.
const mostYoung = 16

type youngVisit struct {
	id    VisitID
	state byte
}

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
	// The newest few of those are in young, and the rest in unlisted.
	young      []youngVisit
	unlisted   map[VisitID]byte
	listed     map[VisitID]slot
	freedSlots []int64
	// slotless counts the open visits for which the table had no room.
	slotless int
}

func newSpool(folder string) (*spool, error) {
	stem := filepath.Join(folder, fmt.Sprintf("%016x", rand.Uint64()))
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return nil, err
	}
	// The agent must never see a spool that has no listener yet.
	listener, err := listen(stem + ".sock")
	if err != nil {
		return nil, err
	}
	s := &spool{stem: stem, listeners: []*net.UnixListener{listener}, unlisted: map[VisitID]byte{}, listed: map[VisitID]slot{}}
	if s.file, err = createFile(stem, nil); err != nil {
		return nil, errors.Join(err, listener.Close(), os.Remove(stem+".sock"))
	}
	return s, nil
}

// remove is for a spool that no agent reads, and that nothing writes to any more.
func (s *spool) remove() {
	_ = errors.Join(os.Remove(s.stem+".spool"), os.Remove(s.stem+".sock"), s.file.close())
	for _, listener := range s.listeners {
		_ = listener.Close()
	}
}

func (*spool) DelayMs() uint64 { return 0 }

func (s *spool) Write(line Line) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case line.Ends:
		s.unlist(line.Visit)
	case line.Begins && len(s.young)+len(s.unlisted)+len(s.listed) >= slotCount:
		s.slotless++
	case line.Begins && line.IsUnanswered:
		s.addYoung(youngVisit{line.Visit, unansweredEntry})
	case line.Begins:
		s.addYoung(youngVisit{line.Visit, otherVisit})
	case line.Answers:
		s.noteAnswer(line.Visit)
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

func (s *spool) addYoung(visit youngVisit) {
	if len(s.young) == mostYoung {
		s.indexYoung()
	}
	s.young = append(s.young, visit)
}

func (s *spool) indexYoung() {
	for _, visit := range s.young {
		s.unlisted[visit.id] = visit.state
	}
	s.young = s.young[:0]
}

func (s *spool) noteAnswer(visit VisitID) {
	s.indexYoung()
	if own, found := s.listed[visit]; found {
		s.listed[visit] = slot{own.number, otherVisit}
		s.writeSlot(s.listed[visit], visit)
	} else if _, found := s.unlisted[visit]; found {
		s.unlisted[visit] = otherVisit
	}
}

func (s *spool) unlist(visit VisitID) {
	for i, last := 0, len(s.young)-1; i <= last; i++ {
		if s.young[i].id == visit {
			s.young[i], s.young = s.young[last], s.young[:last]
			return
		}
	}
	if _, found := s.unlisted[visit]; found {
		delete(s.unlisted, visit)
	} else if own, found := s.listed[visit]; found {
		s.writeSlot(slot{number: own.number}, VisitID{})
		s.freedSlots = append(s.freedSlots, own.number)
		delete(s.listed, visit)
	} else {
		s.slotless--
	}
}

func (s *spool) listVisits() {
	s.indexYoung()
	for visit, state := range s.unlisted {
		own := slot{int64(len(s.listed)), state}
		if last := len(s.freedSlots) - 1; last >= 0 {
			own.number, s.freedSlots = s.freedSlots[last], s.freedSlots[:last]
		}
		s.listed[visit] = own
		s.writeSlot(own, visit)
	}
	clear(s.unlisted)
	s.file.noteListed(s.slotless == 0)
}

func (s *spool) writeSlot(own slot, visit VisitID) {
	if !s.file.put(append(binary.LittleEndian.AppendUint64(visit.Trace[:], visit.Number), own.state), slotsAt+own.number*slotLen) {
		s.file.hasLostSlot = true
	}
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
