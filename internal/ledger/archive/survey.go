package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

// mostUnsure bounds the reads that are spent, at one place in the log, on files that a node may have made up.
const mostUnsure = 32

// firstRelist is the number of failed reads after which a survey takes a new list. Nodes drop what has rotted, so the old one
// may have thousands of files that are gone, and each read of one is slow to fail.
const firstRelist = 8

var errListIsOld = errors.New("many of the listed files cannot be read")

// ErrGap means that the archive speaks of later entries, but has no readable segment with the next one.
var ErrGap = errors.New("the archive's log has a gap")

// Survey is how far the archive had come at one moment.
type Survey struct {
	// Of is the generation that it follows.
	Of Generation
	// Anchor is the position up to which all is known to be stored.
	Anchor consensus.Position
	// Tail goes on from there. Its writer may not have finished storing it.
	Tail []consensus.Entry
	// Durable is the index after which the log must be stored again before anything rests on it. It is at most the anchor's.
	Durable uint64
	// Claimed is the highest epoch that has been claimed or used. An opening must pass it.
	Claimed consensus.Epoch
	// Digest is that of a store after the tail, or zero.
	Digest uint64
	// NewCluster says that an empty archive has lost nothing.
	NewCluster bool
	// Doubt says why entries after the End may have been acknowledged. It is an ErrGap, or a *stripe.Erasure.
	Doubt error
	// Reach is the last index of which a Sure file speaks, even one that cannot be read.
	Reach uint64

	archive *Archive
	files   listing // of its history
	all     listing
}

// End is that of the tail. It is zero if the archive is empty.
func (s *Survey) End() consensus.Position {
	if len(s.Tail) == 0 {
		return s.Anchor
	}
	return s.Tail[len(s.Tail)-1].Position
}

// Survey finds the end of the log, and fails if there is a Doubt. It usually reads one small segment.
func (a *Archive) Survey(ctx context.Context) (*Survey, error) {
	s, err := a.Remains(ctx)
	if err != nil {
		return nil, err
	} else if s.Doubt != nil {
		return nil, s.Doubt
	}
	return s, nil
}

// Remains is Survey for a caller who may have the end of the log from elsewhere, or may give it up.
func (a *Archive) Remains(ctx context.Context) (*Survey, error) {
	for r := a.newReader(firstRelist); ; r.most *= 2 {
		if s, err := a.surveyList(ctx, r); !errors.Is(err, errListIsOld) {
			return s, err
		}
	}
}

// surveyList goes by one list.
func (a *Archive) surveyList(ctx context.Context, r *reader) (*Survey, error) {
	files, err := a.list(ctx, stripe.ForSurvey)
	if err != nil {
		return nil, err
	}
	s := &Survey{NewCluster: files.newCluster, archive: a, files: files, all: files}
	if err := s.findEnd(ctx, r); err != nil {
		return nil, err
	}
	for _, f := range files.claims {
		s.Claimed = max(s.Claimed, f.claimed())
	}
	s.Reach = s.End().Index
	p := a.divide(files, s.Of, s.End().Index)
	// A higher generation has no more than the start of its first segment, as far as it can be read.
	higher := func(f file) bool { return f.of.Epoch > s.Of.Epoch }
	beyond := those(slices.Concat(p.segments, p.checkpoints), func(f file) bool { return higher(f) || f.last() > s.End().Index })
	for _, f := range append(beyond, p.later...) {
		if err := r.failed[f.File]; err != nil {
			s.Doubt, s.Reach = fmt.Errorf("%w after %v: %w", ErrGap, s.End(), err), max(s.Reach, f.last())
			if !f.tagged && f.name != a.signed(f.name) { // so the secret is wrong, and nothing is lost
				return nil, s.Doubt
			}
		}
	}
	s.files = p.listing
	s.files.segments = slices.DeleteFunc(s.files.segments, higher)
	if s.Of.isZero() {
		s.Durable = s.files.beforeDeposits(s.Anchor.Index)
	}
	if files.erased != nil && !s.madeUpFor(ctx) {
		s.Doubt = files.erased
		for _, id := range files.erased.Segments {
			s.Reach = max(s.Reach, name(id.Blob()).last())
		}
	}
	s.heedGateways(files.remembered)
	return s, ctx.Err()
}

