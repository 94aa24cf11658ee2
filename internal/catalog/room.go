package catalog

import (
	"fmt"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// A ledger whose disk is full stops, and a delete is a write too. So what would add to the catalog
// is refused well before that: objects, uploads, parts, buckets and CORS rules. What would change nothing
// only writes a row anew. All else goes on, and so does a write that was admitted.

// maxOpenUploads bounds one key's uploads, which all lie in one group. Requests that race may pass it by a few.
const maxOpenUploads = 1000

// RequireRoom has the catalog ask whether a group is too full to grow. Call it before the catalog is used.
func (c *Catalog) RequireRoom(full func(stripe.Group) bool) { c.full = full }

// recordBytes is what a record is taken to need of the catalog.
const recordBytes = 1 << 10

// ShareRoom has the catalog ask how many times over a record counts against a quota. Call it before the catalog is used.
// The catalog is smaller than most quotas, so when it is nearly full, that should be as many times as the disks are larger.
// A bucket then has the same share of both, and the last room is left for the others.
func (c *Catalog) ShareRoom(scarcity func() int64) { c.scarcity = scarcity }

func (c *Catalog) recordCost() int64 {
	if c.scarcity == nil {
		return recordBytes
	}
	return recordBytes * max(c.scarcity(), 1)
}

// Room gives ErrFull if nothing may be added under this key. It costs no call.
func (c *Catalog) Room(bucket, key string) error { return c.room(c.Group(bucket, key)) }

func (c *Catalog) room(g stripe.Group) error {
	if c.full == nil || !c.full(g) {
		return nil
	}
	return fmt.Errorf("%w: delete objects, or have the operator give its ledgers more room", ErrFull)
}
