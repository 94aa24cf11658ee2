package object

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

func TestAPackOutwaitsOrdinaryFaults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		archive := &Archive{Config: Config{Cluster: func() *topology.Cluster { return new(topology.Cluster) }}}
		r := &route{Archive: archive, newPack: true}
		refuse := func(times int, err error) {
			for range times {
				if r.obstructed(true, true) {
					t.Fatalf("it takes a detour after %d refusals, with %d seals", len(r.refused), r.seals)
				}
				time.Sleep(time.Minute) // the attempt, on a narrow link
				r.note(new(volume.Volume), err)
			}
		}
		refuse(maxAttempts/2, errors.New("a node did not answer"))
		refuse(maxAttempts/2, errSealed)
		if !r.obstructed(false, false) {
			t.Error("it takes no detour, though one volume after another is sealed")
		}
	})
}