// heedGateways takes the furthest end that they have stored. If the nodes show less, those that answer have gone back.
func (s *Survey) heedGateways(stored stripe.LogEnd) {
	s.Claimed = max(s.Claimed, consensus.Epoch(stored.Generation))
	found := stripe.LogEnd{Generation: uint64(s.Of.Epoch), Index: s.End().Index}
	if !s.Begun() || !found.Before(stored) {
		return
	}
	s.Reach = max(s.Reach, stored.Index)
	if s.Doubt == nil {
		s.Doubt = fmt.Errorf("%w after %v: a gateway has stored it up to entry %d, so some nodes are on old disks", ErrGap, s.End(), stored.Index)
		if s.all.doubtful != nil {
			s.Doubt = fmt.Errorf("%w, and %w", s.Doubt, s.all.doubtful)
		}
	}
}

// findEnd reads the furthest file of each generation that may be the highest.
func (s *Survey) findEnd(ctx context.Context, r *reader) error {
	byTag := s.files.byTag()
	for _, t := range slices.SortedFunc(maps.Keys(byTag), func(a, b tag) int { return cmp.Compare(b.number(), a.number()) }) {
		if g, known := s.archive.generations.of(t); known && g.Epoch < s.Of.Epoch {
			continue
		}
		last, read, err := r.furthest(ctx, byTag[t])
		if err != nil {
			return err
		}
		if s.Claimed = max(s.Claimed, last.Of.Epoch); read && last.Secures() && last.Of.Epoch > s.Of.Epoch {
			s.Of, s.Anchor, s.Tail, s.Digest, s.Durable = last.Of, last.After, last.Entries, last.Digest, last.Durable
		}
	}
	if s.Of.isZero() {
		return s.findUntaggedEnd(ctx, r)
	}
	return nil
}

// Heed takes a ledger's log, and the latest generation in which that has had a safe entry. If the survey has found only earlier
// ones, the nodes have lost files, and what they have may be superseded. So it forgets its tail, and unless the log has its
// anchor, all the rest too.
func (s *Survey) Heed(log Log, generation consensus.Epoch) {
	if generation <= s.End().Epoch {
		return
	} else if s.Reach == s.End().Index { // or else a file that cannot be read may be of that log
		s.Reach = 0
	}
	if own, err := log.Position(s.Anchor.Index); err == nil && own == s.Anchor && log.Root() == s.Of.Root {
		s.Tail, s.Digest = nil, 0
		return
	}
	*s = Survey{Of: Generation{Root: log.Root()}, Claimed: s.Claimed, Doubt: s.Doubt, Reach: s.Reach, archive: s.archive, all: s.all}
}

// madeUpFor says that a checkpoint was stored despite the erasure, however far the log has gone on since.
func (s *Survey) madeUpFor(ctx context.Context) bool {
	reached := those(s.files.checkpoints, func(f file) bool { return f.tagged || f.index() <= s.Anchor.Index })
	return slices.ContainsFunc(reached[max(0, len(reached)-mostUnsure):], func(f file) bool {
		var c checkpoint
		return s.archive.get(ctx, f, &c) == nil && c.Despite == s.files.erased.ID
	})
}

// reader reads files to learn where they are in the log, and bounds the reads that fail.
type reader struct {
	*Archive
	failed map[stripe.File]error // the Sure ones, of which it reads none again
	most   int                   // of those, after which it gives errListIsOld
	unsure int
}

func (a *Archive) newReader(most int) *reader {
	return &reader{Archive: a, failed: make(map[stripe.File]error), most: most}
}

// get reads a checkpoint as a segment with no entries.
func (r *reader) get(ctx context.Context, f file) (s Segment, read bool, err error) {
	if r.failed[f.File] != nil || !f.Sure && r.unsure >= mostUnsure {
		return s, false, nil
	} else if len(r.failed) >= r.most {
		return s, false, errListIsOld
	}
	if f.kind() == checkpointKind {
		var c checkpoint
		err = r.Archive.get(ctx, f, &c)
		s = Segment{After: c.At, Of: GenerationOf(c.At.Epoch, c.Root), Durable: c.At.Index}
	} else {
		s, err = r.getSegment(ctx, f)
	}
	switch {
	case err == nil:
		r.generations.learn(s.Of)
		return s, true, nil
	case f.Sure:
		r.failed[f.File] = err
	default:
		r.unsure++
	}
	return Segment{}, false, nil
}

// furthest reads the last of some files that can be read.
func (r *reader) furthest(ctx context.Context, files []file) (s Segment, read bool, err error) {
	r.unsure = 0
	for i := len(files) - 1; i >= 0 && !read && err == nil; i-- {
		s, read, err = r.get(ctx, files[i])
	}
	return s, read, err
}
