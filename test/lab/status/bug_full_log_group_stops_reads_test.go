package status_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

func TestReadsGoOnWhileTheLogsGroupIsFull(t *testing.T) {
	bug.Known(t, "full_log_group_stops_reads")
	c, kept := onAFullEtcd(t)
	for range 30 {
		c.Must(c.Clients[0].Get(t.Context(), kept))
		time.Sleep(time.Second)
	}
}
