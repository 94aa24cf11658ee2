package s3

import (
	"net/http"
	"sync/atomic"

	"github.com/regrow-archive/regrow/internal/cluster/report"
)

// Counter counts the requests that have been answered.
type Counter struct{ reads, writes, rejected, failed atomic.Int64 }

func (c *Counter) count(change bool, status int) {
	switch {
	case status >= 500 && status != http.StatusNotImplemented:
		c.failed.Add(1)
	case status >= 400:
		c.rejected.Add(1)
	case change:
		c.writes.Add(1)
	default:
		c.reads.Add(1)
	}
}

// Requests gives the counts so far.
func (c *Counter) Requests() report.Requests {
	return report.Requests{Reads: c.reads.Load(), Writes: c.writes.Load(), Rejected: c.rejected.Load(), Failed: c.failed.Load()}
}
