package gather

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// Contradicted gives those of a repair's cuts whose outputs, the wanted fragments, do not fit with what all the other holders have.
// It is for stripes whose manifests a forger can match. Each holder folds its fragment into a few bytes, with a seed that is drawn
// only now. A forger can lie about its own, but while the others can decode without it, they then do not make a stripe.
// A holder that does not answer is no evidence. It also gives the holders that were asked.
//
// The folds of stripes that have the same holders add up to a stripe too, which fits only if each of them does. So there are at most three
// rounds. The first asks each site for a few bytes, which show whether all the holders fit in all the cuts. If not, the second has each
// holder's sums, over the cuts that the same holders have. What is still in doubt is taken apart in the third.
func (g *Gatherer) Contradicted(ctx context.Context, t Task, wanted code.Set, cuts []int) (contradicted []int, asked code.Set) {
	if len(cuts) == 0 {
		return nil, asked
	}
	r := g.begin(t)
	asked = t.Volume.Everywhere().Minus(t.Unusable).Minus(t.Down).Minus(wanted)
	for groups := r.doubts(ctx, asked, wanted, cuts); len(groups) > 0; {
		round := r.fold(ctx, asked, wanted, groups, nil)
		var apart [][]int
		for i, group := range groups {
			switch {
			case len(round.alike[i]) == 1 && !t.Volume.Code().Contradicts(round.fragments[i], wanted):
			case len(group) == 1:
				contradicted = append(contradicted, group[0])
			default:
				apart = slices.AppendSeq(apart, slices.Chunk(group, 1))
			}
		}
		groups = apart
	}
	return contradicted, asked
}

// Unconfirmed gives those of the cuts that this site's other holders cannot show to be right, if any one of the helpers may have lied.
// It sends nothing between sites. To see that a fragment is wrong takes one to spare, where Contradicted needs three to tell whose it is.
func (g *Gatherer) Unconfirmed(ctx context.Context, t Task, wanted, helpers code.Set, cuts []int) (unconfirmed []int) {
	holders := t.Volume.Positions(g.Site).Minus(t.Unusable).Minus(t.Down).Minus(wanted)
	if len(cuts) == 0 || holders.Len() < t.Volume.Code().Share() {
		return cuts
	}
	r, groups := g.begin(t), [][]int{cuts}
	round := r.fold(ctx, holders, wanted, groups, nil)
	if len(round.alike[0]) > 1 {
		groups = slices.Collect(maps.Values(round.alike[0]))
		round = r.fold(ctx, holders, wanted, groups, nil)
	}
	for i, group := range groups {
		if len(round.alike[i]) > 1 || !t.Volume.Code().Confirms(round.fragments[i], wanted, helpers) {
			unconfirmed = append(unconfirmed, group...)
		}
	}
	return unconfirmed
}

// doubts is the first round. Unless that settles it, it gives the cuts in groups that the same holders have.
func (r *run) doubts(ctx context.Context, holders, wanted code.Set, cuts []int) [][]int {
	test := &protocol.FoldTest{Among: holders.Union(wanted), Key: random()}
	round := r.fold(ctx, holders, wanted, [][]int{cuts}, test)
	residue, ok := r.Volume.Code().Residue(round.fragments[0], test.Among, test.Key)
	if ok && residue == round.residue && len(round.alike[0][holders]) == len(cuts) {
		return nil
	}
	return slices.Collect(maps.Values(round.alike[0]))
}

func random() uint32 {
	var b [4]byte
	rand.Read(b[:])
	return binary.BigEndian.Uint32(b[:])
}

// folding is what one round shows.
type folding struct {
	fragments [][][]byte           // by group and position: the sums that are known
	alike     []map[code.Set][]int // by group: its cuts, by the holders that have them
	residue   code.Residue         // of the holders, if it was a test. Only the wanted fragments are then known
}

// fold is one round, with a new seed and one question to each site.
func (r *run) fold(ctx context.Context, holders, wanted code.Set, groups [][]int, test *protocol.FoldTest) (f folding) {
	q, cuts := r.foldRequest(groups)
	q.Test = test
	answers := make([]*protocol.Folds, len(r.Volume.Sites))
	var wg sync.WaitGroup
	for i := range answers {
		wg.Go(func() { answers[i] = r.foldsOf(ctx, q, i, holders) })
	}
	wg.Wait()

	c := r.Volume.Code()
	for range groups {
		fragments := make([][]byte, c.Fragments())
		for p := range wanted.All() {
			fragments[p] = make([]byte, c.Parts()*code.FoldSize)
		}
		f.fragments, f.alike = append(f.fragments, fragments), append(f.alike, make(map[code.Set][]int))
	}
	sums := make([][][]byte, c.Fragments()) // by position and group
	for _, a := range answers {
		if test != nil {
			subtle.XORBytes(f.residue[:], f.residue[:], a.Bytes())
		} else {
			for i, p := range slices.Collect(a.Answered.All()) {
				sums[p] = buffer.Rows(bytes.Clone(a.Bytes()[i*q.HolderBytes():][:q.HolderBytes()]), len(groups))
			}
		}
		a.Release()
	}
	folded := q.Folded()
	for at := range folded.Cuts {
		group, made := q.Group(at), buffer.Rows(r.Out[cuts[at]], wanted.Len())
		for w, p := range slices.Collect(wanted.All()) {
			for i, part := range buffer.Rows(made[w], c.Parts()) {
				fold, sum := code.Fold(part, folded.Fold.SeedOf(at)), f.fragments[group][p][i*code.FoldSize:]
				subtle.XORBytes(sum, sum, fold[:])
			}
		}
		var have code.Set
		for p := range holders.All() {
			if !answers[c.Site(p)].Has(p, at) {
				continue
			}
			have = have.With(p)
			if test == nil {
				f.fragments[group][p] = sums[p][group]
			}
		}
		f.alike[group][have] = append(f.alike[group][have], cuts[at])
	}
	return f
}

