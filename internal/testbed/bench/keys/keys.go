// Package keys fills a catalog with the records of images that do not exist, and times its calls under a steady load.
//
// It needs only the catalog's members, wherever they run. Faults are for whoever runs it: the timeline shows what they cost.
package keys

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

const (
	bucket    = "imagery"
	perFolder = 1000
	page      = 1000

	stockAtOnce = 2000
)

// The images were written one after another from this time on, 40 a second.
var epoch = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)

const spacing = 25 * time.Millisecond

// Catalog is one that holds, or is to hold, so many images.
type Catalog struct {
	*catalog.Catalog
	Images int
	Whole  bool // each came in one PUT, and not in parts
}

func folderOf(i int) string { return fmt.Sprintf("scenes/%06d/", i/perFolder) }

func keyOf(i int) string {
	return fmt.Sprintf("%s%03d-%016x.tif", folderOf(i), i%perFolder, rand.NewPCG(uint64(i), 0).Uint64())
}

// image is the i-th record: 60 MB from the aws CLI, in eight parts that share a stripe.
func (c Catalog) image(i int) *catalog.Object {
	random, key, at := rand.NewPCG(uint64(i), 1), keyOf(i), epoch.Add(time.Duration(i)*spacing)
	blob := func(after time.Duration) stripe.Blob {
		b := stripe.NewBlob(c.Group(bucket, key), at.Add(after))
		binary.BigEndian.PutUint64(b[8:], random.Uint64())
		return b
	}
	upload, pack, trace := blob(0), blob(spacing/4), blob(spacing/2)
	o := &catalog.Object{
		Key: key, Size: 60e6, Modified: at, Upload: hex.EncodeToString(upload[:]),
		Headers:  catalog.Headers{ContentType: "image/tiff"},
		Checksum: catalog.Checksum{Algorithm: "CRC64NVME", Value: binary.BigEndian.AppendUint64(nil, random.Uint64())},
		Trace:    []stripe.Extent{{Stripe: trace.Stripe(0), Volume: 9001, PartSize: 600, Offset: 150, Length: 330}},
	}
	binary.BigEndian.PutUint64(o.MD5[:], random.Uint64())
	binary.BigEndian.PutUint64(o.MD5[8:], random.Uint64())
	partSize := int64(8 << 20)
	if c.Whole {
		partSize = o.Size
	}
	for start := int64(0); start < o.Size; start += partSize {
		length := min(partSize, o.Size-start)
		o.Parts = append(o.Parts, catalog.PartSize{Number: len(o.Parts) + 1, Size: length})
		o.Extents = append(o.Extents, stripe.Extent{
			Stripe: pack.Stripe(0), Volume: 9000, PartSize: 31400, Offset: uint32(start + start/1000 + 150), Length: uint32(length),
			Key: 1<<31 | 1, Framing: stripe.Authenticated,
		})
	}
	if c.Whole {
		o.Upload, o.Parts, o.Trace = "", nil, nil
	}
	return o
}

// Fill sets up a catalog that is new, and writes the images' records as they are once they have been pruned.
func (c Catalog) Fill(ctx context.Context, stockers int, progress func(step string, done, total int)) error {
	if err := c.Format(ctx); err != nil {
		return err
	}
	if err := c.CreateBucket(ctx, bucket, false); err != nil && !errors.Is(err, catalog.ErrBucketExists) {
		return err
	}
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(stockers)
	var done atomic.Int64
	for first := 0; first < c.Images && ctx.Err() == nil; first += stockAtOnce {
		progress("writing records", int(done.Load()), c.Images)
		all.Go(func() error {
			var some []*catalog.Object
			for i := first; i < min(first+stockAtOnce, c.Images); i++ {
				some = append(some, c.image(i))
			}
			defer done.Add(int64(len(some)))
			return c.Stock(ctx, bucket, some)
		})
	}
	return all.Wait()
}
