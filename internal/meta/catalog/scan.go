package catalog

import (
	"context"
	"strconv"

	"github.com/zeebo/xxh3"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// etcd walks the whole of a range to count it, whatever the limit: a second for two million keys.
// So listed keys form a skip list. A hash picks those that also appear at level 1, and fewer of
// them at level 2, and each level tells where to end a read of the one below. The samples only
// choose ranges; no answer depends on them.
const (
	sampleLevels = 2
	sampleBits   = 7 // a level has 1/128 of the keys of the one below
	sampleSeed   = 1 // so that sampling is independent of the choice of group
	samplesRead  = 256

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

// scanner reads one group's listed keys in order. Only its first read of them is linearizable: the
// later ones need only be as recent.
type scanner struct {
	group    *group
	unread   span
	ready    []*keyValue
	batch    int
	revision int64
	samples  [sampleLevels + 1][]string // by level, the next ones
}

func newScanner(g *group, s span, batch int) *scanner {
	return &scanner{group: g, unread: s, batch: min(batch, maxBatch)}
}

func (s *scanner) starved() bool { return len(s.ready) == 0 && s.unread.from < s.unread.to }

// fill reads until a key is ready or none is left.
func (s *scanner) fill(ctx context.Context) error {
	for s.starved() {
		end, err := s.sample(ctx, 1, s.batch>>sampleBits+2)
		if err != nil {
			return err
		}
		var seen snapshot
		if next := (span{s.unread.from, end, s.batch}); s.revision == 0 {
			seen, err = s.group.read(ctx, linearizable, next)
		} else {
			seen, err = s.group.readSince(ctx, s.revision, next)
		}
		if err != nil {
			return err
		}
		s.ready, s.revision, s.unread.from = seen.all(0), seen.revision, end
		if seen.more(0) {
			s.unread.from = after(string(s.ready[len(s.ready)-1].Key))
			s.batch = min(2*s.batch, maxBatch)
		}
	}
	return nil
}

// sample returns a place ahead, no further than the level's n-th sample or the end of the scan.
func (s *scanner) sample(ctx context.Context, level, n int) (string, error) {
	if level > sampleLevels {
		return s.unread.to, nil
	}
	ahead := s.samples[level]
	for len(ahead) > 0 && ahead[0] <= s.unread.from {
		ahead = ahead[1:]
	}
	if len(ahead) == 0 {
		end, err := s.sample(ctx, level+1, 2)
		if err != nil {
			return "", err
		}
		space := strconv.Itoa(level)
		seen, err := s.group.read(ctx, local, span{space + after(s.unread.from), space + end, samplesRead})
		if err != nil {
			return "", err
		}
		for _, kv := range seen.all(0) {
			ahead = append(ahead, string(kv.Key[len(space):]))
		}
		if !seen.more(0) {
			ahead = append(ahead, end)
		}
	}
	s.samples[level] = ahead
	return ahead[min(n, len(ahead))-1], nil
}

// skipTo passes over every key before key.
func (s *scanner) skipTo(key string) {
	for len(s.ready) > 0 && string(s.ready[0].Key) < key {
		s.ready = s.ready[1:]
	}
	if len(s.ready) == 0 && s.unread.from < key {
		s.unread.from, s.batch = key, minBatch // most of a large batch would be skipped again
	}
}
