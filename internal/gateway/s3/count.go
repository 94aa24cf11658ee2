package s3

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
)

// Counter counts the requests that have been answered.
type Counter struct {
	reads, writes, rejected, failed atomic.Int64

	mu                        sync.Mutex
	recentReads, recentWrites outcomes
}

// outcomes is how the last few requests of one kind have ended.
type outcomes struct {
	failing  float64 // the share of them
	failedAt time.Time
	why      string
}

const (
	outcomesKept = 8               // about so many count, so it takes six failures in a row to pass one half
	failureLife  = 5 * time.Second // after which a failure says nothing about the present
)

// note takes in a request that was served, or with a reason one that the archive failed.
func (c *Counter) note(change bool, why string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	o := &c.recentReads
	if change {
		o = &c.recentWrites
	}
	o.failing -= o.failing / outcomesKept
	if why != "" {
		o.failing, o.failedAt, o.why = o.failing+1.0/outcomesKept, time.Now(), why
	}
}

// Failing says which requests mostly fail now, and why. It is empty if none do.
func (c *Counter) Failing() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, o := range []outcomes{c.recentReads, c.recentWrites} {
		if o.failing > 0.5 && time.Since(o.failedAt) < failureLife {
			return fmt.Sprintf("%s, the last with: %.300q", []string{"reads", "writes"}[i], o.why)
		}
	}
	return ""
}

// FailedWithin says whether the archive has failed any request in so long.
func (c *Counter) FailedWithin(d time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.recentReads.failedAt) < d || time.Since(c.recentWrites.failedAt) < d
}

func (c *Counter) count(change bool, status int) {
	if status < 400 {
		c.note(change, "")
	}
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
