package catalog

import (
	"bytes"
	"context"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

const minBatch, maxBatch = 16, 1024

// scanner reads the listed keys of some groups in order, and gives the first key of each entry. Only its first read
// of a group's keys is linearizable: the later ones need only be as recent. Keys under v come with every object: see readVersions.
type scanner struct {
	groups []*group
	since  []int64 // by group; zero until it is known
	// entry gives the keys that count as one with this one.
	entry func(*keyValue) span
	// folders is optional. Each must be one entry, whatever its keys hold, for a ledger gives only the first.
	folders folders
	unread  span
	want    int // about how many more entries will be taken
	ready   []found
}

// folders are the keys that agree up to the first delimiter after so many bytes.
type folders struct {
	after     int
	delimiter string
}

// found is the first key of an entry.
type found struct {
	kv    *keyValue
	entry span
}

func alone(kv *keyValue) span { return span{from: string(kv.Key), to: after(string(kv.Key))} }

// newScanner gives each key of one group, as of the revision since or later. Zero stands for now.
func newScanner(g *group, keys span, want int, since int64) *scanner {
	return &scanner{groups: []*group{g}, since: []int64{since}, entry: alone, unread: keys, want: want}
}

// revision is that of the last read of the first group.
func (s *scanner) revision() int64 { return s.since[0] }

// next returns nil at the end.
func (s *scanner) next(ctx context.Context) (*keyValue, error) {
	for len(s.ready) == 0 {
		if s.unread.from >= s.unread.to {
			return nil, nil
		}
		if err := s.fill(ctx); err != nil {
			return nil, err
		}
	}
	kv := s.ready[0].kv
	s.ready = s.ready[1:]
	return kv, nil
}

// fill reads on, with one call to each group.
func (s *scanner) fill(ctx context.Context) error {
	return s.merge(func(group int) (all []found, stop string, _ error) {
		keys := span{from: s.unread.from, to: s.unread.to, limit: s.batch()}
		if strings.HasPrefix(keys.from, versionSpace) {
			return s.readVersions(ctx, group, keys)
		}
		seen, err := s.ask(ctx, group, keys)
		if err != nil {
			return nil, "", err
		}
		all, stop = s.entries(seen, keys)
		return all, stop, nil
	})
}

// entries gives those in a read's first span, and says up to where it has missed none.
func (s *scanner) entries(seen snapshot, keys span) (all []found, stop string) {
	for _, kv := range seen.all(0) {
		all = append(all, found{kv, s.entry(kv)})
	}
	if seen.more(0) {
		return all, min(all[len(all)-1].entry.to, keys.to)
	}
	return all, keys.to
}

func (s *scanner) batch() int { return min(max(s.want, minBatch), maxBatch) }

// merge reads all groups at once. Each gives its entries, and says up to where it has missed none.
func (s *scanner) merge(read func(group int) (_ []found, stop string, _ error)) error {
	all, stops := make([][]found, len(s.groups)), make([]string, len(s.groups))
	var reads errgroup.Group
	for i := range s.groups {
		reads.Go(func() (err error) {
			all[i], stops[i], err = read(i)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	stop, merged := slices.Min(stops), slices.Concat(all...)
	slices.SortFunc(merged, func(a, b found) int { return bytes.Compare(a.kv.Key, b.kv.Key) })
	for _, f := range merged {
		if key := string(f.kv.Key); key >= s.unread.from && key < stop {
			s.ready, s.unread.from = append(s.ready, f), f.entry.to
		}
	}
	s.unread.from = max(s.unread.from, stop)
	return nil
}

func (s *scanner) ask(ctx context.Context, group int, spans ...span) (seen snapshot, err error) {
	via := s.groups[group].ledger.Folding(s.folders.after, s.folders.delimiter)
	if g := s.groups[group].through(via); s.since[group] == 0 {
		seen, err = g.read(ctx, linearizable, spans...)
	} else {
		seen, err = g.readSince(ctx, s.since[group], spans...)
	}
	if err == nil {
		s.since[group] = seen.revision
	}
	return seen, err
}
