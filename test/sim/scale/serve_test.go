package scale_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/disktime"
	"github.com/regrow-archive/regrow/internal/testbed/bench/grey"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

var (
	rows    = flag.String("rows", "", "faults of `regrow bench slow` to serve through, with spaces between them; no node dies unless -healing is set")
	healing = flag.Bool("healing", false, "a rack dies before the first of -rows")
	share   = flag.Float64("share", 1, "of the peak that clients send during -rows")
	during  = flag.Duration("during", 12*time.Second, "how long each of -rows lasts")
)

// settling is the time that the goal allows for noticing a fault.
const settling = 3 * time.Second

// serve sends the load through each row's faults, and reports what clients felt and what the disks of the first site did.
func (s size) serve(t *testing.T, c *labtest.Cluster, images, small []load.Object) {
	watched := c.Nodes(c.Sites[0])
	dying := c.Rack(c.Sites[0], 0)
	if *healing {
		watched = slices.DeleteFunc(watched, func(n string) bool { return slices.Contains(dying, n) })
	}
	a := newAccount(watched)
	c.Sim.Audit(a.audit)
	setDiskSpeed(c, 1)
	time.Sleep(10 * time.Second) // for the scrub to show the nodes that their disks seek

	b := c.Grey(grey.Options{Before: 5 * time.Second, During: *during})
	b.Mixes = func(seed uint64, times float64) []load.Mix {
		mixes := s.mixes(t, c, images, small)
		for i := range mixes {
			m := &mixes[i]
			m.Seed, m.ReadRate, m.WriteRate = m.Seed+seed<<4, m.ReadRate*times**share, m.WriteRate*times**share
		}
		return mixes
	}
	if *healing {
		a.noteLoss(nil)
		c.Lab("destroy", dying...)
		time.Sleep(4 * time.Second)
	}
	for name := range strings.FieldsSeq(*rows) {
		row, err := grey.ParseRow(b.Cluster, name)
		c.Must(err)
		readings := make(chan reading, 2)
		time.AfterFunc(b.Before+settling, func() { readings <- a.read() })
		time.AfterFunc(b.Before+b.During-time.Millisecond, func() { readings <- a.read() })
		score, err := b.Measure(t.Context(), row)
		c.Must(err)
		from, to := <-readings, <-readings
		t.Logf("%s\n%v\n%s\n%s\n%s", grey.Columns, score, byKind(score.Requests.Between(from.at, to.at)), a.table(from, to), busiest(from, to))
		t.Log(bySecond(score.Requests, from.at.Add(-settling), to.at))
	}
}

func byKind(requests load.Record) string {
	var lines []string
	add := func(name string, r load.Record) {
		s := r.Summary()
		lines = append(lines, fmt.Sprintf("  %d %s, %d failed; p50 %.0f ms, p99 %.0f ms %s", s.Requests, name, s.Failed, s.P50, s.P99, s.ExampleFailure))
	}
	isImage := func(s load.Sample) bool { return s.Bytes == disktime.ImageBytes }
	add("reads", requests.Only(load.Read))
	add("small PUTs", requests.Only(load.Write).Where(func(s load.Sample) bool { return !isImage(s) }))
	add("images", requests.Only(load.Write).Where(isImage))
	return strings.Join(lines, "\n")
}

// bySecond shows whether a fault's cost lasts, or is a backlog that drains.
func bySecond(requests load.Record, from, to time.Time) string {
	var reads, writes, failed strings.Builder
	for at := from; at.Before(to); at = at.Add(time.Second) {
		due := requests.Between(at, at.Add(time.Second))
		fmt.Fprintf(&reads, " %5.0f", due.Only(load.Read).Summary().P99)
		fmt.Fprintf(&writes, " %5.0f", due.Only(load.Write).Summary().P50)
		fmt.Fprintf(&failed, " %5d", due.Summary().Failed)
	}
	return fmt.Sprintf("in each second:\n  reads' p99  %s\n  writes' p50 %s\n  failed      %s", &reads, &writes, &failed)
}

// busiest says how unevenly the disks worked between two readings.
func busiest(from, to reading) string {
	busy := make([]float64, len(to.disks))
	for i := range busy {
		busy[i] = 100 * (to.disks[i].busy() - from.disks[i].busy()).Seconds() / to.at.Sub(from.at).Seconds()
	}
	slices.Sort(busy)
	last := len(busy) - 1
	return fmt.Sprintf("  the least busy disk worked %.0f%% of the time, the median %.0f%%, nine in ten at most %.0f%%, and the busiest %.0f%%",
		busy[0], busy[last/2], busy[last*9/10], busy[last])
}
