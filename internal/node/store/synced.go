package store

import (
	"fmt"
	"slices"
)

// To a replay, a record that has rotted looks like one that a power cut has torn, and nothing that follows it tells them
// apart. Only the first may be named as a lost segment of the ledgers' log (rotten.go). So the store marks its latest such
// segment once that is synced, and before it is acknowledged. The mark is never on a record that was not whole, or that the
// store has erased. So if a replay finds nothing sound in its place, the segment is lost.

const (
	syncedPrefix = "synced-"
	syncedFormat = syncedPrefix + "%x-%x-%d"
)

// A syncedMark has a position, because a segment may be sent again, and be torn then.
type syncedMark struct {
	key key
	at  position
}

func (m syncedMark) name() string {
	return fmt.Sprintf(syncedFormat, m.key[:], uint64(m.at.segment), m.at.offset)
}

func (m syncedMark) yieldsTo(k key) bool {
	return isLogSegment(k) && k.stripe().Compare(m.key.stripe()) >= 0
}

func (s *Store) loadSynced() error {
	names, err := s.folder.names(syncedPrefix)
	for _, name := range names {
		var m syncedMark
		var k []byte
		_, err := fmt.Sscanf(name, syncedFormat, &k, &m.at.segment, &m.at.offset)
		if err == nil && copy(m.key[:], k) == keySize && s.synced.yieldsTo(m.key) {
			s.synced = m
		}
	}
	return err
}

// markSynced is given batches that are durable. It needs the turn. It fails no write, since a full disk must still take the log.
func (s *Store) markSynced(batches ...*batch) {
	latest := s.synced
	for _, b := range batches {
		for i, r := range b.records {
			if latest.yieldsTo(r.key()) {
				latest = syncedMark{r.key(), b.places[i].position}
			}
		}
	}
	if latest == s.synced {
		return
	}
	err := s.folder.moveMark(s.synced.name(), latest.name())
	if NoRoom(err) { // another program may have taken what was left over for the folder, while the segment was synced
		s.spendReserve(verdictSlack)
		err = s.folder.moveMark(s.synced.name(), latest.name())
	}
	if err == nil {
		s.synced = latest
		err = s.folder.sync()
	}
	if err != nil {
		s.logger.Debug("cannot mark a segment of the ledgers' log as synced", "err", err)
	}
}

// unmark comes before these files and extents are erased. If it fails, a replay may name a segment that the log no longer
// needs, which does no harm.
func (s *Store) unmark(files map[segmentID]segment, extents []extent) {
	s.turn.Lock()
	defer s.turn.Unlock()
	_, inFile := files[s.synced.at.segment]
	if !inFile && !slices.ContainsFunc(extents, func(e extent) bool { return e.position == s.synced.at }) {
		return
	}
	if s.folder.remove(s.synced.name()) == nil {
		s.synced = syncedMark{}
		_ = s.folder.sync()
	}
}
