package fence

import (
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/etcd/access"
)

// HealerRules are what a site's healer may do to the history. It speaks only for its own site, and takes back no fence and no
// objection. It writes no token, or it could put back those that a rollback has lost. It fences only if another site objects.
func (g *Group) HealerRules(c *topology.Cluster, site topology.SiteID) []access.Rule {
	isSeq := valid(func(uint64) bool { return true })
	isFence := valid(func(f fenceRecord) bool { return f.Restore == 0 && !Sound(&lineage.History{Fence: f.Reason}) })
	rules := []access.Rule{
		{May: access.Read, On: access.Prefix(g.state)},
		{May: access.Read, On: access.Prefix(g.log)},
		{May: access.Put, On: access.Key(g.vouchKey(site)), Valid: isSeq},
		{May: access.Put, On: access.Key(g.wishKey(site)), Valid: isSeq},
		{May: access.Put, On: access.Key(g.objectionKey(site)), Valid: valid(func(why string) bool { return why != "" })},
	}
	for _, other := range c.Sites {
		if other.ID == site {
			continue
		}
		for _, state := range []clientv3.Cmp{g.Open(), g.paused()} {
			seconded := []clientv3.Cmp{state, exists(g.objectionKey(other.ID))}
			rules = append(rules, access.Rule{May: access.Put, On: access.Key(g.fenceKey()), Valid: isFence, If: seconded})
		}
	}
	return rules
}

func valid[V any](test func(V) bool) func(string, []byte) bool {
	return func(_ string, value []byte) bool {
		var v V
		return formatOf(&v).Decode(value, &v) == nil && test(v)
	}
}
