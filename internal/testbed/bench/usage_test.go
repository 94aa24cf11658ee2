package bench

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/lab"
)

func TestRepairsProcessorTimeIsWhatTheDamagedSiteTookBeyondTheOthers(t *testing.T) {
	took := func(role string, seconds float64) roleUsage { return roleUsage{role, Usage{CPUSeconds: seconds}} }
	before := census{1: took("node", 5), 2: took("node", 5), 3: took("node", 5), 4: took("node", 5), 5: took("gateway", 5)}
	after := census{1: took("node", 20), 2: took("node", 14), 3: took("node", 6), 4: took("node", 8), 5: took("gateway", 50)}
	nodes, beyond := after.since(before).perGB([]lab.Process{{PID: 1}, {PID: 2}, {PID: 5}}, 2e9)
	if nodes != 14 || beyond != 10 {
		t.Errorf("%v s a GB in all, and %v beyond the others", nodes, beyond)
	}
}
