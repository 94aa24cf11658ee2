package archive

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// audit is what a list does not show: whether a file can be read, and whether it should still be there.
// A ledger that restarts finds it out again.
type audit struct {
	mu       sync.Mutex
	verdicts map[stripe.Ref]verdict
	deleted  map[stripe.Ref]bool // since the last Tidy began
	left     []file              // of those before that
}

// verdict is what reading a file back has shown.
type verdict uint8

const (
	unread verdict = iota
	readable
	suspect // one read has failed, perhaps only for the moment
	unreadable
)

// readBack reads one file. The nodes' scrub finds rot in all of them, but only a reader finds the rest.
func (a *Archive) readBack(ctx context.Context, files listing, safe uint64) {
	staying := those(files.segments, func(f file) bool { return f.kind() == mergedKind || f.last() >= safe })
	f, found := a.audit.next(those(slices.Concat(files.pieces, staying), isWhole))
	if !found {
		return
	}
	var err error
	if f.kind() == pieceKind {
		err = a.get(ctx, f, new([]byte))
	} else {
		_, err = a.getSegment(ctx, f)
	}
	a.audit.mu.Lock()
	defer a.audit.mu.Unlock()
	if err == nil {
		a.audit.verdicts[f.Ref] = readable
	} else if ctx.Err() == nil {
		a.audit.verdicts[f.Ref] = max(suspect, a.audit.verdicts[f.Ref]+1)
	}
}

// next gives the file that has waited longest, and forgets those that are gone.
func (u *audit) next(files []file) (_ file, found bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	listed := make(map[stripe.Ref]verdict, len(files))
	for _, f := range files {
		listed[f.Ref] = u.verdicts[f.Ref]
	}
	u.verdicts = listed
	for _, due := range []verdict{suspect, unread} {
		if some := those(files, func(f file) bool { return listed[f.Ref] == due }); len(some) > 0 {
			return slices.MinFunc(some, byIndex), true
		}
	}
	maps.DeleteFunc(listed, func(_ stripe.Ref, v verdict) bool { return v == readable }) // so it begins again
	return file{}, false
}

// discount gives a listing in which the files that could not be read are worth no more than a write that has failed.
func (u *audit) discount(l listing) listing {
	u.mu.Lock()
	defer u.mu.Unlock()
	l.segments, l.pieces = slices.Clone(l.segments), slices.Clone(l.pieces)
	for _, files := range [][]file{l.segments, l.pieces} {
		for i, f := range files {
			if u.verdicts[f.Ref] == unreadable {
				files[i].Sure, files[i].Whole = false, false
			}
		}
	}
	return l
}

func (u *audit) noteDeleted(refs []stripe.Ref) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.deleted == nil {
		u.deleted = make(map[stripe.Ref]bool)
	}
	for _, ref := range refs {
		u.deleted[ref] = true
	}
}

func (u *audit) findUndeleted(l listing) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.left = those(slices.Concat(l.segments, l.checkpoints, l.pieces), func(f file) bool { return f.Sure && u.deleted[f.Ref] })
	u.deleted = nil
}

// Undeleted fails if the last Tidy has found files that the one before had deleted. A Delete cannot tell, since it passes over
// the nodes that fail it.
func (a *Archive) Undeleted() error {
	a.audit.mu.Lock()
	defer a.audit.mu.Unlock()
	if left := a.audit.left; len(left) > 0 {
		return fmt.Errorf("the nodes still have %d files that were deleted, such as %v; see the healers' logs", len(left), left[0])
	}
	return nil
}
