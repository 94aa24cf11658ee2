package ledgertest

import (
	"context"
	"errors"
	"maps"
	"os"
	"slices"
	"sync"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// ErrStopped is for a Storage's Before to give.
var ErrStopped = errors.New("the storage has stopped")

// Storage is an archive.Storage in memory. The zero value is that of a new cluster.
type Storage struct {
	mu      sync.Mutex
	files   map[stripe.Blob]Stored
	used    bool
	before  func(ctx context.Context, put bool) error
	other   *Storage
	erased  *stripe.Erasure
	siteOut bool
	surveys stripe.LogToken
	Sent    int // bytes
}

// Stored is one of its files.
type Stored struct {
	Content  []byte
	Torn     bool // it is listed as one node's word would be
	TwoSites bool
}

// Before has every later call begin with f, unless that is nil.
func (s *Storage) Before(f func(ctx context.Context, put bool) error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.before = f
}

// Files gives a copy.
func (s *Storage) Files() map[stripe.Blob]Stored {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.files)
}

// SetFiles replaces them all.
func (s *Storage) SetFiles(files map[stripe.Blob]Stored) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.files, s.used = maps.Clone(files), true
}

// SetErased has every later list say so.
func (s *Storage) SetErased(e *stripe.Erasure) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.erased = e
}

// Add stores more, as if they had arrived late.
func (s *Storage) Add(files map[stripe.Blob]Stored) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.add(files)
}

func (s *Storage) add(files map[stripe.Blob]Stored) {
	if s.files == nil {
		s.files = make(map[stripe.Blob]Stored)
	}
	for name, f := range files {
		s.files[name], s.used, s.Sent = f, true, s.Sent+len(f.Content)
	}
}

// Divert has every Put fail, and leave its file in another Storage, unless that is nil.
func (s *Storage) Divert(to *Storage) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.other = to
}

func (s *Storage) call(ctx context.Context, put bool, do func() error) error {
	s.mu.Lock()
	before := s.before
	s.mu.Unlock()
	if before != nil {
		if err := before(ctx, put); err != nil {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return do()
}

// Put is part of archive.Storage.
func (s *Storage) Put(ctx context.Context, name stripe.Blob, content []byte, need stripe.Need) (stored stripe.Stored, err error) {
	err = s.call(ctx, true, func() error {
		if s.other != nil {
			_, err := s.other.Put(ctx, name, content, need)
			return errors.Join(err, ErrStopped)
		} else if stored.TwoSites = s.siteOut; s.siteOut && !need.OrTwoSites {
			return ErrStopped
		}
		s.add(map[stripe.Blob]Stored{name: {Content: content, TwoSites: s.siteOut}})
		stored.Tokens.Sum = 1 + s.surveys
		return nil
	})
	return stored, err
}

// SetSiteOut has it take only the files for which two sites will do.
func (s *Storage) SetSiteOut(out bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.siteOut = out
}

// Failed is part of archive.Storage. This one makes one attempt.
func (s *Storage) Failed() []stripe.Ref { return nil }

// Get is part of archive.Storage.
func (s *Storage) Get(ctx context.Context, f stripe.File) (content []byte, err error) {
	err = s.call(ctx, false, func() error {
		if content = s.files[f.Ref.ID.Blob()].Content; content == nil {
			return os.ErrNotExist
		}
		return nil
	})
	return slices.Clone(content), err
}

// List is part of archive.Storage.
func (s *Storage) List(ctx context.Context, reason stripe.ListFor) (found stripe.Files, err error) {
	err = s.call(ctx, false, func() error {
		if reason == stripe.ForSurvey {
			s.surveys++
		}
		for name, f := range s.files {
			ref := stripe.Ref{ID: name.Stripe(stripe.FirstReserved)}
			found.All = append(found.All, stripe.File{Ref: ref, Bytes: uint32(len(f.Content)), Sure: !f.Torn, Whole: !f.Torn})
		}
		found.NewCluster, found.Erased = !s.used, s.erased
		return nil
	})
	return found, err
}

// Delete is part of archive.Storage.
func (s *Storage) Delete(ctx context.Context, refs []stripe.Ref) error {
	for _, ref := range refs {
		if err := s.call(ctx, false, func() error { delete(s.files, ref.ID.Blob()); return nil }); err != nil {
			return err
		}
	}
	return nil
}
