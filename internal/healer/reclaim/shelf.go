package reclaim

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"iter"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/ledger/lsm"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// A week of small writes leaves 700 million reprieves, so they are kept in a Pebble database. Numbers in it are big endian.
//
//	h stripe volume  a reprieve that was found harmless
//	u stripe volume  any other. These are in memory too
//	q number         the queue: the stripe whose reprieve changed last with this number, and the time if that was its end
//	n                when the database was made, the last number, and how many reprieves there are
const (
	harmlessSpace  = 'h'
	unclearedSpace = 'u'
	queueSpace     = 'q'
	countsKey      = "n"

	refBytes = len(stripe.ID{}) + 4
)

// shelf is that database. It is made when it is first written. After a fault of its disk it goes on in memory, and empty, which only
// begins the periods again, until moveTo puts it back. The zero value is in memory from the start. It is not safe for concurrent use.
type shelf struct {
	dir   string
	db    *lsm.DB
	fault error // that has yet to be told

	counts
	uncleared map[stripe.Ref]reprieve
	unsynced  bool
}

type counts struct{ Made, Last, Reprieves uint64 }

// turn is a place in the queue.
type turn = uint64

// queued is an entry of the queue.
type queued struct {
	turn
	ref     stripe.Ref
	ended   bool
	endedAt time.Duration
}

func (s *shelf) open() (err error) {
	fs := vfs.Default
	if s.dir == "" {
		fs = vfs.NewMem()
	}
	options := &pebble.Options{CacheSize: 64 << 20, MemTableSize: 8 << 20} // which counts against the cache
	if s.db, err = lsm.Open(fs, cmp.Or(s.dir, "reprieves"), slog.New(slog.DiscardHandler), options); err != nil {
		return err
	}
	saved, err := lsm.Get(s.db, []byte(countsKey))
	if saved != nil {
		_, err = binary.Decode(saved, binary.BigEndian, &s.counts)
	}
	// A crash may have lost turns that another healer has seen, and so may a new disk. Later ones must be higher than those.
	s.Last = max(s.Last, uint64(time.Now().UnixNano()))
	s.Made, s.uncleared = cmp.Or(s.Made, s.Last), make(map[stripe.Ref]reprieve)
	for key, value := range s.scan([]byte{unclearedSpace}) {
		s.uncleared[parseRef(key[1:])] = parseReprieve(value)
	}
	return err
}

func (s *shelf) close() error {
	if s.db == nil {
		return nil
	}
	db := s.db
	s.db = nil
	return db.Close()
}

// moveTo copies a shelf that is in memory to a new one, and goes on as that. After an error it stays as it was.
func (s *shelf) moveTo(next *shelf) error {
	const batchBytes = 1 << 20
	b := next.db.NewBatch()
	var err error
	for _, space := range []byte{harmlessSpace, unclearedSpace, queueSpace, countsKey[0]} {
		for key, value := range s.scan([]byte{space}) {
			if b.Set(key, value, nil); b.Len() >= batchBytes {
				err = cmp.Or(err, next.db.Commit(b, pebble.NoSync))
				b.Reset()
			}
		}
	}
	if err = cmp.Or(err, next.db.Commit(b, pebble.Sync), b.Close()); err != nil {
		return err
	}
	if s.db != nil {
		next.counts, next.uncleared = s.counts, s.uncleared
	}
	_ = s.close() // it was in memory
	*s = *next
	return nil
}

// sound gives up the database at an error.
func (s *shelf) sound(err error) bool {
	if err != nil {
		*s = shelf{fault: errors.Join(err, s.close())}
	}
	return err == nil
}

// scan gives the keys of one space, from one on. They and their values hold only until the next.
func (s *shelf) scan(from []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		if s.db == nil {
			return
		}
		rows, err := s.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: []byte{from[0] + 1}})
		if err == nil {
			for rows.First(); rows.Valid() && yield(rows.Key(), rows.Value()); rows.Next() {
			}
			err = rows.Close()
		}
		s.sound(err)
	}
}

func (s *shelf) get(ref stripe.Ref) (_ reprieve, found bool) {
	if r, found := s.uncleared[ref]; found || s.Reprieves == uint64(len(s.uncleared)) {
		return r, found
	}
	value, err := lsm.Get(s.db, appendRef([]byte{harmlessSpace}, ref))
	if !s.sound(err) || value == nil {
		return reprieve{}, false
	}
	return parseReprieve(value), true
}

// put also moves the stripe to the end of the queue.
func (s *shelf) put(ref stripe.Ref, r reprieve) {
	s.change(ref, func(b *pebble.Batch) {
		s.Last, s.Reprieves = s.Last+1, s.Reprieves+1
		r.turn = s.Last
		b.Set(r.key(ref), r.encode(), nil)
		b.Set(queueKey(r.turn), appendRef(nil, ref), nil)
		if r.finding != protocol.Harmless {
			s.uncleared[ref] = r
		}
	})
}

