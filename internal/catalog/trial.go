package catalog

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/etcd/access"
)

// ExtendLog returns once the ledgers have stored an entry on the nodes that was made after the call. Whatever the nodes had
// lost of the log before is then a gap, which shows, and not its end, which does not. It changes nothing, and a healer may call it.
func (c *Catalog) ExtendLog(ctx context.Context) error {
	key := blobKey(markSpace, stripe.Blob{})
	never := clientv3.Compare(clientv3.Version(key), "<", 0)
	_, err := c.groups[0].write(ctx, txn{
		when: []clientv3.Cmp{unchanged(key, nil), never},
		then: []clientv3.Op{clientv3.OpPut(key, encode([]uint16{}))},
	})
	return err
}

// Serves is nil if the ledgers answer a read, whether or not they can store their log.
func (c *Catalog) Serves(ctx context.Context) error {
	_, err := c.groups[0].kv.Get(access.Unarchived(ctx), blobKey(markSpace, stripe.Blob{}))
	return err
}

// MendLog has a ledger compare the log on the nodes with its own, and store again what they lack. It fails unless they lacked nothing.
func (c *Catalog) MendLog(ctx context.Context) error {
	_, err := c.groups[0].kv.Get(access.AsMending(ctx), blobKey(markSpace, stripe.Blob{}))
	return err
}

// extendingLog lets a healer call ExtendLog.
func extendingLog() access.Rule {
	key := blobKey(markSpace, stripe.Blob{})
	empty := func(_ string, value []byte) bool { return string(value) == encode([]uint16{}) }
	return access.Rule{May: access.Put, On: access.Key(key), If: []clientv3.Cmp{unchanged(key, nil)}, Valid: empty}
}
