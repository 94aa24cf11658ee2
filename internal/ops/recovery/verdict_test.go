package recovery

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
)

func position(revision int64) stripe.Position { return stripe.Position{Era: 1, Revision: revision} }

// seeing is a write that saw its key at a revision, with the version of that second or with none.
func seeing(w *write, revision int64, version int) *write {
	w.label.Saw = &stripe.Sight{At: position(revision)}
	if version > 0 {
		w.label.Saw.Modified = at(version).UnixMilli()
	}
	return w
}

func commitOf(w *write, revision int64, lacked bool) verdict {
	return verdict{catalog.Verdict{
		Bucket: "b", Key: "k", At: position(revision), Write: &w.extents[0], Upload: w.label.Upload, Modified: w.time().UnixMilli(),
	}, lacked}
}

func deleteAt(second int, revision int64, lacked bool) verdict {
	receipt := stripe.NewBlob(1, at(second))
	return verdict{catalog.Verdict{Kind: catalog.Deleted, Bucket: "b", Key: "k", At: position(revision), Receipt: append([]byte("m"), receipt[:]...)}, lacked}
}

func TestWhatTheVerdictsRestore(t *testing.T) {
	old, a, b, late := wrote(10, "", 0), seeing(wrote(20, "", 0), 5, 10), seeing(wrote(21, "", 0), 5, 10), seeing(wrote(90, "", 0), 7, 20)
	part := wrote(30, "u", 1)
	trace, again := seeing(traced(31, "u", part), 5, 10), seeing(traced(32, "u", part), 5, 10)
	refusal := verdict{Verdict: catalog.Verdict{Kind: catalog.Refused, Bucket: "b", Key: "k", Write: &b.extents[0]}}
	abort := verdict{catalog.Verdict{Kind: catalog.Aborted, Bucket: "b", Key: "k", Upload: "u", At: position(9)}, true}
	aside := func(w *write) verdict {
		return verdict{Verdict: catalog.Verdict{Kind: catalog.SetAside, Bucket: AsideBucket, Key: "x", Write: &w.extents[0], Upload: w.label.Upload}}
	}
	absentAt := func(second int) verdict {
		return verdict{catalog.Verdict{Kind: catalog.Deleted, Bucket: "b", Key: "k", At: position(7), Modified: at(second).UnixMilli()}, true}
	}
	absentIn := func(second int, revision int64) verdict {
		v := absentAt(second)
		v.At = position(revision)
		return v
	}
	erased, behind, sound := group{empty: true}, group{behind: true}, group{behind: true, sound: true, named: true}
	for title, c := range map[string]struct {
		group       group
		saved       bool // the old write has the record
		locked      bool
		writes      []*write
		verdicts    []verdict
		keep, aside string
	}{
		"the last commit, though it began first": {erased, true, false, []*write{a, b}, []verdict{commitOf(b, 6, true), commitOf(a, 7, true)}, "[20]", "[10] [21]"},
		"a delete":                               {erased, true, false, []*write{a}, []verdict{commitOf(a, 6, true), deleteAt(22, 7, true)}, "", "[10] [20]"},
		"a delete that the backup has seen":      {erased, true, false, nil, []verdict{deleteAt(5, 2, false)}, "[10]", ""},
		"the key was seen absent later":          {behind, true, false, nil, []verdict{absentAt(22)}, "", "[10]"},
		"it was seen absent earlier":             {behind, true, false, nil, []verdict{absentAt(5)}, "[10]", ""},
		"and deleted, by a slow clock":           {behind, true, false, nil, []verdict{deleteAt(4, 6, true), absentAt(5)}, "", "[10]"},
		"deleted, written, and seen absent":      {erased, false, false, []*write{old}, []verdict{deleteAt(5, 6, true), absentIn(22, 9)}, "", "[10]"},
		"absent, written, and absent":            {behind, true, false, nil, []verdict{absentIn(5, 7), absentIn(22, 9)}, "", "[10]"},
		"the same, read in the other order":      {behind, true, false, nil, []verdict{absentIn(22, 9), absentIn(5, 7)}, "", "[10]"},
		"of 0.1.0, and seen absent":              {erased, false, false, []*write{old}, []verdict{absentIn(22, 9)}, "", "[10]"},
		"a later write, seen absent":             {erased, false, false, []*write{late}, []verdict{deleteAt(22, 7, true), absentIn(100, 9)}, "", "[90]"},
		"seen absent after a rollback":           {erased, false, false, []*write{a}, []verdict{commitOf(a, 9, true), absentAt(40)}, "", "[20]"},
		"seen absent as a put was under way":     {erased, false, false, []*write{a}, []verdict{commitOf(a, 9, true), absentAt(30)}, "[20]", ""},
		"a sound group has written it since":     {sound, true, false, nil, []verdict{absentAt(5)}, "[10]", ""},
		"a refusal":                              {erased, true, false, []*write{b}, []verdict{refusal}, "[10]", ""},
		"a loser that heard nothing":             {erased, true, false, []*write{a, b}, []verdict{commitOf(a, 6, true)}, "[20]", "[10] [21]"},
		"one that may have been read":            {erased, true, false, []*write{a, late}, []verdict{commitOf(a, 6, true)}, "[90]", "[10] [20]"},
		"an attempt before a delete":             {erased, false, false, []*write{a}, []verdict{deleteAt(22, 7, true)}, "", "[20]"},
		"its verdict was freed":                  {erased, false, false, []*write{late}, nil, "[90]", ""},
		"it was set aside":                       {erased, false, false, []*write{late}, []verdict{aside(late)}, "", "[90]"},
		"it was committed, and set aside":        {erased, false, false, []*write{a}, []verdict{commitOf(a, 6, true), aside(a)}, "", "[20]"},
		"a later commit was set aside":           {erased, false, false, []*write{a, b}, []verdict{commitOf(a, 6, true), commitOf(b, 7, true), aside(b)}, "[20]", "[21]"},
		"a lower revision, much later":           {erased, false, false, []*write{late}, []verdict{deleteAt(22, 70, true), commitOf(late, 8, true)}, "[90]", ""},
		"its rival was set aside":                {erased, true, false, []*write{a, b}, []verdict{aside(b)}, "[20]", "[10] [21]"},
		"a completion was set aside":             {erased, false, false, []*write{part, trace}, []verdict{aside(trace)}, "", "[30 31]"},
		"of 0.1.0, and set aside":                {erased, false, false, []*write{old}, []verdict{aside(old)}, "", "[10]"},
		"of 0.1.0, before a delete":              {erased, false, false, []*write{old}, []verdict{deleteAt(22, 7, true)}, "", "[10]"},
		"of 0.1.0, after one":                    {erased, false, false, []*write{old}, []verdict{deleteAt(5, 7, true)}, "[10]", ""},
		"a forged delete of a locked record":     {erased, true, true, nil, []verdict{deleteAt(22, 7, true)}, "[10]", ""},
		"a write after the group went back":      {behind, true, false, []*write{a}, []verdict{commitOf(a, 9, true), deleteAt(60, 6, false)}, "[10]", "[20]"},
		"an old receipt was pruned":              {behind, true, false, []*write{late}, []verdict{deleteAt(2, 3, true), commitOf(old, 6, false), commitOf(late, 9, true)}, "[90]", "[10]"},
		"a write before it did":                  {behind, true, false, []*write{a}, []verdict{commitOf(a, 9, true), commitOf(old, 6, false)}, "[20]", "[10]"},
		"revisions that were used twice":         {erased, false, false, []*write{a, b, late}, []verdict{commitOf(b, 6, true), commitOf(a, 7, true), commitOf(late, 6, true)}, "[90]", "[20] [21]"},
		"a sound group, with proof":              {sound, true, false, []*write{a}, []verdict{commitOf(a, 6, true)}, "[20]", "[10]"},
		"a sound group, without":                 {sound, true, false, []*write{a}, nil, "[10]", "[20]"},
		"the completion that was committed":      {erased, false, false, []*write{part, trace, again}, []verdict{commitOf(trace, 6, true)}, "[30 31]", ""},
		"a completion that was overtaken":        {erased, true, false, []*write{a, part, trace}, []verdict{commitOf(a, 6, true)}, "[20] open[30]", "[10]"},
		"an abort":                               {erased, true, false, []*write{part}, []verdict{abort}, "[10]", ""},
		"an abort that beat a completion":        {erased, true, false, []*write{part, trace}, []verdict{abort}, "[10]", "[30 31]"},
	} {
		p := &pass{restore: new(restore), group: c.group, verdicts: weigh(c.verdicts, c.group.behind, c.writes...), savedLocked: map[string]bool{"b": c.locked}}
		p.groups, p.header.Positions = make([]group, 2), []stripe.Position{position(4)}
		var writes []*write
		for _, w := range c.writes {
			writes = append(writes, new(*w))
		}
		p.obey(writes)
		n := about(must(digest(slices.Collect(maps.Values(distinct(writes))), nil, nil)), name0)
		var saved *catalog.Entry
		if c.saved {
			saved = new(objectOf(old, catalog.Headers{}))
		}
		keep, aside := n.resolve(p.judge(name0, n, saved, c.saved), c.locked)
		slices.SortFunc(aside, func(a, b catalog.Entry) int { return a.Object.Modified.Compare(b.Object.Modified) })
		if seconds(keep) != c.keep || seconds(aside) != c.aside {
			t.Errorf("%s: kept %q and set aside %q, want %q and %q", title, seconds(keep), seconds(aside), c.keep, c.aside)
		}
	}
}

