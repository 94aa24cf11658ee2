// Package keys measures how the catalog's speed and size depend on the number of objects in it.
//
// Each group is one etcd member in this process, on a real disk and behind gRPC on loopback. So the
// figures show what a member spends, and leave out replication and the links between sites.
package keys

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
)

// Options say how large a catalog to measure.
type Options struct {
	Keys    int
	Groups  int
	Samples int    // of each operation
	Project int    // the number of objects to project to
	Dir     string // for the groups' files, which are removed afterwards

	Progress func(step string, done, total int)
}

// Result compares a nearly empty catalog with a loaded one.
type Result struct {
	Keys   int      `json:"keys"`
	Groups int      `json:"groups"`
	Empty  []Timing `json:"empty"`
	Loaded []Timing `json:"loaded"`

	RestoredPerSecond float64 `json:"restored_per_second"`
	ExportedPerSecond float64 `json:"exported_per_second"`
	DiskPerKey        float64 `json:"disk_bytes_per_key"` // in each member
	MemoryPerKey      float64 `json:"heap_bytes_per_key"`

	Projection Projection `json:"projection"`
}

// Projection is a larger catalog made of groups no fuller than those measured. Commits and lookups
// touch one group, so they would take as long as they did here.
type Projection struct {
	Keys         int   `json:"keys"`
	Groups       int   `json:"groups"`
	MemberDisk   int64 `json:"disk_bytes_per_member"`
	MemberMemory int64 `json:"heap_bytes_per_member"`
}

const (
	bucket = "imagery"

	// A nearly empty catalog still needs a full page to list.
	emptyKeys = 2000
	perFolder = 1000
)

// Run loads one catalog with emptyKeys objects and another with o.Keys, and measures them in turn.
func Run(ctx context.Context, o Options) (r *Result, err error) {
	if o.Keys < emptyKeys || o.Groups < 1 || o.Samples < 1 {
		return nil, fmt.Errorf("ask for at least %d keys, one group and one sample", emptyKeys)
	}
	dir, err := os.MkdirTemp(o.Dir, "regrow-catalog-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	var pair [2]*bench
	for i, n := range []int{emptyKeys, o.Keys} {
		groups, err := startGroups(ctx, filepath.Join(dir, fmt.Sprint(i)), o.Groups)
		defer groups.stop()
		if err != nil {
			return nil, err
		}
		pair[i] = &bench{Options: o, catalog: catalog.New(groups.clients), keys: n}
		if r, err = pair[i].fill(ctx, groups); err != nil {
			return nil, err
		}
	}
	perGroup := max(o.Keys/o.Groups, 1)
	r.Projection = Projection{
		Keys: o.Project, Groups: (o.Project + perGroup - 1) / perGroup,
		MemberDisk: int64(r.DiskPerKey * float64(perGroup)), MemberMemory: int64(r.MemoryPerKey * float64(perGroup)),
	}
	r.Empty, r.Loaded, err = compare(ctx, pair)
	return r, err
}

// fill loads the catalog, and reads it all back.
func (b *bench) fill(ctx context.Context, groups *groups) (*Result, error) {
	r, n := &Result{Keys: b.keys, Groups: b.Groups}, float64(b.keys)
	heapBefore, began := heap(), time.Now()
	if err := b.load(ctx); err != nil {
		return nil, err
	}
	r.RestoredPerSecond = n / time.Since(began).Seconds()
	r.MemoryPerKey, r.DiskPerKey = (heap()-heapBefore)/n, float64(groups.diskBytes())/n

	began = time.Now()
	err := b.export(ctx)
	r.ExportedPerSecond = n / time.Since(began).Seconds()
	return r, err
}

func heap() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}

type bench struct {
	Options
	catalog *catalog.Catalog
	keys    int
}

func keyOf(i int) string { return fmt.Sprintf("scenes/%06d/band-%04d.tif", i/perFolder, i%perFolder) }

// object is the i-th key's record: 60 MB images, and seven in ten small sidecar files.
func (b *bench) object(i int) *catalog.Object {
	o := &catalog.Object{
		Key: keyOf(i), Modified: time.Now(), Headers: catalog.Headers{ContentType: "image/tiff"},
		Checksum: catalog.Checksum{Algorithm: "CRC64NVME", Value: make([]byte, 8)},
	}
	binary.BigEndian.PutUint64(o.MD5[:], uint64(i))
	blob := stripe.NewBlob(b.catalog.Group(bucket, o.Key), o.Modified)
	stripes, length := uint16(4), uint32(15e6)
	if i%10 < 7 {
		stripes, length = 1, 20e3
	}
	for seq := range stripes {
		e := stripe.Extent{Stripe: blob.Stripe(seq), Volume: 9000, PartSize: length / 1920, Offset: 100, Length: length}
		o.Extents, o.Size = append(o.Extents, e), o.Size+int64(length)
	}
	return o
}

// load fills the catalog as a restore does, which leaves the same keys as commits would.
func (b *bench) load(ctx context.Context) error {
	lost, err := b.catalog.Lost(ctx)
	if err != nil {
		return err
	}
	restore, err := b.catalog.BeginRestore(ctx, lost)
	if err != nil {
		return err
	}
	var entries []catalog.Entry
	for i := range b.keys {
		entries = append(entries, catalog.Entry{Bucket: bucket, Object: b.object(i)})
		if len(entries) < 10_000 && i+1 < b.keys {
			continue
		}
		if err := restore.Add(ctx, entries); err != nil {
			return err
		}
		entries = entries[:0]
		b.Progress("loading objects", i+1, b.keys)
	}
	return restore.Finish(ctx)
}

func (b *bench) export(ctx context.Context) error {
	var n int
	err := b.catalog.Export(ctx, bucket, func(catalog.Entry) error {
		if n++; n%10_000 == 0 || n == b.keys {
			b.Progress("exporting them", n, b.keys)
		}
		return nil
	})
	if err == nil && n != b.keys {
		err = fmt.Errorf("%d objects were exported, of %d", n, b.keys)
	}
	return err
}
