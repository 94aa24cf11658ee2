package protocol

import (
	"errors"
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// FoldRequest asks some holders in one site for the folds of their fragments, added up over each group of stripes.
// So the answer does not grow with the stripes.
type FoldRequest struct {
	// Of has the stripes' whole parts for its cuts, a node for each of the holders, and no source. It has a span only between gateways.
	Of      BriefRequest `cbor:"1,keyasint,omitzero"`
	Shape   code.Shape   `cbor:"2,keyasint,omitzero"`
	Holders code.Set     `cbor:"3,keyasint,omitzero"`
	Seed    uint32       `cbor:"4,keyasint,omitzero"`
	Groups  []uint16     `cbor:"5,keyasint,omitzero"` // by cut, from 0 on; without them there is one group
	Test    *FoldTest    `cbor:"6,keyasint,omitzero"`
}

// FoldTest asks for only the holders' share of the code.Residue of one group. No holder is told the key.
type FoldTest struct {
	Among code.Set `cbor:"1,keyasint,omitzero"` // the holders in all sites, and the rebuilt positions
	Key   uint32   `cbor:"2,keyasint,omitzero"`
}

// Folds answers it. The payload has each answering holder's sums in turn, by group, or else the residue. A sum is of the stripes that the holder has.
type Folds struct {
	wire.Payload `cbor:"-"`
	Answered     code.Set                 `cbor:"1,keyasint,omitzero"`
	Lacks        map[code.Position][]byte `cbor:"2,keyasint,omitzero"` // a bit for each cut, the lowest first, for those that lack any
}

// Check tests a request from another process, once it has its cuts.
func (q *FoldRequest) Check() error {
	b := &q.Of.Sum.Batch
	outside := func(group uint16) bool { return int(group) >= len(b.Cuts) }
	if b.Class != pace.Repair || b.Manifests || len(q.Of.Sum.Nodes) != q.Holders.Len() ||
		len(q.Groups) > 0 && (len(q.Groups) != len(b.Cuts) || q.Test != nil) || slices.ContainsFunc(q.Groups, outside) {
		return errors.New("a question for folds is malformed")
	}
	c, err := code.New(q.Shape)
	beyond := func(p code.Position) bool { return int(p) >= c.Fragments() }
	if err != nil || c.Parts() != b.Parts || slices.ContainsFunc(slices.Collect(q.Holders.All()), beyond) {
		return errors.New("a question for folds does not fit its code")
	}
	if err := q.Folded().Validate(b.Parts); err != nil {
		return err
	}
	if q.Memory() > SumBytes || q.Holders.Len()*q.HolderBytes() > MaxPieceBytes {
		return errors.New("a question for folds is too large")
	}
	return nil
}

// Folded is the batch that each holder is asked for.
func (q *FoldRequest) Folded() *Batch {
	b := q.Of.Sum.Batch
	b.Fold = &Folding{Seed: q.Seed}
	return &b
}

// Group is that of a cut.
func (q *FoldRequest) Group(cut int) int {
	if len(q.Groups) == 0 {
		return 0
	}
	return int(q.Groups[cut])
}

// HolderBytes is the size of one holder's sums.
func (q *FoldRequest) HolderBytes() int {
	groups := 1
	if len(q.Groups) > 0 {
		groups += int(slices.Max(q.Groups))
	}
	return groups * q.Of.Sum.Batch.Parts * code.FoldSize
}

// AnswerBytes is the size of the payload, if so many holders answer.
func (q *FoldRequest) AnswerBytes(holders int) int {
	if q.Test != nil {
		return len(code.Residue{})
	}
	return holders * q.HolderBytes()
}

// Memory is the size of the holders' folds before they are added up.
func (q *FoldRequest) Memory() int {
	return q.Holders.Len() * len(q.Of.Sum.Batch.Cuts) * q.Of.Sum.Batch.Parts * code.FoldSize
}

// SetLack notes that a holder lacks a cut.
func (f *Folds) SetLack(p code.Position, cut int) {
	if f.Lacks == nil {
		f.Lacks = make(map[code.Position][]byte)
	}
	f.Lacks[p] = append(f.Lacks[p], make([]byte, max(0, cut/8+1-len(f.Lacks[p])))...)
	f.Lacks[p][cut/8] |= 1 << (cut % 8)
}

// Has says whether a holder's sum includes a cut.
func (f *Folds) Has(p code.Position, cut int) bool {
	lacks := f.Lacks[p]
	return f.Answered.Has(p) && (cut/8 >= len(lacks) || lacks[cut/8]&(1<<(cut%8)) == 0)
}
