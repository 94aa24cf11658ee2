package recovery

import (
	"cmp"
	"context"
	"slices"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// lacksReference says that a record lists one of some writes, and that no reference keeps that alive for it. A write is
// also found if it only shares its stripe with an ownerless one, or has been committed since it was listed.
func (s *salvage) lacksReference(ctx context.Context, e catalog.Entry, writes []*write) (bool, error) {
	for _, w := range writes {
		if !w.listedBy(e) {
			continue
		}
		attempts, err := s.Catalog.RecordedAttempts(ctx, w.extents[0])
		own := func(a catalog.Attempt) bool {
			return a.Bucket == e.Bucket && a.Key == e.Key() && slices.Contains(a.Extents, w.extents[0])
		}
		if err != nil {
			return false, err
		} else if slices.ContainsFunc(attempts, own) {
			continue
		}
		if lacks, err := s.stillListed(ctx, e, w); lacks || err != nil {
			return lacks, err
		}
	}
	return false, nil
}

// stillListed says that no client has replaced a record since it was read. That too leaves a reference which keeps nothing alive.
func (s *salvage) stillListed(ctx context.Context, e catalog.Entry, w *write) (bool, error) {
	var uploads []string
	if e.Upload != nil {
		uploads = []string{e.Upload.ID}
	}
	owners, err := s.Catalog.Owners(ctx, w.name(), uploads)
	return slices.ContainsFunc(owners, func(now catalog.Entry) bool {
		return w.listedBy(now) || now.LacksParts() && e.Object != nil && now.Object.Revision == e.Object.Revision
	}), err
}

// recordedElsewhere says that live records have all of a version's writes, other attempts at them, or copies of them.
//
// In an ordinary bucket the release that a copy leaves is believed, and the original is soon erased. In a write-once one it
// stays for the grace period, which outlasts the release.
func (s *salvage) recordedElsewhere(ctx context.Context, v version, owners []catalog.Entry) (bool, error) {
	var copies []catalog.Write
	for _, e := range owners {
		if s.wasWriteOnce(v.Bucket) && e.Object != nil && v.mayBe(e.Object) && e.Object.ETag() == v.Object.ETag() && e.Object.Size == v.Object.Size {
			copies = append(copies, e.Writes()...)
		}
	}
	for _, w := range v.writes {
		attempts, err := s.Catalog.RecordedAttempts(ctx, w.extents[0])
		if err != nil {
			return false, err
		}
		isAttempt := func(a catalog.Attempt) bool { return s.sameBytes(ctx, w, a.Extents) }
		isCopy := func(c catalog.Write) bool { return c.Part == w.label.Part && s.sameBytes(ctx, w, c.Extents) }
		if !slices.ContainsFunc(attempts, isAttempt) && !slices.ContainsFunc(copies, isCopy) {
			return false, nil
		}
	}
	return true, nil
}

// mayBe says that a record is not of another version with the same bytes, which may have a weaker lock.
func (v version) mayBe(o *catalog.Object) bool {
	return v.id == "" || v.id == cmp.Or(o.VersionID, catalog.NullVersion)
}

// sameBytes reads what a record lists, since a forged one may name an attempt that was never made. Under another bucket's
// label, those bytes could be erased with no reprieve.
func (s *salvage) sameBytes(ctx context.Context, w *write, listed []stripe.Extent) bool {
	return slices.Equal(listed, w.extents) || slices.ContainsFunc(s.readListed(ctx, listed), func(other *write) bool {
		return other.md5 == w.md5 && other.name() == w.name() && slices.Equal(other.extents, listed)
	})
}

// readListed gives the writes in some extents' stripes, or none if they cannot be read. A pack is read once for all its objects.
func (s *salvage) readListed(ctx context.Context, listed []stripe.Extent) []*write {
	read := func() []*write {
		writes, _ := s.reader.read(ctx, s.sourcesOf(listed)) // in doubt, what was found is kept too
		return writes
	}
	if len(listed) == 1 && listed[0].Sharers > 1 {
		s.mu.Lock()
		if s.packs[listed[0].Stripe] == nil {
			s.packs[listed[0].Stripe] = once(read)
		}
		read = s.packs[listed[0].Stripe]
		s.mu.Unlock()
	}
	return read()
}

// once is sync.OnceValue for a function that makes calls. That one would have the others wait on a mutex, which stops virtual time.
func once[T any](f func() T) func() T {
	var value T
	first, done := make(chan struct{}, 1), make(chan struct{})
	return func() T {
		select {
		case first <- struct{}{}:
			value = f()
			close(done)
		case <-done:
		}
		return value
	}
}
