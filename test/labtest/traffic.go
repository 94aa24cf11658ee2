package labtest

import (
	"fmt"
	"runtime"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
)

var (
	// Images are the objects for which the cross-site figures are promised.
	Images = load.Sizes{Large: 60e6}
	// Mixed spreads little data over many volumes, and has small objects among it.
	Mixed = load.Sizes{Large: 3e6, SmallShare: 0.5}

	// Ranges are the lengths of most reads.
	Ranges = load.Span{Min: 64 << 10, Max: 1 << 20}
	// Batch is how many requests a test's client makes at once.
	Batch = load.Batch{Workers: 8}
)

// Fresh names objects that no earlier step of the test has used.
func (c *Cluster) Fresh(total int64, sizes load.Sizes) []load.Object {
	c.batches++
	return load.Dataset(fmt.Sprint("fill-", c.batches), RunSeed(c.t)+c.batches, total, sizes)
}

// Fill writes fresh objects through all gateways, and remembers them for Verify.
func (c *Cluster) Fill(total int64, sizes load.Sizes) []load.Object {
	c.t.Helper()
	return c.FillAt(c.Clients, total, sizes)
}

// FillAt is Fill through some gateways only.
func (c *Cluster) FillAt(clients load.Clients, total int64, sizes load.Sizes) []load.Object {
	c.t.Helper()
	objects := c.Fresh(total, sizes)
	c.Must(clients.PutAll(c.t.Context(), objects, Batch).Err())
	c.Stored = append(c.Stored, objects...)
	c.Note("wrote %d objects", len(objects))
	return objects
}

// Verify reads every byte of every acknowledged object.
func (c *Cluster) Verify(clients load.Clients) {
	c.t.Helper()
	c.Must(clients.GetAll(c.t.Context(), c.Stored, Batch).Err())
	c.Note("verified %d objects", len(c.Stored))
}

// VerifyAtTolerance cuts off another site and destroys two more of this site's nodes, which is all that a
// profile survives, and then reads everything. Only then are this site's fragments sure to be decoded.
func (c *Cluster) VerifyAtTolerance(site string) {
	c.t.Helper()
	others := slices.DeleteFunc(slices.Clone(c.Sites), func(s string) bool { return s == site })
	cut, kept := others[len(others)-1], append(others[:len(others)-1:len(others)-1], site)
	up := slices.DeleteFunc(Site(c.Healed(), site).Nodes, func(n report.Node) bool { return n.State != "up" })
	c.Lab("cut", cut)
	c.Lab("destroy", up[len(up)-1].Name, up[len(up)-2].Name)
	c.Verify(c.At(kept...))
}

// Traffic is open-loop reads and writes in the background.
type Traffic struct {
	c       *Cluster
	running *load.Traffic
}

// Load sends range reads of what is stored, and new writes, at a rate that the machine can bear.
func (c *Cluster) Load(clients load.Clients) Traffic {
	c.batches++
	scale := float64(min(runtime.GOMAXPROCS(0), 8))
	if c.Sim != nil {
		scale = 8
	}
	return Traffic{c, clients.Start(c.t.Context(), load.Mix{
		Seed:     RunSeed(c.t) + c.batches,
		ReadRate: 3 * scale, Objects: c.Stored, Zipf: 1.1, Range: Ranges,
		WriteRate: scale / 2, Prefix: "live", Sizes: load.Sizes{Large: 500 << 10, SmallShare: 0.7},
	})}
}

// Stop ends the traffic and remembers its acknowledged writes. Requests may have failed, but none was answered wrongly.
func (t Traffic) Stop() load.Record {
	t.c.t.Helper()
	record := t.running.Stop()
	t.c.Stored = append(t.c.Stored, record.Acknowledged()...)
	s := record.Summary()
	t.c.Note("traffic: %d requests, %d failed, p99 %.0f ms, worst %.0f ms", s.Requests, s.Failed, s.P99, s.Max)
	if s.Wrong > 0 {
		t.c.t.Fatal(record.Err())
	}
	return record
}

// StopClean is Stop for traffic in which every read and write must have succeeded.
func (t Traffic) StopClean() {
	t.c.t.Helper()
	if err := t.Stop().Err(); err != nil {
		t.c.t.Error(err)
	}
}
