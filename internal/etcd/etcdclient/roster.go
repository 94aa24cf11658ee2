package etcdclient

import (
	"fmt"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
)

// A roster makes idle connections to a group's members, as some topology has them.
type roster func(*topology.Cluster) ([]*endpoint, error)

// etcdRoster is nil for the user's own etcd, whose clients keep the endpoints that they started with.
func etcdRoster(g *topology.Group, from topology.SiteID, id *pki.Identity) roster {
	if len(g.Members) == 0 {
		return nil
	}
	return func(c *topology.Cluster) ([]*endpoint, error) {
		i := slices.IndexFunc(c.Groups, func(o *topology.Group) bool { return o.Name == g.Name })
		return endpointsOf(c, c.Groups[i], from, id)
	}
}

func ledgerRoster(from topology.SiteID, id *pki.Identity) roster {
	return func(c *topology.Cluster) (endpoints []*endpoint, _ error) {
		for _, p := range c.Ledgers.Members {
			conn, err := DialLedger(func() *topology.Cluster { return c }, from, id, p.Name)
			if err != nil {
				return nil, fmt.Errorf("connect to ledger %s: %w", p.Name, err)
			}
			endpoints = append(endpoints, &endpoint{name: p.Name, member: true, ledger: true, local: p.Site == from, conn: conn})
		}
		return shuffled(endpoints), nil
	}
}

// follow makes the endpoints those of the latest topology, and gives them. Calls at a member that has left
// end as they would if it had died.
func (r *router) follow() []*endpoint {
	r.mu.Lock()
	defer r.mu.Unlock()
	latest := r.latest.Load()
	if latest == nil || r.roster == nil || len(r.endpoints) == 0 { // a migration ends with a restart
		return r.endpoints
	}
	c := (*latest)()
	if c == r.followed {
		return r.endpoints
	}
	next, err := r.roster(c)
	if err != nil || len(next) == 0 { // a migration leaves a group none
		return r.endpoints
	}
	for _, old := range r.endpoints {
		if i := slices.IndexFunc(next, func(e *endpoint) bool { return e.name == old.name }); i >= 0 {
			next[i].conn.Close()
			next[i] = old
			continue
		}
		if r.current == old {
			r.current = nil
		}
		if r.last == old {
			r.last = nil
		}
		old.reads.end()
		old.writes.end()
		old.held.end()
		old.drop()
	}
	for _, e := range next {
		if !slices.Contains(r.endpoints, e) {
			r.adopt(e)
		}
	}
	r.endpoints, r.followed = next, c
	r.news.end()
	return next
}
