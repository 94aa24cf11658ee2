package simulate

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/disktime"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
)

// offloading is the reads of lost fragments that other sites decode, from one look at the load to the next.
type offloading struct {
	since   time.Duration
	rebuilt float64 // by then
	rate    float64 // of the bytes that they add between sites
}

const (
	totalsEvery  = 2 // seconds, at which a healer records what it has rebuilt
	sampledReads = 20_000
)

// offload gives the share of the calls for a site's lost fragments that go to other sites. It takes the calls of a second, and
// puts a sample of them before one gateway's real allowance, which earns at the rate of repair since the last look.
func (w *world) offload(s *site, lost disktime.Work) (share float64) {
	was, elapsed := w.offloading, (w.now - w.offloading.since).Seconds()
	w.offloading = offloading{since: w.now, rebuilt: w.totals.rebuilt}
	w.totals.offloaded += was.rate * elapsed
	if elapsed == 0 || lost.Calls == 0 || !s.leader.core.View().Strained {
		return 0
	}
	gateways, others := 0, int64(w.latest.volumes[0].Shape.Sites-1)
	for _, other := range w.sites {
		gateways += len(other.Gateways)
	}
	var allowance gather.Allowance
	var added int64
	random, rate := rand.New(rand.NewPCG(1, 1)), (w.totals.rebuilt-was.rebuilt)/elapsed
	for read := range sampledReads {
		at := float64(read) * float64(gateways) / lost.Calls
		allowance.Note(s.ID, true, int64(rate*totalsEvery*math.Floor(at/totalsEvery)), gateways)
		length := disktime.ShortestRange * math.Pow(disktime.LongestRange/disktime.ShortestRange, random.Float64())
		size := int64(length / disktime.Tidewater.RangeBytes * lost.Bytes / lost.Calls)
		asked, usual := (others-1)*size, size
		if random.IntN(len(w.sites)) == 0 { // the reader is in that site
			asked, usual = others*size, 0
		}
		if succeeded, ok := allowance.Grant(s.ID, asked, usual); ok {
			succeeded()
			share, added = share+1.0/sampledReads, added+asked-usual
		}
	}
	w.offloading.rate = float64(added) / sampledReads * lost.Calls
	return share
}
