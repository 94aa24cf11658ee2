package store

import "fmt"

// To a replay, a record that has rotted looks like one that a power cut has torn, and nothing that follows it tells them
// apart. Only the first may be named as a lost segment of the ledgers' log (rotten.go). So the store marks its latest such
// segment once that is synced. A crash may take the mark back, but cannot leave it on a record that was never whole.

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

// markSynced is given batches that are durable. It needs the turn. It does not sync, which every change of the catalog would wait for.
func (s *Store) markSynced(batches []*batch) {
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
	if err := s.folder.moveMark(s.synced.name(), latest.name()); err != nil { // a full disk must still take the log
		s.logger.Debug("cannot mark a segment of the ledgers' log as synced", "err", err)
		return
	}
	s.synced = latest
}