// A merge can set aside the old copy of a recoded object, which may then be recoded itself.
func TestACopyStaysCurrentThoughItsOriginalWasSetAside(t *testing.T) {
	original, current, recoded := wrote(10, "", 0), wrote(20, "", 0), wrote(30, "", 0)
	current.label.Origin, recoded.label.Origin = &original.extents[0], &original.extents[0]
	recoded.label.Bucket, recoded.label.Key = AsideBucket, "x"
	mark := verdict{Verdict: catalog.Verdict{Kind: catalog.SetAside, Bucket: AsideBucket, Key: "x", Write: &original.extents[0]}}
	for _, writes := range [][]*write{{original, current}, {current, recoded}, {original, current, recoded}} {
		p := &pass{restore: new(restore), group: group{empty: true}, verdicts: weigh([]verdict{deleteAt(5, 2, true), commitOf(original, 6, true), mark}, false, writes...)}
		p.groups = make([]group, 2)
		p.obey(writes)
		all := must(digest(slices.Collect(maps.Values(distinct(writes))), nil, nil))
		n := about(all, name0)
		if keep, _ := n.resolve(p.judge(name0, n, nil, false), false); seconds(keep) != "[20]" {
			t.Errorf("of %d copies, %q is kept", len(writes), seconds(keep))
		}
		if slices.Contains(writes, recoded) && len(about(all, recoded.name()).versions) != 1 {
			t.Error("what was set aside is gone")
		}
	}
}