// foldRequest is what all sites are asked. Its cuts are in the order of the sites' lists, so that they can be named briefly.
func (r *run) foldRequest(groups [][]int) (q protocol.FoldRequest, cuts []int) {
	q.Shape, q.Seed = r.Volume.Shape, random()
	groupOf := make(map[int]uint16)
	for i, group := range groups {
		for _, cut := range group {
			groupOf[cut], cuts = uint16(i), append(cuts, cut)
		}
	}
	slices.SortFunc(cuts, func(a, b int) int { return r.Batch.Cuts[a].Stripe.Compare(r.Batch.Cuts[b].Stripe) })
	b := r.Batch
	b.Manifests, b.Cuts = false, nil
	for _, cut := range cuts {
		b.Cuts = append(b.Cuts, r.Batch.Cuts[cut])
		if len(groups) > 1 {
			q.Groups = append(q.Groups, groupOf[cut])
		}
	}
	q.Of.Sum = protocol.SumRequest{Batch: b, To: r.Site, ExtraWait: r.ExtraWait + runWaitPerByte*time.Duration(b.Parts*b.RowBytes())}
	return q, cuts
}

// foldsOf asks those of the holders that are in one of the volume's sites. If that fails, none has answered.
func (r *run) foldsOf(ctx context.Context, q protocol.FoldRequest, index int, holders code.Set) *protocol.Folds {
	sum, ask := &q.Of.Sum, r.FarFolds
	sum.From = r.Volume.Sites[index]
	q.Holders = holders.Intersect(r.Volume.Positions(sum.From))
	if q.Holders.Empty() {
		return new(protocol.Folds)
	}
	for p := range q.Holders.All() {
		sum.Nodes = append(sum.Nodes, r.Volume.Nodes[p])
	}
	if !q.Holders.Intersect(r.Slow).Empty() {
		sum.ExtraWait += secondChance[r.Batch.Class.Queue()]
	}
	if sum.From == r.Site {
		ask = r.Near.Fold
	}
	folds, err := ask(ctx, &q)
	if err != nil {
		return new(protocol.Folds)
	}
	if !folds.Answered.Minus(q.Holders).Empty() || len(folds.Bytes()) != q.AnswerBytes(folds.Answered.Len()) {
		folds.Answered = code.Set{}
	}
	return folds
}

// Fold asks this site's holders for the folds of each stripe, and adds them up.
func (s *Site) Fold(ctx context.Context, q *protocol.FoldRequest) (*protocol.Folds, error) {
	if err := q.Check(); err != nil {
		return nil, err
	}
	each := q.Of.Sum
	each.Batch = *q.Folded()
	c, _ := code.New(q.Shape) // which was checked
	holders, terms := slices.Collect(q.Holders.All()), make([]term, q.Holders.Len())
	var wg sync.WaitGroup
	for i, p := range holders {
		wg.Go(func() { terms[i] = s.ask(ctx, &each, i, c.Copy(p).Helpers[0], nil) })
	}
	wg.Wait()

	folds := new(protocol.Folds)
	byHolder := make([][]byte, code.MaxFragments)
	for i, t := range terms {
		if t.pieces == nil {
			continue
		}
		sums := make([]byte, q.HolderBytes())
		for cut, fold := range t.byCut {
			if fold == nil {
				folds.SetLack(holders[i], cut)
			}
			sum := sums[q.Group(cut)*len(fold):]
			subtle.XORBytes(sum, sum, fold)
		}
		t.pieces.Release()
		folds.Answered, byHolder[holders[i]] = folds.Answered.With(holders[i]), sums
	}
	if q.Test == nil {
		folds.Chunks = [][]byte{slices.Concat(byHolder...)}
		return folds, nil
	}
	residue, ok := c.Residue(byHolder, q.Test.Among, q.Test.Key)
	if !ok {
		return nil, errors.New("too few fragments are left for a test of folds")
	}
	folds.Chunks = [][]byte{residue[:]}
	return folds, nil
}
