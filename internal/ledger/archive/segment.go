package archive

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

// MostEntries may be put in one segment.
const MostEntries = 1 << 15

// Segment is a part of the log.
type Segment struct {
	After   consensus.Position // all entries up to here are stored, under this generation unless they are Durable
	Entries []consensus.Entry  // at least one
	Digest  uint64             // of a store that has applied them, or zero if its writer did not know
	Of      Generation
	// Durable is the index of an entry that its writer knew to be safe in three sites. Generation zero has none.
	Durable uint64
}

// End is that of its last entry.
func (s Segment) End() consensus.Position {
	if len(s.Entries) == 0 { // it stands for a checkpoint
		return s.After
	}
	return s.Entries[len(s.Entries)-1].Position
}

// at gives its position at an index, from After to End.
func (s Segment) at(index uint64) consensus.Position {
	if index == s.After.Index {
		return s.After
	}
	return s.Entries[index-s.After.Index-1].Position
}

// Secures says that its entries, and all before them, are safe once it is stored and confirmed.
func (s Segment) Secures() bool {
	if s.Of.isZero() {
		return s.After.Epoch == s.End().Epoch
	}
	return s.End().Epoch == s.Of.Epoch
}

// from gives what is left of a segment after a position, if that is in it.
func (s Segment) from(p consensus.Position) (rest Segment, found bool) {
	if p.Index < s.After.Index || p.Index >= s.End().Index {
		return rest, false
	}
	s.After, s.Entries = p, s.Entries[p.Index-s.After.Index:]
	return s, s.Entries[0].Follows(p)
}

// storedSegment leaves out what follows from the rest. Most entries are empty, and would be mostly their position.
type storedSegment struct {
	After   consensus.Position `cbor:"1,keyasint"`
	Entries []storedEntry      `cbor:"2,keyasint"`
	Digest  uint64             `cbor:"3,keyasint,omitempty"`
	End     consensus.Hash     `cbor:"4,keyasint"`
	Of      Generation         `cbor:"5,keyasint,omitzero"`
	Durable uint64             `cbor:"6,keyasint,omitempty"`
}

type storedEntry struct {
	Epoch   consensus.Epoch    `cbor:"1,keyasint,omitempty"` // if it is not that of the entry before
	Event   consensus.Event    `cbor:"2,keyasint"`
	Data    []byte             `cbor:"3,keyasint,omitempty"`
	Members *consensus.Members `cbor:"4,keyasint,omitempty"`
}

// Append stores a segment of stable entries, whose generation has been claimed.
//
// It may settle for a volume of two sites while no third can take the segment. That is as durable, so readers may see the
// entries and later segments may go on from them. But none of them may be acknowledged because of it.
func (a *Archive) Append(ctx context.Context, s Segment, orTwoSites bool) (stripe.Stored, error) {
	n, stored, err := a.prepareSegment(segmentKind, s)
	if err != nil {
		return stripe.Stored{}, err
	}
	need := stripe.Need{OrTwoSites: orTwoSites}
	if !s.Of.isZero() && s.Secures() {
		need.Ends = stripe.LogEnd{Generation: uint64(s.Of.Epoch), Index: s.End().Index}
	}
	return a.store(ctx, n, stored, need)
}

// putSafe stores entries that are safe already. They go under the generation of the last, which needs no claim of its own.
func (a *Archive) putSafe(ctx context.Context, k kind, s Segment, root consensus.Epoch) error {
	s.Of, s.Durable = GenerationOf(s.End().Epoch, root), s.After.Index
	n, stored, err := a.prepareSegment(k, s)
	if err != nil {
		return err
	}
	return a.put(ctx, n, stored)
}

func (a *Archive) prepareSegment(k kind, s Segment) (name, storedSegment, error) {
	if len(s.Entries) == 0 || len(s.Entries) > MostEntries {
		return name{}, storedSegment{}, fmt.Errorf("a segment takes 1 to %d entries, not %d", MostEntries, len(s.Entries))
	}
	stored, before := storedSegment{s.After, make([]storedEntry, len(s.Entries)), s.Digest, s.End().Hash, s.Of, 0}, s.After
	identity := binary.BigEndian.AppendUint64(stored.End[:], stored.Digest)
	if !s.Of.isZero() {
		stored.Durable, identity = s.Durable, binary.BigEndian.AppendUint64(identity, s.Durable)
	}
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
	n := a.nameIn(s.Of, k, s.After, len(s.Entries))
	if k == segmentKind { // a merged one may take the place of its like, which is then deleted
		copy(n[12:14], a.mac("segment", identity))
		n = a.signedIn(s.Of, n)
	}
	return n, stored, nil
}

func (a *Archive) getSegment(ctx context.Context, f file) (Segment, error) {
	var stored storedSegment
	if err := a.get(ctx, f, &stored); err != nil {
		return Segment{}, err
	}
	s, before := Segment{stored.After, make([]consensus.Entry, len(stored.Entries)), stored.Digest, stored.Of, stored.Durable}, stored.After
	for i, kept := range stored.Entries {
		e := consensus.Entry{Event: kept.Event, Data: kept.Data, Members: kept.Members}
		e.Epoch, e.Index = max(kept.Epoch, before.Epoch), before.Index+1
		e.Hash = e.HashAfter(before.Hash)
		s.Entries[i], before = e, e.Position
	}
	if len(s.Entries) == 0 || before.Hash != stored.End {
		return Segment{}, fmt.Errorf("read %v: %w", f, ErrUnreadable)
	}
	return s, nil
}
