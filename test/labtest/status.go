package labtest

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
)

// TryStatus runs `regrow status --detail`, which may fail while the cluster is in trouble.
func (c *Cluster) TryStatus() (*report.Status, error) {
	c.t.Helper()
	c.polls++
	out, err := c.Try("status", "--json", "--detail")
	if err != nil {
		return nil, err
	}
	var s report.Status
	return &s, json.Unmarshal(out, &s)
}

// Status gives the first status to be had.
func (c *Cluster) Status() *report.Status {
	c.t.Helper()
	return c.Await("", func(*report.Status) bool { return true })
}

// Await polls the status until it meets a condition, and returns that status.
func (c *Cluster) Await(what string, met func(*report.Status) bool) (s *report.Status) {
	c.t.Helper()
	c.Eventually(what, func() (err error) {
		if s, err = c.TryStatus(); err == nil && !met(s) {
			err = fmt.Errorf("stripes by missing %v, repair limited by %q", s.StripesByMissing, s.Repair.LimitedBy)
		}
		return err
	})
	return s
}

// Healed waits until every stripe has all its fragments.
func (c *Cluster) Healed() *report.Status {
	c.t.Helper()
	return c.Await("healthy", func(s *report.Status) bool { return s.Healthy })
}

// Eventually repeats a check until it passes.
func (c *Cluster) Eventually(what string, check func() error) {
	c.t.Helper()
	for deadline := time.Now().Add(stuckAfter); ; time.Sleep(250 * time.Millisecond) {
		err := check()
		if err == nil {
			break
		}
		if time.Now().After(deadline) {
			c.t.Fatalf("never saw: %s: %v", what, err)
		}
	}
	if what != "" {
		c.Note("saw: %s", what)
	}
}

// AwaitState waits until all these nodes are in one state, such as "dead" or "up".
func (c *Cluster) AwaitState(state string, nodes ...string) *report.Status {
	c.t.Helper()
	return c.Await(fmt.Sprint(nodes, " ", state), func(s *report.Status) bool {
		return !slices.ContainsFunc(nodes, func(name string) bool { return Node(s, name).State != state })
	})
}

// Site finds a site in a status.
func Site(s *report.Status, name string) report.Site {
	return s.Sites[slices.IndexFunc(s.Sites, func(site report.Site) bool { return site.Name == name })]
}

// Node finds a node in a status. It is empty if its site did not answer.
func Node(s *report.Status, name string) report.Node {
	for _, site := range s.Sites {
		for _, n := range site.Nodes {
			if n.Name == name {
				return n
			}
		}
	}
	return report.Node{}
}

// logStatus shows what is not well.
func (c *Cluster) logStatus() {
	s, err := c.TryStatus()
	if err != nil {
		c.t.Logf("no status at the end: %v", err)
		return
	}
	c.t.Logf("at the end: healthy %v, stripes by missing %v, %d writable volumes %s",
		s.Healthy, s.StripesByMissing, s.WritableVolumes, s.WritesRefused)
	c.t.Logf("repair: %+v, %d bytes left, limited by %q", s.Repair.Totals, s.Repair.RemainingBytes, s.Repair.LimitedBy)
	c.t.Logf("%d jobs, first %+v", len(s.Repair.Queue), s.Repair.Queue[:min(3, len(s.Repair.Queue))])
	for _, site := range s.Sites {
		c.t.Logf("site %s: led by %q, %d gateways, nodes %v", site.Name, site.Healer, site.Gateways, site.States)
	}
}
