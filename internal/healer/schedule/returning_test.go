package schedule_test

import (
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/health"
)

func TestAVolumeThatCannotBeDecodedAwaitsItsReturningHolders(t *testing.T) {
	s := site("mbr", 1)
	v := &s.Volumes[0]
	v.DeadElsewhere = v.Everywhere().Minus(v.Positions(0))
	dead := v.DeadElsewhere
	for i := 1; i < v.Width(); i++ {
		holder(s, i).State, dead = health.Dead, dead.With(position(s, i))
	}
	job := settle(t, s).Queue[0]
	if !job.GainsByAwaiting(dead) {
		t.Error("it does not wait, though every holder is expected")
	}
	if !job.GainsByAwaiting(v.DeadElsewhere.Union(dead.Minus(code.Set{}.With(position(s, 1))))) {
		t.Error("it does not wait for the helpers of a holder that is lost")
	}
	if job.GainsByAwaiting(code.Set{}) || job.GainsByAwaiting(code.Set{}.With(position(s, 1))) {
		t.Error("it waits, though too few are expected")
	}
}
