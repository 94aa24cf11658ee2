package object

import (
	"bytes"
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/gateway/admission"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

func TestAnImageIsOneStripeWhileThereIsMemory(t *testing.T) {
	label := stripe.Label{Framing: stripe.Authenticated}
	data := bytes.Repeat([]byte("0123456789a"), (longestInLongRuns+11)/11)
	for _, c := range []struct{ size, stated, spare, runs int }{
		{60e6, 60e6, 1 << 30, 1},
		{60e6, 60e6, 1 << 20, 4},
		{60e6, 60e6, 50e6, 2}, // the rest fits after a short run
		{60e6, -1, 1 << 30, 4},
		{stripe.MaxRun, stripe.MaxRun, 1 << 30, 1},
		{stripe.MaxRun + 1, stripe.MaxRun + 1, 1 << 30, 2},
		{longestInLongRuns + 1, longestInLongRuns + 1, 1 << 30, 9},
	} {
		a := &Archive{uploads: admission.NewShare(ShortRun), largeUploads: buffer.NewBudget(c.spare)}
		in, done, runs := &source{body: bytes.NewReader(data[:c.size])}, 0, 0
		for last := false; !last; runs++ {
			short, long := runLengths(int64(c.stated), int64(done), longestRun(&topology.Cluster{Profile: "local", PerSite: 10}))
			r, err := a.readRun(t.Context(), in, label, short, long)
			if err != nil {
				t.Fatal(err)
			}
			for block := range slices.Chunk(r.data[label.Room():], label.Framing.Stride()) {
				block = block[:len(block)-label.Framing.Trailer()]
				if !bytes.HasPrefix(data[done:], block) {
					t.Fatalf("%+v: wrong bytes at %d", c, done)
				}
				done += len(block)
			}
			last = r.last
			r.free()
		}
		if _, returned := a.largeUploads.TryTake(c.spare); done != c.size || runs != c.runs || !returned {
			t.Errorf("%+v: got %d bytes in %d runs; the memory came back: %v", c, done, runs, returned)
		}
	}
}

func TestASitesFragmentsOfTheLongestRunFitOneMessage(t *testing.T) {
	for _, profile := range []string{"rs", "msr", "mbr", "hybrid", "local"} {
		for perSite := 1; perSite <= 64; perSite++ {
			for i := range 6 {
				sites, cluster := 3+i%2, &topology.Cluster{Profile: profile, PerSite: perSite, Extra: i / 2}
				c, err := code.New(cluster.Shape(sites))
				if err != nil {
					continue
				}
				const label = 16 << 10
				run := longestRun(cluster)
				if site := c.Width() * c.Parts() * c.PartSize(label+stripe.Authenticated.Size(run)); site > protocol.MaxPieceBytes || perSite >= 10 && run < 60e6 {
					t.Errorf("%s with %d in each of %d sites: a run of %d bytes puts %d in a site", profile, perSite, sites, run, site)
				}
			}
		}
	}
}
