package races

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/gateway/object"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

func around(boundaries ...int) (all []int) {
	for _, b := range boundaries {
		all = append(all, b-1, b, b+1)
	}
	return all
}

// readRanges reads between each two of the edges that lie in the object, short ranges first.
func (c *cluster) readRanges(site topology.SiteID, v *version, edges ...int) {
	c.t.Helper()
	edges = slices.DeleteFunc(edges, func(at int) bool { return at < 0 || at > len(v.data) })
	edges = slices.Compact(slices.Sorted(slices.Values(edges)))
	for apart := range edges {
		for i, to := range edges[apart:] {
			from := edges[i]
			if got, err := c.read(site, v.extents, from, to-from); err != nil || !bytes.Equal(got, v.data[from:to]) {
				c.t.Fatalf("bytes %d to %d of %d are wrong: %v", from, to, len(v.data), err)
			}
		}
	}
	if _, err := c.read(site, v.extents, len(v.data), 1); err == nil {
		c.t.Fatalf("read past the end of %d bytes", len(v.data))
	}
}

func TestPackedPartsAndSmallObjectsGiveExactBytes(t *testing.T) {
	for name, o := range map[string]options{
		"copies":                       {copies: true},
		"mbr":                          {},
		"local with a cache":           {shape: code.Shape{Profile: "local", Sites: 3, PerSite: 4}, cache: 64 << 20},
		"msr with a cache of 3 blocks": {shape: code.Shape{Profile: "msr", Sites: 4, PerSite: 3}, cache: 50_000},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, o, func(t *testing.T, c *cluster) {
				var writes []*future[*version]
				sizes := around(1, stripe.BlockSize, stripe.Authenticated.Stride(), 2*stripe.BlockSize, topology.DefaultCopiesUpTo-1)
				for _, size := range sizes {
					writes = append(writes, later(func() (*version, error) { return c.tryWrite(fmt.Sprint(size), content(size)) }))
				}
				var versions []*version
				if !o.copies {
					a, b := c.packed(c.startUpload())
					versions = append(c.writeParts(c.startUpload(), sizes...), a, b)
				}
				for _, w := range writes {
					v, err := w.wait()
					c.must(err)
					versions = append(versions, v)
				}
				for _, v := range versions {
					c.readRanges(siteC, v, append(around(stripe.BlockSize), 0, 1, 2*stripe.BlockSize, len(v.data)-1, len(v.data))...)
				}
			})
		})
	}
}

func TestCachedBlocksAreNotFetchedAgain(t *testing.T) {
	simulate(t, options{cache: 64 << 20}, func(t *testing.T, c *cluster) {
		v, err := c.tryWrite("key", content(20*stripe.BlockSize+1))
		c.must(err)
		for _, block := range []int{3, 4, 9, 20} { // so that the next read has holes to fill
			c.readRanges(siteD, v, block*stripe.BlockSize, block*stripe.BlockSize+1)
		}
		c.readRanges(siteD, v, 0, len(v.data))
		for _, site := range c.full.Sites[:siteD] {
			refuse(c, protocol.Sum, func(to *topology.Process, q *protocol.SumRequest) bool {
				return to.Site == site.ID && q.Batch.Class == pace.Foreground
			})
		}
		c.readRanges(siteD, v, append(around(stripe.BlockSize, 9*stripe.BlockSize), 0, len(v.data))...)
	})
}

// An HTTP body may give its last byte together with the end, and need not say how long it is.
func TestStreamsAroundTheLengthOfAStripeGiveExactBytes(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		all := content(stripe.MaxRun + 1)
		for _, w := range []struct{ size, stated int }{
			{0, -1}, {1, -1}, {object.ShortRun, -1}, {object.ShortRun + 1, -1}, {object.ShortRun + 1, object.ShortRun + 1},
			{stripe.MaxRun + 1, stripe.MaxRun + 1},
		} {
			body := io.MultiReader(bytes.NewReader(all[:w.size/2]), iotest.DataErrReader(bytes.NewReader(all[w.size/2:w.size])))
			written, err := c.sites[siteA].archive.Write(c.ctx, 0, stripe.Label{}, body, int64(w.stated))
			c.must(err)
			v := &version{data: all[:w.size], extents: written.Extents}
			c.readRanges(siteB, v, 0, w.size)
			if len(v.extents) > 1 {
				c.readRanges(siteB, v, around(int(v.extents[0].Length))...)
			}
		}
	})
}