// A key is written before a fork, in the history that is lost, and in the one that follows, all within seconds.
func TestTwoHistoriesWithTheSameRevisionsAreToldApart(t *testing.T) {
	follow := func(v verdict, before ...verdict) verdict {
		v.Follows = new(catalog.Link)
		for _, b := range before {
			*v.Follows = b.Link()
		}
		return v
	}
	for name, c := range map[string]struct {
		live                bool
		common, lost, later int // seconds, by clocks that differ
		forks               bool
	}{
		"the group went on":                {true, 10, 12, 14, true},
		"by a clock that is behind":        {true, 10, 12, 8, true},
		"it did not, and a clock is ahead": {true, 14, 12, 0, false},
		"both histories are lost":          {false, 10, 12, 14, true},
		"a clock was far out":              {false, 90, 12, 0, false},
		"there is one, and it is lost":     {false, 14, 12, 0, false},
	} {
		common := follow(commitOf(wrote(c.common, "", 0), 5, !c.live))
		other := follow(deleteAt(c.lost, 20, true), common) // tokens have taken the revisions between
		other.Key = "other"
		want := follow(commitOf(wrote(c.lost, "", 0), 30, true), other)
		all := []verdict{common, other, want}
		if c.forks {
			want = follow(deleteAt(c.later, 7, !c.live), common)
			all = append(all, want)
		}
		for range 2 {
			if got := weigh(all, c.live).last[name0]; got.At != want.At {
				t.Errorf("%s: the last change is that of revision %d, want %d", name, got.At.Revision, want.At.Revision)
			}
			slices.Reverse(all)
		}
	}
}

