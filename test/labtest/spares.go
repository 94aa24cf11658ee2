package labtest

import "github.com/regrow-archive/regrow/internal/cluster/report"

// SparesReady waits until every coded stripe has all its fragments and all its spare parities.
func (c *Cluster) SparesReady() *report.Status {
	c.t.Helper()
	return c.Await("all spares are made", func(s *report.Status) bool { return s.Healthy && s.Spares.ReadyShare == 1 })
}
