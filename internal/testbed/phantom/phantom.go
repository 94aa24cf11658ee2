// Package phantom gives a lab the true numbers of volumes and stripes, with none of their bytes.
//
// A phantom slot is in its node's lists and totals, and nowhere else. It cannot be read, so it cannot be repaired,
// and no object refers to it. That is enough to see what healers, gateways and the map do when a node or a rack
// comes back intact. It proves nothing about the store, its index or its layout.
//
// A node's phantoms are in the file "phantoms" in its folder, in JSON.
package phantom

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"sync"

	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/node"
	"github.com/regrow-archive/regrow/internal/node/store"
)

// A full-size node has about 205 slots of 58.6 GB, which fill four-fifths of it.
const (
	NodeCapacity   = 15e12
	StripesPerSlot = 117_300

	fragmentBytes = 499_712
	filledPercent = 80

	fileName    = "phantoms"
	fileVersion = 1
	firstMilli  = 1_600_000_000_000
	perCommit   = 100 // volumes
)

type file struct {
	Version int
	Slots   []store.SlotUsage
}

// id names a volume's n-th stripe, and grows with n.
func id(v volume.ID, n int) (id stripe.ID) {
	binary.BigEndian.PutUint64(id[:], uint64(firstMilli+n)<<16)
	binary.BigEndian.PutUint64(id[8:], uint64(v))
	return id
}

func digest(v volume.ID) (sum uint64) {
	for n := range StripesPerSlot {
		sum += id(v, n).Hash()
	}
	return sum
}

// Create fills a cluster with phantom volumes. No healer may run meanwhile, and the nodes must be restarted after.
func Create(ctx context.Context, c *topology.Cluster, m *clustermap.Map, dirOf func(*topology.Process) string) error {
	views := map[topology.SiteID]placement.View{}
	for _, s := range c.Sites {
		views[s.ID] = placement.View{}
	}
	health, now, random := placement.NewHealth(c, views), m.Snapshot(), rand.New(rand.NewPCG(1, 1))
	one := health.Open(nil, now.NextVolume, 1, random)
	if len(one) == 0 {
		return health.Refusal()
	}
	slots := int64(len(c.Sites)*len(c.Sites[0].Nodes)) * NodeCapacity / 100 * filledPercent / (StripesPerSlot * fragmentBytes)
	volumes := health.Open(now.Volumes, now.NextVolume, int(slots)/len(one[0].Nodes), random)

	digests := make([]uint64, len(volumes))
	var wg sync.WaitGroup
	for i, v := range volumes {
		wg.Go(func() { digests[i] = digest(v.ID) })
	}
	wg.Wait()
	held := map[topology.NodeID][]store.SlotUsage{}
	for i, v := range volumes {
		v.Full = true
		for position, n := range v.Nodes {
			held[n] = append(held[n], store.SlotUsage{
				Slot:      volume.Slot{Volume: v.ID, Position: uint8(position)},
				Fragments: StripesPerSlot, Bytes: StripesPerSlot * fragmentBytes, Digest: digests[i],
			})
		}
	}
	for n, slots := range held {
		text, err := json.Marshal(file{fileVersion, slots})
		if err := cmp.Or(err, os.WriteFile(filepath.Join(dirOf(c.Node(n)), fileName), text, 0o600)); err != nil {
			return err
		}
	}
	for some := range slices.Chunk(volumes, perCommit) {
		if err := m.Create(ctx, m.Snapshot(), some); err != nil {
			return err
		}
	}
	return nil
}

// Load returns what adds the phantoms in a node's folder to its inventory, or nil if there are none.
func Load(dir string) (func(node.Inventory) node.Inventory, error) {
	path := filepath.Join(dir, fileName)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var f file
	if json.Unmarshal(text, &f) != nil || f.Version != fileVersion {
		return nil, fmt.Errorf("%s is not a list of phantoms of version %d; start a new lab", path, fileVersion)
	}
	return func(real node.Inventory) node.Inventory { return inventory{real, f.Slots} }, nil
}

type inventory struct {
	real     node.Inventory
	phantoms []store.SlotUsage
}

func (v inventory) Slots() []store.SlotUsage {
	all := slices.Concat(v.real.Slots(), v.phantoms)
	slices.SortFunc(all, func(a, b store.SlotUsage) int {
		return cmp.Or(cmp.Compare(a.Slot.Volume, b.Slot.Volume), cmp.Compare(a.Slot.Position, b.Slot.Position))
	})
	return all
}

func (v inventory) find(slot volume.Slot) int {
	return slices.IndexFunc(v.phantoms, func(u store.SlotUsage) bool { return u.Slot == slot })
}

func (v inventory) Slot(slot volume.Slot) store.SlotUsage {
	if i := v.find(slot); i >= 0 {
		return v.phantoms[i]
	}
	return v.real.Slot(slot)
}

func (v inventory) Usage() store.Usage {
	u := v.real.Usage()
	u.Used += int64(len(v.phantoms)) * StripesPerSlot * fragmentBytes
	u.Room = max(u.Capacity-u.Used, 0)
	return u
}

func (v inventory) ListArrivals(slot volume.Slot, after stripe.ID, limit int) ([]stripe.Entry, []uint64, error) {
	if v.find(slot) < 0 {
		return v.real.ListArrivals(slot, after, limit)
	}
	first := sort.Search(StripesPerSlot, func(n int) bool { return id(slot.Volume, n).Compare(after) > 0 })
	entries := make([]stripe.Entry, min(limit, StripesPerSlot-first))
	arrivals := make([]uint64, len(entries))
	for i := range entries {
		entries[i], arrivals[i] = stripe.Entry{ID: id(slot.Volume, first+i), Length: fragmentBytes}, uint64(first+i)
	}
	return entries, arrivals, nil
}