func TestAVerdictIsPassedOnlyByHalfOfTheSites(t *testing.T) {
	c, said := fourSites(), make(lineage.Testimonies)
	c.Timing.AbandonAfter = time.Hour
	r := &restore{Cluster: Cluster{File: c}, said: said, now: func() time.Time { return at(1000) }}
	for site, freedTo := range [][]int{{100, 95, 1}, {100, 1}, {100, 100}, {2000, 2000, 1}} { // by node
		for i, second := range freedTo {
			said[c.Sites[site].Nodes[i].ID] = &lineage.Testimony{Freed: stripe.Freed{1: at(second).UnixMilli()}}
		}
	}
	for _, c := range []struct {
		second int
		sites  []topology.SiteID
		passed bool
	}{
		{104, []topology.SiteID{0, 1, 2, 3}, true}, {105, []topology.SiteID{0, 1, 2, 3}, false}, {105, []topology.SiteID{0, 2}, true},
		{104, []topology.SiteID{0, 1, 3}, false}, {104, []topology.SiteID{1, 3}, false}, {104, nil, false},
	} {
		if r.horizonsOf(1).passed(deleteAt(c.second, 1, true).Time(), c.sites) != c.passed {
			t.Errorf("%+v", c)
		}
	}
}

func TestWhichBucketTheVerdictsMake(t *testing.T) {
	made := func(life int64, guessed bool) verdict {
		return verdict{catalog.Verdict{Kind: catalog.BucketMade, Bucket: "b", Life: life, Guessed: guessed}, true}
	}
	deleted := verdict{Verdict: catalog.Verdict{Kind: catalog.BucketDeleted, Bucket: "b", Modified: 1}}
	for name, c := range map[string]struct {
		all  []verdict
		want catalog.Life
	}{
		"stored twice":     {[]verdict{made(1, false), made(1, false)}, catalog.Life{Created: 1}},
		"deleted":          {[]verdict{made(1, false), deleted}, catalog.Life{}},
		"made again":       {[]verdict{made(2, false), made(1, false), deleted}, catalog.Life{Created: 2}},
		"in two histories": {[]verdict{made(2, false), made(1, false), made(2, false)}, catalog.Life{Created: 2, Guessed: true}},
		"by a restore":     {[]verdict{made(2, true)}, catalog.Life{Created: 2, Guessed: true}},
	} {
		if got := bucketsMade(c.all)["b"]; got != c.want {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestAKeyThatWasSeenAbsentIsDeletedOnlyIfNothingElseIsLater(t *testing.T) {
	on := func(kind catalog.VerdictKind, revision int64, second int, lacked bool) verdict {
		return verdict{catalog.Verdict{
			Kind: kind, Bucket: "b", Key: "k", At: position(revision), Modified: at(second).UnixMilli(), Write: new(stripe.Extent),
		}, lacked}
	}
	lost := on(catalog.Committed, 30, 110, true)
	lost.Key = "another"
	for what, c := range map[string]struct {
		put          verdict
		lacked, wins bool
	}{
		"an earlier put":                       {on(catalog.Committed, 10, 99, false), true, true},
		"an earlier put that was lost":         {on(catalog.Committed, 10, 99, true), true, true},
		"the same, if the group may know":      {on(catalog.Committed, 10, 99, true), false, false},
		"a later put, before the fork":         {on(catalog.Committed, 25, 101, false), true, false},
		"a later put, by a clock that is slow": {on(catalog.Committed, 25, 99, false), true, false},
		"a put in a second history":            {on(catalog.Committed, 15, 101, false), true, false},
	} {
		vs := weigh([]verdict{on(catalog.Deleted, 20, 100, c.lacked), c.put, lost}, true)
		if wins := vs.last[name{Bucket: "b", Key: "k"}].Kind == catalog.Deleted; wins != c.wins {
			t.Errorf("against %s, the delete wins is %t", what, wins)
		}
	}
}

// The upload may since have been aborted with no verdict, as through a gateway of 0.1.0, and the group knows that.
func TestAGroupDoesNotLackAnUploadThatWasSeenBeforeItsCopy(t *testing.T) {
	g := group{behind: true, savedAt: at(100)}
	for second, lost := range map[int]bool{99: false, 101: true} {
		if g.seenInLostTime(verdict{Verdict: catalog.Verdict{Kind: catalog.UploadBegun, Modified: at(second).UnixMilli()}}) != lost {
			t.Errorf("it was seen at %d s", second)
		}
	}
}
