package traffic_test

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
)

func TestClientsGoBeforeARelaysSums(t *testing.T) {
	bug.Known(t, "relays_slow_reads")
	readBesideRelays(t, func(t *testing.T, quiet, healing load.Summary) {
		fixture.AtMost(t, "the median read, beside that before repair", healing.P50/quiet.P50, 1.5)
	})
}
