package grey_test

import (
	"os"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bench/grey"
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
	b := c.Grey(o)
	row, err := grey.ParseRow(b.Cluster, name)
	c.Must(err)
	c.Must(b.Fill(t.Context()))
	c.Note("the row begins")
	score, err := b.Measure(t.Context(), row)
	t.Logf("row: %v\t%v %v %s %s", score, score.Gets.BadSeconds, score.Puts.BadSeconds, score.Gets.Example, score.Puts.Example)
	c.Must(err)
	return score
}
