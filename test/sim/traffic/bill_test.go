package traffic_test

import (
	"math"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/bill"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func itemNamed(items []bill.Item, name string) (found bill.Item) {
	for _, item := range items {
		if item.Name == name {
			found = item
		}
	}
	return found
}

func TestTheBillAgreesWithTheLinksAndOutlastsItsGateways(t *testing.T) {
	labtest.Simulate(t, fewNodes+"--cache 1MB --link-price a:b=0.08", func(t *testing.T, c *labtest.Cluster) {
		operator, err := c.Sim.Admin()
		c.Must(err)
		defer operator.Close()
		statement := func() *bill.Statement {
			s, err := operator.Bill(t.Context(), bill.MostNames)
			c.Must(err)
			return s
		}
		near := func(what string, got, want float64) {
			t.Helper()
			fixture.AtMost(t, "the error of "+what, math.Abs(got/want-1), 0.03)
		}
		gauge := c.Gauge()
		objects := c.Fresh(72e6, load.Sizes{Large: 18e6})
		objects[0].Parts, objects[1].Parts = load.Together, load.Serial // which the upload's owner stores
		objects = append(objects, c.Fresh(4e6, load.Sizes{Large: 400e3})...)
		written := gauge.Measure(func() { c.Must(c.At("a").PutAll(t.Context(), objects, labtest.Batch).Err()) })
		read := gauge.Measure(func() { c.Must(c.At("b").GetAll(t.Context(), objects, labtest.Batch).Err()) })
		lost := c.Nodes("c")[:5]
		c.Lab("destroy", lost...)
		c.Lab("start", lost...)
		time.Sleep(2 * time.Second)
		repaired := c.Healed().Repair.CrossSiteBytes
		time.Sleep(5 * time.Second)

		s, meter, dollars := statement(), c.Meter(), 0.0
		for _, link := range meter.Links {
			price := operator.Cluster().Links[operator.Cluster().Site(link.From).ID][operator.Cluster().Site(link.To).ID].PricePerGB
			dollars += float64(link.Bytes) * price / 1e9
		}
		near("all bytes", float64(s.Bytes), float64(meter.Total))
		near("the dollars", s.Dollars, dollars)
		near("repair", float64(itemNamed(s.Causes, string(bill.Repair)).Bytes), float64(repaired))
		for _, client := range []bill.Item{itemNamed(s.Buckets, labtest.Bucket), itemNamed(s.Keys, c.File().AccessKey)} {
			near("a client's writes", float64(client.Causes[bill.Writes].Bytes), written)
			near("a client's reads", float64(client.Causes[bill.Reads].Bytes), read)
		}

		gateways := labtest.Names(append(c.Processes("gateway", "a"), c.Processes("gateway", "b")...))
		c.Lab("kill", gateways...)
		if silent := statement().Silent; len(silent) != 2 {
			t.Errorf("the silent sites are %v", silent)
		}
		c.Lab("destroy", gateways[0], gateways[3])
		c.Lab("start", gateways...)
		time.Sleep(5 * time.Second)
		after := statement()
		near("all bytes after the restarts", float64(after.Bytes), float64(c.Meter().Total))
		if after.Bytes < s.Bytes || after.Buckets[0].Bytes != s.Buckets[0].Bytes {
			t.Errorf("the bill was %v, with %+v, and is %v, with %+v", s.Sum, s.Buckets, after.Sum, after.Buckets)
		}
	})
}
