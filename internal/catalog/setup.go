package catalog

import (
	"context"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// Format stamps the groups of a new cluster, which answer nothing until then. The caller must know
// that no node holds any data, since the groups will call every stripe dead. It can be repeated.
func (c *Catalog) Format(ctx context.Context) error {
	return c.eachGroup(func(g *group) error {
		_, _, err := g.repeat(ctx, txn{when: []clientv3.Cmp{unchanged(stampKey, nil)}, then: formatting(g.stamp)})
		if err == nil {
			_, err = g.read(ctx, linearizable, one(stampKey))
		}
		return err
	})
}

func formatting(stamp string) []clientv3.Op {
	return []clientv3.Op{clientv3.OpPut(stampKey, stamp), clientv3.OpPut(exactSinceKey, timeKey("", time.Time{})), clientv3.OpPut(accountedKey, "")}
}

// Lost says which groups are empty.
func (c *Catalog) Lost(ctx context.Context) ([]bool, error) { return c.lostBy(ctx, recordSpaces) }

// Blank is Lost for a healer, which may not look at the access keys. Nothing is to be erased on its word.
func (c *Catalog) Blank(ctx context.Context) ([]bool, error) {
	return c.lostBy(ctx, []string{objectSpace, versionSpace, bucketSpace})
}

// recordSpaces are those of which a group that is not lost has something, even without its stamp.
var recordSpaces = []string{objectSpace, versionSpace, bucketSpace, accessSpace}

func (c *Catalog) lostBy(ctx context.Context, spaces []string) ([]bool, error) {
	lost := make([]bool, len(c.groups))
	return lost, c.eachGroup(func(g *group) (err error) {
		lost[g.id], err = g.lost(ctx, spaces)
		return err
	})
}

// lost goes by the records that healers cannot change.
func (g *group) lost(ctx context.Context, spaces []string) (bool, error) {
	r, _, err := g.repeat(ctx, txn{then: gets(linearizable, []span{one(stampKey)})})
	if err != nil {
		return false, err
	}
	seen := snapshotOf(r, linearizable)
	if kv := seen.first(0); kv != nil && string(kv.Value) == g.stamp {
		return false, nil
	} else if kv != nil {
		stamp, err := decode[stampRecord](kv.Value)
		if err == nil {
			own, _ := decode[stampRecord]([]byte(g.stamp))
			err = fmt.Errorf("%w: the cluster file's group %d of %d was set up as %d of %d", ErrInvalid, g.id, own.Of, stamp.Group, stamp.Of)
		}
		return false, err
	}
	var records []span
	for _, space := range spaces {
		records = append(records, span{from: space, to: beyond(space), limit: 1})
	}
	if r, _, err = g.repeat(ctx, txn{then: gets(linearizable, records)}); err != nil {
		return false, err
	}
	seen = snapshotOf(r, linearizable)
	for i := range spaces {
		if seen.first(i) != nil {
			return false, nil
		}
	}
	return true, nil
}
