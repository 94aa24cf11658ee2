package repair_test

import (
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// In virtual time, a paused process's timers go on, and a killed node closes its files.
func TestRepairOutlivesSIGSTOPAndSIGKILL(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"healer/paused", "gateway/paused", "target/paused", "target/restarted"} {
		t.Run(name, func(t *testing.T) {
			fixture.DisturbRepair(t, labtest.Start(t, strings.Fields(fixture.TwoGateways)...), name)
		})
	}
}
