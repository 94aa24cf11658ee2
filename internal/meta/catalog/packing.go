package catalog

import (
	"context"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"
	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	packingShards = 256
	shardBytes    = 128 << 10 // of references, which are then compressed
)

// packing collects the old references of a group that is being filled, so that they can be written as bundles. Loose,
// they would need more room than the group had. They come in the order of their keys' names, and a bundle must have all
// of its period's, so they wait here, compressed. The zero value is empty.
type packing [packingShards]struct {
	open   []bundled
	size   int
	closed []string
}

func (p *packing) add(r bundled) {
	s := &p[xxh3.HashString(period(r.blob()))%packingShards]
	s.open, s.size = append(s.open, r), s.size+len(r.Key)+len(r.Value)
	if s.size >= shardBytes {
		s.open, s.size, s.closed = nil, 0, append(s.closed, encodeBundle(s.open))
	}
}

// write empties it into a group that has no bundles of those periods.
func (p *packing) write(ctx context.Context, g *group) error {
	for i := range p {
		s := &p[i]
		all := s.open
		for _, closed := range s.closed {
			refs, err := decodeBundle(&keyValue{Value: []byte(closed)})
			if err != nil {
				return err
			}
			all = append(all, refs...)
		}
		periods := make(map[string][]bundled)
		for _, r := range all {
			periods[period(r.blob())] = append(periods[period(r.blob())], r)
		}
		var ops []clientv3.Op
		for _, name := range slices.Sorted(maps.Keys(periods)) {
			last := slices.MaxFunc(periods[name], func(a, b bundled) int { return slices.Compare(a.Key, b.Key) })
			ops = append(ops, putBundles(last.blob(), periods[name])...)
		}
		if err := g.writeAll(ctx, ops); err != nil {
			return err
		}
		s.open, s.size, s.closed = nil, 0, nil
	}
	return nil
}
