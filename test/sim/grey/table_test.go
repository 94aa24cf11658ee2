package grey_test

import (
	"os"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/testbed/bench/grey"
	"github.com/regrow-archive/regrow/internal/testbed/sim"
	"github.com/regrow-archive/regrow/test/labtest"
)

const lab = "--disk hdd --dead-after 15m"

// REGROW_TEST_ROWS prints rows of `regrow bench slow` in virtual time: "all", or some names with spaces between them. It is off
// because each takes a minute of processor time. See journal/slow-peers.md.
func TestTable(t *testing.T) {
	rows := strings.ReplaceAll(os.Getenv("REGROW_TEST_ROWS"), "all", strings.Join(grey.Table, " "))
	for row := range strings.FieldsSeq(rows) {
		t.Run(row, func(t *testing.T) {
			labtest.Simulate(t, lab+" "+os.Getenv("REGROW_TEST_FLAGS"), func(t *testing.T, c *labtest.Cluster) { measure(t, c, grey.Usual, row) })
		})
	}
}

// measure fails the test if any answer is wrong.
func measure(t *testing.T, c *labtest.Cluster, o grey.Options, name string) grey.Score {
	o.Seed = 1 + uint64(labtest.Seed(t))
	b := &grey.Bench{Options: o, Cluster: c.Sim.Topology(), Clients: c.Clients, Faults: faults{c.Sim}}
	b.Crossed = func() int64 { return c.Sim.Links().TotalBytes }
	row, err := grey.ParseRow(b.Cluster, name)
	c.Must(err)
	c.Must(b.Fill(t.Context()))
	c.Note("the row begins")
	score, err := b.Measure(t.Context(), row)
	t.Logf("row: %v\t%v %v %s %s", score, score.Gets.BadSeconds, score.Puts.BadSeconds, score.Gets.Example, score.Puts.Example)
	c.Must(err)
	return score
}

type faults struct{ *sim.Cluster }

func (f faults) SetCut(from, to topology.SiteID, cut bool) error {
	f.Network.SetCut(from, to, cut)
	return nil
}

func (f faults) SlowDisk(factor float64, names ...string) error {
	if factor == 0 {
		factor = 1
	}
	for _, name := range names {
		f.Disk(name).SetFactor(factor)
	}
	return nil
}

func (f faults) Hang(names ...string) error {
	for _, name := range names {
		f.Disk(name).SetHung(true)
	}
	return nil
}
