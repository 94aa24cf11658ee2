package test

import (
	"context"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// What a node says of itself goes into the status as it came. Write-once buckets and the alerts depend on the status.
func TestOneNodeCannotTakeTheStatusAway(t *testing.T) {
	bug.Known(t, "node_blinds_status")
	t.Parallel()
	const liar = "a-node001"
	wantStatus := func(t *testing.T, c *labtest.Cluster) {
		time.Sleep(5 * time.Second)
		s, err := c.TryStatus()
		if err != nil {
			t.Fatalf("there is no status: %.300v", err)
		}
		if !everySite(func(report.Site) bool { return true })(s) {
			t.Error("the status lacks a site")
		}
	}
	t.Run("check-in", func(t *testing.T) {
		labtest.Simulate(t, tinySites, func(t *testing.T, c *labtest.Cluster) {
			wantStatus(t, c)
			defer checkInAs(t, c, liar, report.Runs{Restart: strings.Repeat("x", 5<<20)})()
			wantStatus(t, c)
		})
	})
	t.Run("poll", func(t *testing.T) {
		labtest.Simulate(t, tinySites, func(t *testing.T, c *labtest.Cluster) {
			wantStatus(t, c)
			defer takeOver(t, c, liar, func(s *wire.Server) {
				protocol.PollNode.Handle(s, func(context.Context, *protocol.NodePoll) (*protocol.NodeState, error) {
					return &protocol.NodeState{Meter: protocol.Meter{Boot: 1}, Processors: float32(math.NaN())}, nil
				})
			})()
			wantStatus(t, c)
		})
	})
}
