package recovery

import (
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
)

// A group makes changes at revisions 2, 4, 6 and 8, and is backed up at revision 10 and second 100. It then goes back to
// revision 3, and makes others.
func TestWhichVerdictsABackupLacks(t *testing.T) {
	chain := func(from catalog.Link, second int, revisions ...int64) (all []verdict) {
		for _, revision := range revisions {
			v := deleteAt(second, revision, false)
			v.Follows, from = new(from), v.Link()
			all = append(all, v)
		}
		return all
	}
	for name, c := range map[string]struct {
		savedAt, laterAt int   // the dates in the two histories
		missing          int64 // the revision in the first whose verdict was never stored
		unnamed          bool  // the backup does not name its last verdict
	}{
		"clocks that are right":    {savedAt: 99, laterAt: 101},
		"a clock that is behind":   {savedAt: 99, laterAt: 95},
		"a clock that is ahead":    {savedAt: 105, laterAt: 101},
		"a verdict is missing":     {savedAt: 99, laterAt: 101, missing: 6},
		"the last one is missing":  {savedAt: 99, laterAt: 101, missing: 8},
		"one before the fork is":   {savedAt: 99, laterAt: 95, missing: 2},
		"a backup that names none": {savedAt: 99, laterAt: 101, unnamed: true},
	} {
		saved := chain(catalog.Link{}, c.savedAt, 2, 4, 6, 8)
		later := chain(saved[0].Link(), c.laterAt, 4, 5, 8, 9, 11)
		p := &pass{restore: new(restore), group: group{savedAt: at(100)}}
		p.header.Positions = []stripe.Position{position(10)}
		if !c.unnamed {
			p.header.Last = []catalog.Link{saved[3].Link()}
		}
		saved = slices.DeleteFunc(saved, func(v verdict) bool { return v.At.Revision == c.missing })
		all := slices.Concat(saved, later)
		covered := p.coverage(all)
		for i, v := range all {
			if isLater := i >= len(saved); covered.lacks(v) != isLater {
				t.Errorf("%s: the change at revision %d, of the later history: %t, is lacked: %t", name, v.At.Revision, isLater, !isLater)
			}
		}
	}
}
