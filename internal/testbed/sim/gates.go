package sim

import (
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/etcd/access"
	"github.com/regrow-archive/regrow/internal/meta"
	"github.com/regrow-archive/regrow/internal/role"
	"github.com/regrow-archive/regrow/internal/testbed/sim/etcd"
)

// gatesOf gives an etcd member's stand-in the real one's rules for healers.
func gatesOf(member *role.Process) etcd.Gates {
	groups := member.Cluster().Groups
	own := slices.IndexFunc(groups, func(g *topology.Group) bool {
		return slices.ContainsFunc(g.Members, func(m *topology.Process) bool { return m.Name == member.Name })
	})
	return func(name string) (access.Gate, bool) {
		c := member.Cluster()
		caller := c.Process(name)
		if caller == nil || caller.Role != topology.Healer {
			return access.Gate{}, false
		}
		return meta.HealerRules(member.HealerRules).Gate(c, groups[own], caller), true
	}
}
