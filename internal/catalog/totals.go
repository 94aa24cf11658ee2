package catalog

import (
	"context"
	"fmt"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/etcd/access"
	"github.com/regrow-archive/regrow/internal/etcd/ledgerapi"
)

// A ledger adds up its rows' weights in the step that writes them. So usage is always exact, and nothing is ever recounted.

// Weight is what a row adds to a total: an object's or a version's size to its bucket's, and a part's to its upload's. Other rows have none.
// A record that cannot be read has no size.
func Weight(key, value []byte) ledgerapi.Weight {
	type sized struct {
		Size uint64 `cbor:"1,keyasint"` // as in objectRecord and partRecord
		Rank int64  `cbor:"11,keyasint"`
	}
	var account int
	space := string(key[:min(len(key), 1)])
	switch {
	case (space == objectSpace || space == versionSpace) && nameOf(key).Bucket != "":
		account = len(objectKey(nameOf(key).Bucket, ""))
	case space == partSpace && len(key) > len(partSpace)+uploadIDLen:
		account = len(partSpace) + uploadIDLen
	default:
		return ledgerapi.Weight{}
	}
	r, _ := decode[sized](value)
	if space == objectSpace && r.Rank != 0 { // a copy
		return ledgerapi.Weight{}
	}
	return ledgerapi.Weight{Account: account, Amount: r.Size}
}

func usageIn(total *keyValue) (Usage, error) {
	if total == nil {
		return Usage{}, nil
	}
	t, sound := ledgerapi.DecodeTotal(string(total.Key), total.Value)
	if !sound {
		return Usage{}, fmt.Errorf("the ledger's total of %q cannot be read", t.Account)
	}
	return Usage{int64(t.Keys), int64(t.Amount)}, nil
}

func (g *group) totals() *group { return g.through(g.ledger.Totalling()) }

// eachUsage visits each bucket that has objects in the group, as of revision or later, and again if it has versions.
func (g *group) eachUsage(ctx context.Context, revision int64, visit func(bucket string, _ Usage)) error {
	for _, space := range []string{objectSpace, versionSpace} {
		err := g.totals().walk(ctx, revision, under(space), func(total *keyValue) error {
			u, err := usageIn(total)
			visit(nameOf(total.Key).Bucket, u)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Objects counts a group's objects, as this site has them. It is a guess, for the status.
// It adds each bucket's share to buckets.
func (c *Catalog) Objects(ctx context.Context, group stripe.Group, buckets map[string]Usage) (n int64, _ error) {
	err := c.groups[group].eachUsage(access.Unarchived(ctx), 0, func(bucket string, u Usage) {
		n, buckets[bucket] = n+u.Objects, buckets[bucket].plus(u)
	})
	return n, err
}

// measure fills in a bucket's usage in the group. The objects come before the open uploads, so one that is
// completed meanwhile may be missed, but does not count twice.
func (g *group) measure(ctx context.Context, how consistency, bucket string, into *usageRecord) error {
	seen, err := g.totals().read(ctx, how, one(objectKey(bucket, "")), one(versionSpace+name(bucket, "")))
	if err != nil {
		return err
	}
	u, err := usageIn(seen.first(0))
	if err != nil {
		return err
	}
	versions, err := usageIn(seen.first(1))
	if err != nil {
		return err
	}
	u = u.plus(versions)
	uploads, parts, err := g.openParts(ctx, seen.revision, bucket)
	if err == nil {
		*into = usageRecord{u.Objects, u.Bytes, uploads, parts}
	}
	return err
}

// openParts counts a bucket's open uploads, and adds up their parts.
func (g *group) openParts(ctx context.Context, since int64, bucket string) (uploads int, parts Usage, _ error) {
	seen, err := g.readSince(ctx, since, one(copySpace+bucket))
	if err != nil {
		return 0, parts, err
	}
	b, _ := decodeBucket(seen.first(0))
	var accounts []span
	err = g.walk(ctx, since, under(uploadSpace+name(bucket, "")), func(kv *keyValue) error {
		if u, born, err := decodeUpload(kv); err == nil && b.State != absent && b.began(u, born) {
			accounts = append(accounts, one(u.parts().from))
		}
		return nil
	})
	if err != nil {
		return 0, parts, err
	}
	for some := range slices.Chunk(accounts, maxOps-maxGuards) {
		if seen, err = g.totals().readSince(ctx, since, some...); err != nil {
			return 0, parts, err
		}
		for i := range some {
			u, _ := usageIn(seen.first(i))
			parts = parts.plus(u)
		}
	}
	return len(accounts), parts, nil
}
