package admin

import (
	"context"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/keyring"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
)

const exposurePage = 4096

// Exposure is the stored data that is not encrypted, or only with a distrusted key, and about what it takes to write that again.
type Exposure struct {
	Versions       int64   `json:"versions"` // of objects, in all
	Exposed        int64   `json:"exposed_versions"`
	Bytes          int64   `json:"exposed_bytes"`
	CrossSiteBytes int64   `json:"cross_site_bytes"`
	Dollars        float64 `json:"dollars"`
	Asked          bool    `json:"running"`
}

// Exposure goes through the whole catalog.
func (c *Client) Exposure(ctx context.Context, progress recovery.Progress) (*Exposure, error) {
	file := c.Cluster()
	ring, err := c.ringThat(ctx, func(keyring.Ring) bool { return false })
	if err != nil {
		return nil, err
	}
	wide, err := code.New(file.Shape(placement.FullWidth(file)))
	if err != nil {
		return nil, err
	}
	keys, x := ring.Keys(keyring.Entry{}), new(Exposure)
	var protected stripe.Buckets
	add := func(e catalog.Entry) {
		exposed := slices.DeleteFunc(e.Writes(), func(w catalog.Write) bool { return !slices.ContainsFunc(w.Extents, keys.Exposes) })
		x.Versions, x.Exposed = x.Versions+1, x.Exposed+int64(min(len(exposed), 1))
		for _, w := range exposed {
			x.Bytes, x.CrossSiteBytes = x.Bytes+w.Size(), x.CrossSiteBytes+toRewrite(file, wide, w)
			if protected.HasAny(stripe.HashBucket(e.Bucket)) { // so the original is compared with its copy before it is erased
				x.CrossSiteBytes += 2 * w.Size()
			}
		}
	}
	var group stripe.Group
	var after []byte
	err = c.WithCatalog(ctx, func(cat *catalog.Catalog) (err error) { // which goes on where another site has stopped
		if protected, err = cat.WriteOnce(ctx); err != nil {
			return err
		}
		for int(group) < len(file.Groups)-1 {
			page, next, err := cat.Page(ctx, group, after, exposurePage)
			if err != nil {
				return err
			}
			for _, e := range page {
				add(e)
			}
			if after = next; after == nil {
				group++
			}
			progress("reading the catalog", int(x.Versions), 0)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	x.Dollars = float64(x.CrossSiteBytes) / 1e9 * file.HighestPrice()
	return x, c.withMap(ctx, func(_ topology.SiteID, etcd *clientv3.Client) (err error) {
		x.Asked, err = clustermap.SharedRecords(etcd).EncryptionAsked(ctx)
		return err
	})
}

// toRewrite is about the bytes that cross the links when a write is read in one site and stored again. It errs on the high side,
// since a read finds some bytes in its own site, and some codes have each site compute parities of its own.
func toRewrite(c *topology.Cluster, wide *code.Code, w catalog.Write) int64 {
	sites := float64(wide.Shape().Sites)
	far := (sites - 1) / sites
	perByte := 1 + far*float64(wide.Fragments()*wide.Parts())/float64(wide.DataParts())
	if w.Size() <= c.CopiesUpTo && w.Extents[0].Sharers < stripe.Crowd { // it is whole copies first, and may be packed later
		perByte += sites - 1
	}
	return int64(perByte * float64(w.Size()))
}

// AskForEncryption has the job recode write exposed data again, or no longer.
func (c *Client) AskForEncryption(ctx context.Context, asked bool) error {
	return c.mirrored(ctx, c.withMap(ctx, func(_ topology.SiteID, etcd *clientv3.Client) error {
		return clustermap.Controls{Records: clustermap.SharedRecords(etcd)}.AskForEncryption(ctx, asked)
	}))
}
