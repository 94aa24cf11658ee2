package kv

import (
	"slices"
	"sort"
	"strings"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// The memory that is taken beside keys and values.
const (
	rowOverhead   = 160
	eventOverhead = 128
	stepOverhead  = 256
)

const changesBytes = 1 << 20 // about the most that Changes gives at once

// event is one change of one key.
type event struct {
	key           string
	entry         uint64
	revision      int64
	before, after *row

	// In its batch: see writes.
	hides  int32 // one more than the place of the key's event before it, or zero
	hidden bool
}

func (e event) memory() (bytes int64) {
	for _, r := range []*row{e.before, e.after} {
		if r != nil {
			bytes += int64(rowOverhead + r.size())
		}
	}
	return eventOverhead + int64(len(e.key)) + bytes
}

// step has the events of one Apply. The history has only steps with some.
type step struct {
	events []event
	byKey  func() []event // sorted only if someone reads the past, which is rare
	memory int64
}

func newStep(events []event) *step {
	s := &step{events: events, memory: stepOverhead}
	s.byKey = sync.OnceValue(func() []event {
		return slices.SortedStableFunc(slices.Values(events), func(a, b event) int { return strings.Compare(a.key, b.key) })
	})
	for _, e := range events {
		s.memory += e.memory()
	}
	return s
}

func (s *step) revision() int64 { return s.events[len(s.events)-1].revision }

// history has every event after the revision oldest.
type history struct {
	steps        []*step
	oldest       int64
	memory, room int64
}

// add always keeps the newest step, so that a watch which is up to date misses nothing.
func (h *history) add(s *step) {
	h.steps, h.memory = append(h.steps, s), h.memory+s.memory
	for h.memory > h.room && len(h.steps) > 1 {
		h.forget(h.steps[0].revision())
	}
}

func (h *history) forget(revision int64) {
	h.oldest = max(h.oldest, revision)
	for len(h.steps) > 0 && h.steps[0].revision() <= revision {
		h.memory -= h.steps[0].memory
		h.steps[0], h.steps = nil, h.steps[1:]
	}
}

// Forget drops the history before a revision, as etcd's Compact does.
func (s *Store) Forget(revision int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.history.forget(min(revision, s.current.Revision))
}

// Oldest is the earliest revision that can be read, and after which Changes can begin.
func (s *Store) Oldest() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.history.oldest
}

// stepsSince gives the steps that lead from a revision to a view. The first may begin earlier.
func (s *Store) stepsSince(revision int64, v *view) ([]*step, error) {
	if revision >= v.Revision {
		return nil, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if revision < s.history.oldest {
		return nil, rpctypes.ErrGRPCCompacted
	}
	steps := s.history.steps
	firstAfter := func(revision int64) int {
		return sort.Search(len(steps), func(i int) bool { return steps[i].revision() > revision })
	}
	return slices.Clone(steps[firstAfter(revision):firstAfter(v.Revision)]), nil
}

// asOf gives the rows of a span as they were at a revision, for those keys that have changed between it and a view.
func (s *Store) asOf(revision int64, keys span, v *view) (tree, error) {
	steps, err := s.stepsSince(revision, v)
	rows := newTree()
	for _, step := range steps {
		events := step.byKey()
		i := sort.Search(len(events), func(i int) bool { return events[i].key >= keys.from })
		for ; i < len(events) && keys.contains(events[i].key); i++ {
			if e := events[i]; e.revision > revision && !rows.Has(e.key) {
				rows.ReplaceOrInsert(e.key, e.before)
			}
		}
	}
	return rows, err
}

// Changed gives the store's revision, and a channel that is closed when there may be a later one.
func (s *Store) Changed() (revision int64, _ <-chan struct{}) {
	v := s.latest()
	return v.Revision, v.superseded
}

// Changes gives what happened to a range of keys after one revision and up to another, with the previous values. If that
// is much, it ends at an earlier revision. The range is as in etcd's requests.
func (s *Store) Changes(from, end []byte, after, until int64) (events []*mvccpb.Event, through int64, _ error) {
	v := s.latest()
	until = min(until, v.Revision)
	steps, err := s.stepsSince(after, v)
	keys, size := spanOf(from, end), 0
	for _, step := range steps {
		for _, e := range step.events {
			if e.revision > until {
				return events, until, nil
			}
			if e.revision <= after || !keys.contains(e.key) {
				continue
			}
			events, size = append(events, e.forWatch()), size+rowOverhead+e.before.size()+e.after.size()
			if size >= changesBytes {
				until = e.revision
			}
		}
	}
	return events, until, err
}

func (e event) forWatch() *mvccpb.Event {
	if e.after == nil {
		return &mvccpb.Event{Type: mvccpb.Event_DELETE, Kv: &mvccpb.KeyValue{Key: []byte(e.key), ModRevision: e.revision}, PrevKv: e.before.keyValue()}
	}
	return &mvccpb.Event{Kv: e.after.keyValue(), PrevKv: e.before.keyValue()}
}
