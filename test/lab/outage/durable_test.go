package outage_test

import (
	"net/http"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestEverythingAcknowledgedSurvivesKillingEveryProcess(t *testing.T) {
	c := labtest.Start(t)
	c.Fill(100e6, labtest.Mixed)
	for range 2 {
		before := len(c.Stored)
		writes := c.Clients.Start(t.Context(), load.Mix{
			Seed: uint64(before), WriteRate: 30, Prefix: "racing", Sizes: load.Sizes{Large: 1e6, SmallShare: 0.7},
		})
		c.Fill(20e6, labtest.Mixed)
		for _, p := range c.Processes("", "") {
			c.Must(syscall.Kill(p.PID, syscall.SIGKILL))
		}
		record := writes.Stop()
		c.Stored = append(c.Stored, record.Acknowledged()...)

		c.Lab("up")
		c.Verify(c.Clients)
		for _, s := range record {
			// A write that was not acknowledged is there whole, or not at all.
			if err := c.Clients[0].Get(t.Context(), s.Object); err != nil && load.StatusOf(err) != http.StatusNotFound {
				t.Errorf("%s, whose write ended with %v: %v", s.Object.Key, s.Err, err)
			}
		}
		c.Healed()
	}
}

func TestAHugeObjectStreamsThroughLittleMemory(t *testing.T) {
	c := labtest.Start(t, "--link", "0")
	huge := load.Object{Key: "huge", Size: 1 << 30}
	c.Must(c.Clients[0].Put(t.Context(), huge))
	c.Must(c.Clients[0].Get(t.Context(), huge))
	if labtest.Raced() {
		return // most of the memory is the detector's
	}
	for _, p := range c.Processes("gateway", "") {
		proc, err := procfs.NewProc(p.PID)
		c.Must(err)
		status, err := proc.NewStatus()
		c.Must(err)
		fixture.AtMost(t, "peak MiB of "+p.Name, float64(status.VmHWM>>20), 256)
	}
}
