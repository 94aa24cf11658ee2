package archive

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

// MostEntries may be put in one segment.
const MostEntries = 1 << 15

type segment struct {
	After   consensus.Position
	Entries []consensus.Entry // at least one
	Digest  uint64            // or zero, if its writer did not know
}

func (s segment) end() consensus.Position { return s.Entries[len(s.Entries)-1].Position }

// from gives what is left of a segment after a position, if that is in it.
func (s segment) from(p consensus.Position) (rest segment, found bool) {
	if p.Index < s.After.Index || p.Index >= s.end().Index {
		return rest, false
	}
	rest = segment{p, s.Entries[p.Index-s.After.Index:], s.Digest}
	return rest, rest.Entries[0].Follows(p)
}

// storedSegment leaves out what follows from the rest. Most entries are empty, and would be mostly their position.
type storedSegment struct {
	After   consensus.Position `cbor:"1,keyasint"`
	Entries []storedEntry      `cbor:"2,keyasint"`
	Digest  uint64             `cbor:"3,keyasint,omitempty"`
	End     consensus.Hash     `cbor:"4,keyasint"`
}

type storedEntry struct {
	Epoch   consensus.Epoch    `cbor:"1,keyasint,omitempty"` // if it is not that of the entry before
	Event   consensus.Event    `cbor:"2,keyasint"`
	Data    []byte             `cbor:"3,keyasint,omitempty"`
	Members *consensus.Members `cbor:"4,keyasint,omitempty"`
}

// Append stores the stable entries that follow a position, and the digest of a store that has applied them, or zero.
// All entries up to that position must be stored already.
func (a *Archive) Append(ctx context.Context, after consensus.Position, entries []consensus.Entry, digest uint64) error {
	return a.putSegment(ctx, segmentKind, segment{after, entries, digest})
}

// AppendOrTwoSites is Append, but settles for a volume of two sites while no third can take the segment. That is as durable, so
// readers may see the entries and later segments may go on from them. But none of them may be acknowledged because of it.
func (a *Archive) AppendOrTwoSites(
	ctx context.Context, after consensus.Position, entries []consensus.Entry, digest uint64,
) (twoSites bool, _ error) {
	n, stored, err := a.prepareSegment(segmentKind, segment{after, entries, digest})
	if err != nil {
		return false, err
	}
	return a.store(ctx, n, stored, true)
}

func (a *Archive) putSegment(ctx context.Context, k kind, s segment) error {
	n, stored, err := a.prepareSegment(k, s)
	if err != nil {
		return err
	}
	return a.put(ctx, n, stored)
}

func (a *Archive) prepareSegment(k kind, s segment) (name, storedSegment, error) {
	if len(s.Entries) == 0 || len(s.Entries) > MostEntries {
		return name{}, storedSegment{}, fmt.Errorf("a segment takes 1 to %d entries, not %d", MostEntries, len(s.Entries))
	}
	stored, before := storedSegment{s.After, make([]storedEntry, len(s.Entries)), s.Digest, s.end().Hash}, s.After
	for i, e := range s.Entries {
		if !e.Follows(before) {
			return name{}, storedSegment{}, fmt.Errorf("%v is damaged, or does not follow %v", e.Position, before)
		}
		stored.Entries[i] = storedEntry{Event: e.Event, Data: e.Data, Members: e.Members}
		if e.Epoch != before.Epoch {
			stored.Entries[i].Epoch = e.Epoch
		}
		before = e.Position
	}
	n := a.newName(k, markOf(s.After), len(s.Entries))
	if k == segmentKind { // a merged one may take the place of its like, which is then deleted
		copy(n[12:14], a.mac("segment", binary.BigEndian.AppendUint64(stored.End[:], stored.Digest)))
		n = a.signed(n)
	}
	return n, stored, nil
}

func (a *Archive) getSegment(ctx context.Context, f file) (segment, error) {
	var stored storedSegment
	if err := a.get(ctx, f, &stored); err != nil {
		return segment{}, err
	}
	s, before := segment{stored.After, make([]consensus.Entry, len(stored.Entries)), stored.Digest}, stored.After
	for i, kept := range stored.Entries {
		e := consensus.Entry{Event: kept.Event, Data: kept.Data, Members: kept.Members}
		e.Epoch, e.Index = max(kept.Epoch, before.Epoch), before.Index+1
		e.Hash = e.HashAfter(before.Hash)
		s.Entries[i], before = e, e.Position
	}
	if len(s.Entries) == 0 || before.Hash != stored.End {
		return segment{}, fmt.Errorf("read %v: %w", f, ErrUnreadable)
	}
	return s, nil
}
