package fence

import (
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/meta/access"
)

// HealerRules are what a site's healer may do to the history. It speaks only for its own site, and takes back no fence and no
// objection.
func (g *Group) HealerRules(site topology.SiteID) []access.Rule {
	isToken := valid(func(lineage.Token) bool { return true })
	isFence := valid(func(f fenceRecord) bool { return f.Restore == 0 && !Sound(&lineage.History{Fence: f.Reason}) })
	return []access.Rule{
		{May: access.Read, On: access.Prefix(g.state)},
		{May: access.Read, On: access.Prefix(g.log)},
		{May: access.Put, On: access.Key(g.headKey()), Valid: isToken},
		{May: access.Put | access.Delete, On: access.Prefix(g.log + "t/"), Valid: isToken},
		{May: access.Put, On: access.Key(g.vouchKey(site)), Valid: valid(func(uint64) bool { return true })},
		{May: access.Put, On: access.Key(g.objectionKey(site)), Valid: valid(func(why string) bool { return why != "" })},
		{May: access.Put, On: access.Key(g.fenceKey()), Valid: isFence, If: []clientv3.Cmp{g.Open()}},
		{May: access.Put, On: access.Key(g.fenceKey()), Valid: isFence, If: []clientv3.Cmp{g.paused()}},
	}
}

func valid[V any](test func(V) bool) func(string, []byte) bool {
	return func(_ string, value []byte) bool {
		var v V
		return formatOf(&v).Decode(value, &v) == nil && test(v)
	}
}
