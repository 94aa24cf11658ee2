package catalog

import (
	"context"
	"strconv"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// enoughSamples gives an estimate with a standard error of 5%.
const enoughSamples = 400

// Objects counts a group's objects, as this site's member has them. etcd walks a range to count it, so a
// large group is estimated from the sparsest level of samples that has enough.
func (c *Catalog) Objects(ctx context.Context, group stripe.Group) (int64, error) {
	for level := sampleLevels; ; level-- {
		keys := under(objectSpace)
		if level > 0 {
			keys = under(strconv.Itoa(level) + objectSpace)
		}
		keys.limit = 1
		seen, err := c.groups[group].read(ctx, local, keys)
		if err != nil {
			return 0, err
		}
		if n := seen.count(0); n >= enoughSamples || level == 0 {
			return n << (sampleBits * level), nil
		}
	}
}
