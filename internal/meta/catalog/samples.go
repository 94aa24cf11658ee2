package catalog

import (
	"context"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// This file is for a catalog in etcd alone. A ledger needs none of it.
//
// etcd walks the whole of a range to count it, whatever the limit: a second for two million keys.
// So listed keys form a skip list. A hash picks those that also appear at level 1, and fewer of
// them at level 2, and each level tells where to end a read of the one below. They also tell which large folders lie ahead, so
// that one call passes over many. The samples only choose ranges; no answer depends on them.
const (
	sampleLevels = 2
	sampleBits   = 7 // a level has 1/128 of the keys of the one below
	sampleSeed   = 1 // so that sampling is independent of the choice of group

	hintsAtOnce = maxOps/2 - 1 // each may take two spans
	mostRounds  = 6
)

func (g *group) samplesOf(key string) (samples []string) {
	if g.ledger != nil {
		return nil
	}
	hash := xxh3.HashStringSeed(key, sampleSeed)
	for level := 1; level <= sampleLevels && hash%(1<<(sampleBits*level)) == 0; level++ {
		samples = append(samples, strconv.Itoa(level)+key)
	}
	return samples
}

// putListed writes a key that can be listed. The first operation returns what it replaced.
func (g *group) putListed(key, value string) []clientv3.Op {
	ops := []clientv3.Op{clientv3.OpPut(key, value, clientv3.WithPrevKV())}
	for _, sample := range g.samplesOf(key) {
		ops = append(ops, clientv3.OpPut(sample, ""))
	}
	return ops
}

// deleteListed undoes putListed. The first operation returns what it deleted.
func (g *group) deleteListed(key string) []clientv3.Op {
	ops := []clientv3.Op{clientv3.OpDelete(key, clientv3.WithPrevKV())}
	for _, sample := range g.samplesOf(key) {
		ops = append(ops, clientv3.OpDelete(sample))
	}
	return ops
}

// sampler is what a scanner needs to go by samples.
type sampler struct {
	at      int64 // if set, the revision at which every key is read
	level   int
	sparser *scanner // of the next level
	yield   int      // the entries that each of the last hints led to
}

// hints takes as many entries of the next level as should lead to the entries wanted, and gives the place after them.
func (s *scanner) hints(ctx context.Context) (hints []found, end string, _ error) {
	if s.level == sampleLevels {
		return nil, s.unread.to, nil
	}
	if s.sparser == nil {
		s.sparser = &scanner{groups: s.groups, entry: s.entry, unread: s.unread, sampler: sampler{level: s.level + 1}}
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

// fillBySamples reads on, in all groups at once. Of a folder that a hint is in it reads only the hint's own key.
func (s *scanner) fillBySamples(ctx context.Context) error {
	hints, end, err := s.hints(ctx)
	if err != nil {
		return err
	}
	folders := slices.DeleteFunc(slices.Clone(hints), func(h found) bool { return h.entry == alone(h.kv) })
	stop, err := s.merge(func(group int) ([]found, string, error) { return s.read(ctx, group, folders, end) })
	if err != nil {
		return err
	}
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
	from, limit := s.unread.from, s.batch()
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
		seen, err := s.askAtLevel(ctx, group, spans, limit)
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

// askAtLevel reads spans at the scanner's level.
func (s *scanner) askAtLevel(ctx context.Context, group int, spans []span, limit int) (snapshot, error) {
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
	if s.level > 0 {
		return s.groups[group].read(ctx, local, asked...)
	}
	return s.ask(ctx, group, nil, asked...)
}
