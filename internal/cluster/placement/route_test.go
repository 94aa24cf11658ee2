package placement

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

func TestAPackOutwaitsOrdinaryFaults(t *testing.T) {
	r, now := &Route{Cargo: NewPack}, time.Unix(1e9, 0)
	refuse := func(times int, sealed bool) {
		for range times {
			if r.obstructed(now, true, true) {
				t.Fatalf("it takes a detour after %d refusals, with %d seals", len(r.Refused), r.seals)
			}
			now = now.Add(time.Minute) // the attempt, on a narrow link
			r.Failed(now, new(topology.Cluster), Failure{Volume: new(volume.Volume), Sealed: sealed})
		}
	}
	refuse(stripe.MaxAttempts/2, false)
	refuse(stripe.MaxAttempts/2, true)
	if !r.obstructed(now, false, false) {
		t.Error("it takes no detour, though one volume after another is sealed")
	}
}
