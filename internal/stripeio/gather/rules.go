package gather

import (
	"errors"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Planner makes the plan for a situation.
type Planner func(code.Situation) (*code.Plan, error)

// AvoidSlow plans without the slow helpers where that is worth it. For a client it always is. For other work it is
// only if no more bytes cross between sites.
func (plan Planner) AvoidSlow(s code.Situation, slow code.Set, class pace.Class) (*code.Plan, error) {
	cheapest, err := plan(s)
	if err != nil || slow.Intersect(Helpers(cheapest.Sources...)).Empty() {
		return cheapest, err
	}
	s.Unusable = s.Unusable.Union(slow)
	quick, err := plan(s)
	if err != nil || quick.Joint && !cheapest.Joint {
		return cheapest, nil
	}
	if class == pace.Foreground || quick.Cost.CrossSite <= cheapest.Cost.CrossSite+1e-9 {
		return quick, nil
	}
	return cheapest, nil
}

// Sparing plans without some helpers, if no more bytes cross between sites.
func (plan Planner) Sparing(helpers code.Set) Planner {
	return func(s code.Situation) (*code.Plan, error) { return plan.AvoidSlow(s, helpers, pace.Repair) }
}

// Distrust is how a task is repeated after its output turned out wrong, or to confirm it.
type Distrust struct {
	Examine bool     // each helper first tests its fragment against its digest
	Without code.Set // helpers that are left out
	IfDown  code.Set // helpers that get no second chance once the task's DownByNow, which must be set, names them
}

// Apply gives the task to run.
func (d Distrust) Apply(t Task) Task {
	t.Batch.Check, t.Unusable = d.Examine, t.Unusable.Union(d.Without)
	t.Insist = t.Insist && d.Without.Empty() // its caller has other things to try
	if plan, down := t.Plan, t.DownByNow; !d.IfDown.Empty() {
		t.Plan = func(s code.Situation) (*code.Plan, error) {
			s.Unusable = s.Unusable.Union(d.IfDown.Intersect(down()))
			return plan(s)
		}
	}
	return t
}

// RetryWrong gets a right output although some helper gave a wrong piece. attempt runs the task again, checks the
// output, and gives the helpers that it asked, and an error that is wrong if the check failed.
//
// First every helper examines its fragment: one that is bad is discarded, and so repaired too. If all seem
// good, then each is left out in turn, and after that each of their sites. What had to be left out is returned.
func RetryWrong(v *volume.Volume, wrong error, attempt func(Distrust) (asked code.Set, err error)) (faulty code.Set, err error) {
	asked, err := attempt(Distrust{Examine: true})
	if !errors.Is(err, wrong) {
		return code.Set{}, err
	}
	var doubts []code.Set
	for helper := range asked.All() {
		doubts = append(doubts, code.SetOf(helper))
	}
	for _, site := range v.Sites {
		if all := v.Positions(site); !all.Intersect(asked).Empty() {
			doubts = append(doubts, all)
		}
	}
	for _, without := range doubts {
		if _, err := attempt(Distrust{Without: without}); err == nil {
			return without, nil
		}
	}
	return code.Set{}, err
}
