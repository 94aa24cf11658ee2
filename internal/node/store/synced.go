package store

import (
	"fmt"
	"slices"
)

// A replay finds rot in the records that the index had yet to save, but not a file that has gone, or that ends just before
// one. So the store names its latest segment of the ledgers' log in an empty file, and flags the volume if that record's place
// is gone. The mark also tells a record that has rotted from one that was torn: see LostSegments. Ledgers on old disks have no
// other sign that the log went further than theirs, so the mark is synced before the segment is acknowledged.

const (
	syncedPrefix = "synced-"
	syncedFormat = syncedPrefix + "%x-%x-%d"
)

// A syncedMark is a segment of the ledgers' log that was synced, and where.
type syncedMark struct {
	key key
	at  position
}

func (m syncedMark) name() string {
	return fmt.Sprintf(syncedFormat, m.key[:], uint64(m.at.segment), m.at.offset)
}

// ofLog says that the key is that of a promised fragment of a segment of the ledgers' log.
func (k key) ofLog() bool { return k.stripe().Segment() && !k.slot().IsSpare() }

func (m syncedMark) yieldsTo(k key) bool {
	return k.ofLog() && k.stripe().Compare(m.key.stripe()) >= 0
}

// checkSynced follows a replay. It flags the volumes of the marks whose segments are lost, and gives those that are now needless.
func (s *Store) checkSynced(c *change) (needless []string, _ error) {
	names, err := s.folder.names(syncedPrefix)
	s.synced = syncedMark{}
	for _, name := range names { // copying an old folder over this one leaves two
		var m syncedMark
		var k []byte
		if _, err := fmt.Sscanf(name, syncedFormat, &k, &m.at.segment, &m.at.offset); err != nil || copy(m.key[:], k) != keySize {
			continue
		}
		// One that was only deleted may be named too. It lies before the log's end, and so does no harm.
		if _, held := c.find(m.key); m.at.offset >= c.segment(m.at.segment).end || !held && s.Damaged(m.key.slot().Volume) {
			s.flagLoss(c, m.key)
		} else if s.synced.yieldsTo(m.key) {
			s.synced = m
		}
	}
	return slices.DeleteFunc(names, func(name string) bool { return name == s.synced.name() }), err
}

// markSynced is given batches that are durable. It needs the turn. It fails no write, since a full disk must still take the log.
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
	err := s.folder.moveMark(s.synced.name(), latest.name())
	if NoRoom(err) { // another program may have taken what was left over for the folder, while the segment was synced
		s.spendReserve(logSlack)
		err = s.folder.moveMark(s.synced.name(), latest.name())
	}
	if err != nil {
		s.logger.Debug("cannot mark a segment of the ledgers' log as synced", "err", err)
		return
	}
	s.synced = latest
}

// syncMark passes on the outcome of storing some fragments, once the mark of any segment among them is durable. It does not need
// the turn, so other writes go on meanwhile.
func (s *Store) syncMark(outcome error, frags ...Fragment) error {
	if outcome == nil && slices.ContainsFunc(frags, func(f Fragment) bool { return keyOf(f.Slot, f.Stripe).ofLog() }) {
		if err := s.folder.sync(); err != nil {
			s.logger.Debug("cannot sync the mark of a segment of the ledgers' log", "err", err)
		}
	}
	return outcome
}

// unmark comes before these files are removed. If it fails, the next start flags a volume for no reason.
func (s *Store) unmark(files map[segmentID]segment) {
	s.turn.Lock()
	defer s.turn.Unlock()
	if _, marked := files[s.synced.at.segment]; marked && s.folder.remove(s.synced.name()) == nil {
		s.synced = syncedMark{}
		_ = s.folder.sync()
	}
}
