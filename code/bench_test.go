package code

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/klauspost/reedsolomon"
)

const benchStripe = 15 << 20

// yardstick is the library's own Reed-Solomon code, as wide as c and with as much data.
func yardstick(b *testing.B, c *Code, dataLen int) (rs reedsolomon.Encoder, shards [][]byte, k int) {
	k = (c.DataParts() + c.Parts()/2) / c.Parts()
	rs, shards = reedSolomon(b, k, c.Fragments(), dataLen/k)
	return rs, shards, k
}

// reedSolomon keeps to one core, and is allowed two goroutines on it, without which it would not use its fastest instructions.
func reedSolomon(b *testing.B, k, n, shardLen int) (reedsolomon.Encoder, [][]byte) {
	cores := runtime.GOMAXPROCS(1)
	b.Cleanup(func() { runtime.GOMAXPROCS(cores) })
	rs, err := reedsolomon.New(k, n-k, reedsolomon.WithMaxGoroutines(2))
	if err != nil {
		b.Fatal(err)
	}
	return rs, reedsolomon.AllocAligned(n, (shardLen+63)&^63)
}

// race times our way and the yardstick's in turn, so that both meet the same machine, and reports the ratio.
func race(b *testing.B, bytes int, ours, theirs func()) {
	var spent [2]time.Duration
	for b.Loop() {
		for i, run := range []func(){ours, theirs} {
			start := time.Now()
			run()
			spent[i] += time.Since(start)
		}
	}
	b.ReportMetric(float64(spent[0].Nanoseconds())/float64(b.N), "ns/op")
	b.ReportMetric(float64(bytes*b.N)/1e9/spent[0].Seconds(), "GB/s")
	b.ReportMetric(float64(bytes*b.N)/1e9/spent[1].Seconds(), "RS-GB/s")
	b.ReportMetric(spent[1].Seconds()/spent[0].Seconds(), "of-RS")
}

func eachProfile(b *testing.B, run func(*testing.B, *Code)) {
	for _, profile := range Profiles() {
		b.Run(profile, func(b *testing.B) { run(b, mustNew(b, Shape{profile, 4, 10, 0, 0, false})) })
	}
}

// Both sides copy the data into its fragments and compute all the parities. The goal is 1/3 of-RS.
func BenchmarkEncode(b *testing.B) {
	for _, size := range []int{benchStripe, 1 << 20, 64 << 10, 4 << 10} {
		b.Run(fmt.Sprint(size>>10, "KiB"), func(b *testing.B) {
			eachProfile(b, func(b *testing.B, c *Code) {
				s := newStripe(c, size)
				rs, shards, k := yardstick(b, c, size)
				race(b, size, func() { c.Encode(s.fragments, s.data) }, func() {
					rest := s.data
					for _, shard := range shards[:k] {
						rest = rest[copy(shard, rest):]
					}
					if err := rs.Encode(shards); err != nil {
						b.Fatal(err)
					}
				})
			})
		})
	}
}

// The arithmetic of BenchmarkEncode alone, with the data already in place on both sides.
func BenchmarkParities(b *testing.B) {
	eachProfile(b, func(b *testing.B, c *Code) {
		s := newStripe(c, benchStripe)
		rs, shards, k := yardstick(b, c, benchStripe)
		for i, shard := range shards[:k] {
			copy(shard, s.data[i*len(s.data)/k:])
		}
		race(b, benchStripe, func() { c.addParities(s.fragments) }, func() {
			if err := rs.Encode(shards); err != nil {
				b.Fatal(err)
			}
		})
	})
}

// Our side is all the arithmetic of all helpers, gateways and the new node. The goal is 1/2 of-RS.
func BenchmarkRebuildOne(b *testing.B) {
	eachProfile(b, func(b *testing.B, c *Code) {
		s, lost := newStripe(c, benchStripe), SetOf(3)
		plan, err := c.PlanRepair(lost, Situation{Unusable: lost})
		if err != nil {
			b.Fatal(err)
		}
		s.execute(plan, nil)
		rs, shards, k := yardstick(b, c, benchStripe)
		for i, shard := range shards[:k] {
			copy(shard, s.data[i*len(s.data)/k:])
		}
		race(b, c.Parts()*s.partSize, func() {
			for _, call := range s.calls {
				call()
			}
		}, func() {
			shards[3] = shards[3][:0]
			if err := rs.Reconstruct(shards); err != nil {
				b.Fatal(err)
			}
		})
	})
}

func BenchmarkPlan(b *testing.B) {
	repair := func(lost Set) func(*Code) (*Plan, error) {
		return func(c *Code) (*Plan, error) { return c.PlanRepair(lost, Situation{Unusable: lost}) }
	}
	read := func(share, site int, lost Set) func(*Code) (*Plan, error) {
		return func(c *Code) (*Plan, error) {
			return c.PlanRead(0, c.DataParts()/share, Situation{Site: site, Unusable: lost})
		}
	}
	for _, job := range []struct {
		name   string
		cached bool
		plan   func(*Code) (*Plan, error)
	}{
		{"cached", true, repair(SetOf(0))},
		{"repair1", false, repair(SetOf(0))},
		{"repair3", false, repair(SetOf(0, 3, 7))},
		{"range", false, read(16, 1, Set{})},
		{"degradedRange", false, read(16, 1, SetOf(0))},
		{"wholeStripe", false, read(1, 3, Set{})},
	} {
		b.Run(job.name, func(b *testing.B) {
			eachProfile(b, func(b *testing.B, c *Code) {
				b.ReportAllocs()
				for b.Loop() {
					if !job.cached {
						repairPlans.recent.Purge()
						readPlans.recent.Purge()
					}
					if _, err := job.plan(c); err != nil {
						b.Fatal(err)
					}
				}
			})
		})
	}
}

func BenchmarkMargin(b *testing.B) {
	c, lost := mustNew(b, Shape{"local", 4, 10, 0, 0, false}), SetOf(1, 5, 7, 20)
	for b.Loop() {
		c.Margin(lost)
	}
}

// addParities is Encode without its copy of the data.
func (c *Code) addParities(stripe []byte) {
	e := c.encoder()
	e.program.Run(c.rowsOf(stripe, e.parities), c.rowsOf(stripe, c.outer.data))
	if c.design.parities {
		for site, fragments := range split(stripe, len(stripe)/c.shape.Sites) {
			c.Complete(site, fragments)
		}
	}
}
