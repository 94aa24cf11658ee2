package catalog

import (
	"context"
	"strconv"
)

// enoughSamples gives an estimate with a standard error of 5%.
const enoughSamples = 400

// estimateObjects is Objects for etcd, which walks a range to count it. So a large group is estimated from the sparsest
// level of samples that has enough.
func (g *group) estimateObjects(ctx context.Context) (int64, error) {
	for level := sampleLevels; ; level-- {
		keys := under(objectSpace)
		if level > 0 {
			keys = under(strconv.Itoa(level) + objectSpace)
		}
		keys.limit = 1
		seen, err := g.read(ctx, local, keys)
		if err != nil {
			return 0, err
		}
		if n := seen.count(0); n >= enoughSamples || level == 0 {
			return n << (sampleBits * level), nil
		}
	}
}
