package lab

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ops/admin"
)

// Reseat replaces a site's etcd members and ledgers by new ones in other sites, one at a time and under review, as
// an operator would. After each, settle must start the new one.
func Reseat(ctx context.Context, client *admin.Client, site string, settle func() error) error {
	if err := settle(); err != nil { // an earlier call may have been broken off
		return err
	}
	virtual := client.Cluster().Network != nil
	for _, old := range client.Cluster().MembersIn(client.Cluster().Site(site).ID) {
		err := client.Insist(ctx, func() (*admin.Reviewed, error) {
			return client.ReviewEdit(ctx, func(now *topology.Cluster) (string, error) { return withSuccessor(now.Edition, old.Name, virtual) })
		})
		if err = errors.Join(err, settle()); err != nil {
			return fmt.Errorf("replacing %s: %w", old.Name, err)
		}
	}
	return nil
}

// withSuccessor gives a member's seat to a new one, in the last of the active sites that have the fewest of its group.
func withSuccessor(e topology.Edition, member string, virtual bool) (string, error) {
	c, err := e.Parse()
	if err != nil {
		return "", err
	}
	ports := portsAfter(c)
	ports.virtual = virtual
	for _, g := range slices.Concat(c.Quorums(), c.SpareGroups()) {
		seat := slices.Index(g.Members, c.Process(member))
		if seat < 0 {
			continue
		}
		seats, sites := make(map[topology.SiteID]int), c.ActiveSites()
		for _, m := range g.Members {
			seats[m.Site]++
		}
		slices.Reverse(sites)
		home := slices.MinFunc(sites, func(a, b *topology.Site) int { return seats[a.ID] - seats[b.ID] })
		name := member
		for n := 1; c.Process(name) != nil || slices.Contains(e.RemovedNames(), name); n++ {
			name = fmt.Sprint(strings.TrimRight(member, "0123456789"), n)
		}
		g.Members[seat] = ports.process(name, g.Members[seat].Role, home.ID)
	}
	return string(format(c)), ports.err
}

// Settle starts the processes that have never run, and stops those that the topology no longer has. Their folders stay.
func (l *Lab) Settle() error {
	return l.change(func(s *session) error {
		var gone []*Process
		for _, p := range l.scan() {
			if p.Name != Link && s.cluster.Process(p.Name) == nil {
				gone = append(gone, &p)
			}
		}
		fresh := slices.DeleteFunc(s.all(), func(p *Process) bool {
			_, err := os.Stat(l.LogFile(p.Name))
			return err == nil
		})
		return errors.Join(s.stop(gone, downGrace), s.start(fresh))
	})
}