// end leaves word of that in the queue.
func (s *shelf) end(ref stripe.Ref, now time.Duration) {
	s.change(ref, func(b *pebble.Batch) {
		s.Last++
		b.Set(queueKey(s.Last), binary.BigEndian.AppendUint64(appendRef(nil, ref), uint64(now)), nil)
	})
}

// forget leaves none.
func (s *shelf) forget(ref stripe.Ref) { s.change(ref, func(*pebble.Batch) {}) }

// change takes a stripe's reprieve away, if it has one, in the same step as whatever is added.
func (s *shelf) change(ref stripe.Ref, add func(*pebble.Batch)) {
	old, had := s.get(ref)
	s.write(func(b *pebble.Batch) {
		if had {
			b.Delete(old.key(ref), nil)
			b.Delete(queueKey(old.turn), nil)
			delete(s.uncleared, ref)
			s.Reprieves--
		}
		add(b)
	})
}

func (s *shelf) dequeue(t turn) { s.write(func(b *pebble.Batch) { b.Delete(queueKey(t), nil) }) }

func (s *shelf) write(fill func(*pebble.Batch)) {
	if s.db == nil && !s.sound(s.open()) && !s.sound(s.open()) { // the second is in memory
		return
	}
	b := s.db.NewBatch()
	defer b.Close()
	fill(b)
	saved, _ := binary.Append(nil, binary.BigEndian, s.counts) // which has a fixed size
	b.Set([]byte(countsKey), saved, nil)
	s.unsynced = s.sound(s.db.Commit(b, pebble.NoSync))
}

func (s *shelf) sync() {
	if s.unsynced {
		s.unsynced = false
		s.sound(errors.Join(s.db.LogData(nil, pebble.Sync), s.db.Err()))
	}
}

// queue gives up to limit entries, from the first after a turn.
func (s *shelf) queue(after turn, limit int) (page []queued) {
	for key, value := range s.scan(queueKey(after + 1)) {
		q := queued{turn: binary.BigEndian.Uint64(key[1:]), ref: parseRef(value), ended: len(value) > refBytes}
		if q.ended {
			q.endedAt = time.Duration(binary.BigEndian.Uint64(value[refBytes:]))
		}
		if page = append(page, q); len(page) == limit {
			break
		}
	}
	return page
}

// page gives up to limit reprieves, and where the next page begins. Both places are nil for the start.
func (s *shelf) page(from []byte, limit int) (some []protocol.QuarantinedStripe, next []byte) {
	for _, space := range []byte{harmlessSpace, unclearedSpace} {
		first := []byte{space}
		if len(from) > 0 && from[0] > space {
			continue
		} else if len(from) > 0 && from[0] == space {
			first = from
		}
		for key, value := range s.scan(first) {
			if len(some) == limit {
				return some, bytes.Clone(key)
			}
			some = append(some, protocol.QuarantinedStripe{Ref: parseRef(key[1:]), Length: parseReprieve(value).length})
		}
	}
	return some, nil
}

func queueKey(t turn) []byte { return binary.BigEndian.AppendUint64([]byte{queueSpace}, t) }

func appendRef(to []byte, ref stripe.Ref) []byte {
	return binary.BigEndian.AppendUint32(append(to, ref.ID[:]...), uint32(ref.Volume))
}

func parseRef(b []byte) (ref stripe.Ref) {
	ref.Volume = volume.ID(binary.BigEndian.Uint32(b[copy(ref.ID[:], b):]))
	return ref
}

// shelved is a reprieve as it is stored.
type shelved struct {
	Turn, Source  uint64
	Since         time.Duration
	Length        uint32
	Finding       protocol.Finding
	Shown, Silent bool
}

func (r reprieve) key(ref stripe.Ref) []byte {
	if r.finding == protocol.Harmless {
		return appendRef([]byte{harmlessSpace}, ref)
	}
	return appendRef([]byte{unclearedSpace}, ref)
}

func (r reprieve) encode() []byte {
	value, _ := binary.Append(nil, binary.BigEndian, shelved{r.turn, r.source, r.since, r.length, r.finding, r.shown, r.silent})
	return value
}

// parseReprieve takes one that is malformed for one that has yet to be examined.
func parseReprieve(value []byte) reprieve {
	var s shelved
	_, _ = binary.Decode(value, binary.BigEndian, &s)
	return reprieve{turn: s.Turn, source: s.Source, since: s.Since, length: s.Length, finding: s.Finding, shown: s.Shown, silent: s.Silent}
}
