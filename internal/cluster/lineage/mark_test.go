package lineage

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

func TestAClusterKeepsItsMarkThroughItsEras(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	pilot, own, old := FirstEra(now), FirstEra(now.Add(time.Second)), Era(volume.EpochAt(now))
	m := own.Mark()
	for _, least := range []Era{own, own + 1, own + 1<<19, old + 5*volume.EpochsPerSecond} {
		if e := least.With(m); e < least || e >= least+volume.EpochsPerSecond || m.Foreign(e) || (e+1).Mark() != m {
			t.Errorf("after %d comes %d", least, e)
		}
	}
	if !m.Foreign(pilot) || m.Foreign(old) || m.Foreign(0) || old.Mark().Foreign(own) {
		t.Error("only another mark is foreign")
	}
	with := func(e Era) *Testimony { return &Testimony{Tokens: map[Group]Token{"g": {Era: e}}} }
	if got := (Testimonies{1: with(own), 2: with(own), 3: with(pilot), 4: with(0)}).Mark(); got != m {
		t.Errorf("most nodes have the mark %d, not %d", m, got)
	}
	if got := (Testimonies{1: with(own), 2: with(pilot)}).Mark(); got != 0 {
		t.Errorf("half the nodes have decided for %d", got)
	}
}
