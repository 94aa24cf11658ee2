package catalog

import (
	"bytes"
	"context"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
)

// etcd walks the whole of a range to count it, whatever the limit: a second for two million keys.
// So listed keys form a skip list. A hash picks those that also appear at level 1, and fewer of
// them at level 2, and each level tells where to end a read of the one below. They also tell which large folders lie ahead, so
// that one call passes over many. The samples only choose ranges; no answer depends on them.
const (
	sampleLevels = 2
	sampleBits   = 7 // a level has 1/128 of the keys of the one below
	sampleSeed   = 1 // so that sampling is independent of the choice of group

	hintsAtOnce        = maxOps/2 - 1 // each may take two spans
	mostRounds         = 6
	minBatch, maxBatch = 16, 1024
)

func samplesOf(key string) (samples []string) {
	hash := xxh3.HashStringSeed(key, sampleSeed)
	for level := 1; level <= sampleLevels && hash%(1<<(sampleBits*level)) == 0; level++ {
		samples = append(samples, strconv.Itoa(level)+key)
	}
	return samples
}

// putListed writes a key that can be listed. The first operation returns what it replaced.
func putListed(key, value string) []clientv3.Op {
	ops := []clientv3.Op{clientv3.OpPut(key, value, clientv3.WithPrevKV())}
	for _, sample := range samplesOf(key) {
		ops = append(ops, clientv3.OpPut(sample, ""))
	}
	return ops
}

// deleteListed undoes putListed. The first operation returns what it deleted.
func deleteListed(key string) []clientv3.Op {
	ops := []clientv3.Op{clientv3.OpDelete(key, clientv3.WithPrevKV())}
	for _, sample := range samplesOf(key) {
		ops = append(ops, clientv3.OpDelete(sample))
	}
	return ops
}

// scanner reads the listed keys of some groups in order, and gives the first key of each entry. Only its first read
// of a group's keys is linearizable: the later ones need only be as recent.
type scanner struct {
	groups []*group
	since  []int64 // by group; zero until it is known
	// entry gives the keys that count as one with this one. It may be shown a sample, which has no value.
	entry  func(*keyValue) span
	unread span
	at     int64 // if set, the revision at which every key is read
	want   int   // about how many more entries will be taken

	level   int
	sparser *scanner // of the next level
	ready   []found
	yield   int // the entries that each of the last hints led to
}

// found is the first key of an entry. A sample's is the key that it stands for.
type found struct {
	kv    *keyValue
	entry span
	group int // in the scanner's list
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
	f, err := s.take(ctx)
	return f.kv, err
}

func (s *scanner) take(ctx context.Context) (f found, _ error) {
	for len(s.ready) == 0 {
		if s.unread.from >= s.unread.to {
			return f, nil
		}
		if err := s.fill(ctx); err != nil {
			return f, err
		}
	}
	f, s.ready = s.ready[0], s.ready[1:]
	return f, nil
}

// hints takes as many entries of the next level as should lead to the entries wanted, and gives the place after them.
func (s *scanner) hints(ctx context.Context) (hints []found, end string, _ error) {
	if s.level == sampleLevels {
		return nil, s.unread.to, nil
	}
	if s.sparser == nil {
		local := slices.Repeat([]int64{1}, len(s.groups))
		s.sparser = &scanner{groups: s.groups, since: local, entry: s.entry, unread: s.unread, level: s.level + 1}
		s.yield = 1 << sampleBits
	}
	for n := s.want/s.yield + 2; len(hints) < min(n, hintsAtOnce); {
		s.sparser.want = n - len(hints)
		h, err := s.sparser.take(ctx)
		if h.kv == nil {
			return hints, s.unread.to, err
		}
		if string(h.kv.Key) >= s.unread.from {
			hints = append(hints, h)
		}
	}
	return hints, hints[len(hints)-1].entry.to, nil
}

// fill reads on, in all groups at once. Of a folder that a hint is in it reads only the hint's own key.
func (s *scanner) fill(ctx context.Context) error {
	hints, end, err := s.hints(ctx)
	if err != nil {
		return err
	}
	folders := slices.DeleteFunc(slices.Clone(hints), func(h found) bool { return h.entry == alone(h.kv) })
	all, stops := make([][]found, len(s.groups)), make([]string, len(s.groups))
	var reads errgroup.Group
	for i := range s.groups {
		reads.Go(func() (err error) {
			all[i], stops[i], err = s.read(ctx, i, folders, end)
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
	if used := slices.IndexFunc(hints, func(h found) bool { return h.entry.from > stop }); used >= 0 {
		hints, s.sparser.ready = hints[:used], slices.Concat(hints[used:], s.sparser.ready)
	}
	s.yield = max(len(s.ready)/max(len(hints), 1), 1)
	return nil
}

// read finds one group's entries before end, and says up to where it has missed none.
func (s *scanner) read(ctx context.Context, group int, folders []found, end string) (all []found, stop string, _ error) {
	var spans []span
	var proofs []found // the folders that this group must show to exist, in the order of their spans
	from, limit := s.unread.from, min(max(s.want, minBatch), maxBatch)
	gap := func(to string) {
		if from < to {
			spans = append(spans, span{from: from, to: to})
		}
	}
	for _, f := range folders {
		gap(f.entry.from)
		if f.group == group {
			spans, proofs = append(spans, one(string(f.kv.Key))), append(proofs, f)
		}
		from, limit = f.entry.to, minBatch // most of a large batch would be in a folder
	}
	if s.level > 0 {
		limit = 2 << sampleBits // samples are small, and so many seldom lie between two hints
	}
	gap(end)

	stop = end
	for round := 0; len(spans) > 0 && round < mostRounds && (round == 0 || len(spans) > 1 || len(all) < s.want); round++ {
		seen, err := s.ask(ctx, group, spans, limit)
		if err != nil {
			return nil, "", err
		}
		var rest []span
		for i, asked := range spans {
			var last found
			for _, kv := range seen.all(i) {
				if s.level > 0 {
					kv.Key = kv.Key[1:]
				}
				if string(kv.Key) >= last.entry.to {
					last = found{kv, s.entry(kv), group}
					all = append(all, last)
				}
			}
			if asked.to == "" {
				if last.entry != proofs[0].entry { // the hint was out of date
					stop = min(stop, proofs[0].entry.from)
				}
				proofs = proofs[1:]
			} else if seen.more(i) && last.entry.to < asked.to {
				rest = append(rest, span{from: last.entry.to, to: asked.to})
			}
		}
		spans, limit = rest, min(2*limit, maxBatch)
	}
	if len(spans) > 0 {
		stop = min(stop, spans[0].from)
	}
	return all, stop, nil
}

// ask reads spans at the scanner's level.
func (s *scanner) ask(ctx context.Context, group int, spans []span, limit int) (seen snapshot, err error) {
	var space string
	if s.level > 0 {
		space = strconv.Itoa(s.level)
	}
	asked := make([]span, len(spans))
	for i, keys := range spans {
		asked[i] = one(space + keys.from)
		asked[i].at = s.at
		if keys.to != "" {
			asked[i].to, asked[i].limit = space+keys.to, limit
		}
	}
	if g := s.groups[group]; s.since[group] == 0 {
		seen, err = g.read(ctx, linearizable, asked...)
	} else {
		seen, err = g.readSince(ctx, s.since[group], asked...)
	}
	if err == nil && s.level == 0 {
		s.since[group] = seen.revision
	}
	return seen, err
}
