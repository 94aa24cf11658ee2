package catalog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

const aDay = 24 * time.Hour

func (w *world) setRules(rules ...Rule) *Lifecycle {
	w.t.Helper()
	for i := range rules {
		rules[i].ID, rules[i].Enabled = fmt.Sprint("rule ", i), true
	}
	w.must(w.SetLifecycle(ctx, bucket, LifecycleConfiguration{Rules: rules}))
	l, err := w.Lifecycle(ctx, bucket)
	w.must(err)
	return l
}

// due makes a whole sweep.
func (w *world) due(l *Lifecycle, ahead time.Duration) (all []Expiry) {
	w.t.Helper()
	for at := (Sweep{}); !at.Done; {
		var err error
		at, err = w.Due(ctx, l, 0, ahead, at, func(e Expiry) error { all = append(all, e); return nil })
		w.must(err)
	}
	return all
}

// expire says how many of them went.
func (w *world) expire(c *Catalog, l *Lifecycle, due []Expiry) (n int) {
	w.t.Helper()
	for _, e := range due {
		removed, err := c.Expire(ctx, l, e)
		if w.must(err); removed {
			n++
		}
	}
	return n
}

// spelt gives the bucket's versions, each by its key, and a delete marker by a dash.
func (w *world) spelt() string {
	w.t.Helper()
	page, err := w.ListVersions(ctx, bucket, Query{Limit: maxPage})
	w.must(err)
	var all []string
	for _, o := range page.Entries {
		all = append(all, map[bool]string{false: o.Key, true: "-"}[o.DeleteMarker])
	}
	return strings.Join(all, " ")
}

func TestAnObjectExpiresAtTheMidnightAfterItsDays(t *testing.T) {
	rules := Rules{{ID: "late", Enabled: true, Days: 9}, {ID: "early", Enabled: true, Days: 3}, {ID: "off", Days: 1}}
	for written, want := range map[string]string{
		"2027-01-15T10:30:00Z": "2027-01-19", "2027-01-15T00:00:00Z": "2027-01-18", "2027-01-15T00:00:00.001Z": "2027-01-19",
	} {
		date, _ := time.Parse(time.RFC3339, written)
		if e := rules.ofCurrent(&Object{Modified: date}, 0); e.Rule != "early" || e.Date.UTC().Format(time.RFC3339) != want+"T00:00:00Z" {
			t.Errorf("what is written at %s expires by %+v, want %s", written, e, want)
		}
	}
	if e := (Rules{{Enabled: true, Days: 1<<31 - 1}}).ofCurrent(&Object{Modified: time.Now()}, 0); e.passed(time.Now().AddDate(1000, 0, 0)) {
		t.Errorf("the most days end at %v", e.Date)
	}
}

func TestRulesRemoveOnlyWhatAllTheirConditionsSelect(t *testing.T) {
	t.Parallel()
	w := start(t, 3)
	tags := Tags{{Key: "a", Value: "1"}, {Key: "b", Value: "2"}}
	for name, c := range map[string]struct {
		stripes int
		tags    Tags
	}{
		"in/due": {2, tags}, "in/small": {1, tags}, "in/large": {3, tags}, "in/one-tag": {2, tags[:1]}, "inner": {2, tags},
		"in/other-value": {2, Tags{tags[0], {Key: "b", Value: "3"}}}, "tmp/x": {1, nil}, "tmp/y/z": {1, nil},
	} {
		o := w.object(name, "", c.stripes)
		o.Tags = c.tags
		w.must(w.Commit(ctx, bucket, o, Condition{}))
	}
	stale, other := w.upload("tmp/upload"), w.upload("in/upload")
	l := w.setRules(Rule{Prefix: "in/", Tags: tags, LeastSize: 101, BelowSize: 300, Days: 1}, Rule{Prefix: "tmp/y", Days: 1},
		Rule{Prefix: "tmp/", Days: 1, UploadDays: 1})
	if early := w.due(l, aDay-time.Minute); len(early) > 0 {
		t.Errorf("%+v is due before a day has passed", early)
	}
	if n, left := w.expire(w.Catalog, l, w.due(l, 2*aDay)), w.spelt(); n != 4 || left != "in/large in/one-tag in/other-value in/small inner" {
		t.Errorf("%d were removed, and %s are left", n, left)
	}
	w.want(w.Abort(ctx, stale), ErrNoSuchUpload)
	w.must(w.Abort(ctx, other))
}

func TestAKeyWithVersionsIsHiddenThenErasedAndItsMarkerGoesLast(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	first := w.put("k", "before versioning")
	w.must(w.SetVersioning(ctx, bucket, Enabled))
	second := w.put("k", "")
	l := w.setRules(Rule{Days: 1, OldDays: 1})
	for _, want := range []string{"- k", "-", ""} {
		if w.expire(w.Catalog, l, w.due(l, 2*aDay)); w.spelt() != want {
			t.Fatalf("a pass leaves %q, want %q", w.spelt(), want)
		}
	}
	if released := w.released(); !slices.Equal(released, ids(first.Extents, second.Extents)) {
		t.Errorf("%v are released", released)
	}
}

func TestOldVersionsAgeFromTheirSuccessorsDate(t *testing.T) {
	t.Parallel()
	w := startVersioned(t, 1)
	old := w.object(key, "old", 1)
	old.Modified = time.Now().Add(-100 * aDay)
	w.must(w.Commit(ctx, bucket, old, Condition{}))
	w.put(key, "new")
	l := w.setRules(Rule{OldDays: 5})
	if early, late := w.due(l, 4*aDay), w.due(l, 6*aDay); len(early) != 0 || len(late) != 1 || late[0].Object.VersionID != old.VersionID {
		t.Errorf("%+v are due after four days, and %+v after six", early, late)
	}
}

func TestTheMostOldVersionsCanBeKeptWhileWritesGoOn(t *testing.T) {
	t.Parallel()
	w := startVersioned(t, 1)
	for range 1 + MostKeptOld + 3 {
		w.put(key, "")
	}
	l := w.setRules(Rule{OldDays: 1, KeepOld: MostKeptOld})
	due := w.due(l, 2*aDay)
	w.put(key, "")
	if n := w.expire(w.Catalog, l, due); n != 3 || len(strings.Fields(w.spelt())) != 2+MostKeptOld {
		t.Errorf("%d were removed, and %s are left", n, w.spelt())
	}
}

func TestDeleteMarkersAreNotAmongTheOldVersionsThatARuleKeeps(t *testing.T) {
	t.Parallel()
	for history, want := range map[string]string{"k--": "- - k", "kk--": "- - k", "k-k-k": "k - k", "k--k": "k - - k"} {
		w := startVersioned(t, 1)
		for _, step := range history {
			if step == '-' {
				w.must(w.Delete(ctx, bucket, "k", Condition{}))
			} else {
				w.put("k", "")
			}
		}
		l := w.setRules(Rule{OldDays: 1, KeepOld: 1})
		if w.expire(w.Catalog, l, w.due(l, 2*aDay)); w.spelt() != want {
			t.Errorf("of %s, %q are left, want %q", history, w.spelt(), want)
		}
	}
}

func TestAFullCatalogTakesRulesThatNeedLittleNewRoom(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	ofSize := func(n int) LifecycleConfiguration {
		return LifecycleConfiguration{Rules: Rules{{Enabled: true, Days: 1}}, Document: make([]byte, n)}
	}
	w.must(w.crowded().SetLifecycle(ctx, bucket, ofSize(1000)))
	w.want(w.crowded().SetLifecycle(ctx, bucket, ofSize(10_000)), ErrFull)
	w.must(w.SetLifecycle(ctx, bucket, ofSize(20_000)))
	w.must(w.crowded().SetLifecycle(ctx, bucket, ofSize(10_000)))
}

// Each change comes before the expiry reads, and then between its read and its transaction.
func TestNothingExpiresThatHasChangedSinceItWasSeen(t *testing.T) {
	t.Parallel()
	tags := Tags{{Key: "temporary"}}
	untag := func(w *world, v []*Object) { w.must(failure(w.SetTags(ctx, named(v[0]), nil))) }
	eraseNewest := func(w *world, v []*Object) { w.removeVersion(w.Catalog, v[len(v)-1].VersionID) }
	withdraw := func(w *world, _ []*Object) { w.must(w.SetLifecycle(ctx, bucket, LifecycleConfiguration{})) }
	for name, c := range map[string]struct {
		versioning Versioning
		versions   int
		rule       Rule
		change     func(*world, []*Object)
	}{
		"an overwrite":                {Unversioned, 1, Rule{Days: 1}, func(w *world, _ []*Object) { w.put(key, "") }},
		"a new version":               {Enabled, 1, Rule{Days: 1}, func(w *world, _ []*Object) { w.put(key, "") }},
		"a new null version":          {Suspended, 1, Rule{Days: 1}, func(w *world, _ []*Object) { w.put(key, "") }},
		"an object's tags":            {Unversioned, 1, Rule{Days: 1, Tags: tags}, untag},
		"a current version's tags":    {Enabled, 1, Rule{Days: 1, Tags: tags}, untag},
		"an old version's tags":       {Enabled, 2, Rule{OldDays: 1, Tags: tags}, untag},
		"it is current again":         {Enabled, 2, Rule{OldDays: 1}, eraseNewest},
		"it is now one of those kept": {Enabled, 3, Rule{OldDays: 1, KeepOld: 1}, eraseNewest},
		"the rules are withdrawn":     {Unversioned, 1, Rule{Days: 1}, withdraw},
		"an upload's rule is":         {Unversioned, 0, Rule{UploadDays: 1}, withdraw},
		"the rules are replaced":      {Enabled, 2, Rule{OldDays: 1}, func(w *world, _ []*Object) { w.setRules(Rule{OldDays: 9}) }},
		"an old version gets its hold": {Enabled, 2, Rule{OldDays: 1}, func(w *world, v []*Object) {
			w.must(w.SetLocking(ctx, bucket, Term{}))
			w.must(failure(w.SetLegalHold(ctx, named(v[0]), HoldOn)))
		}},
	} {
		for _, when := range []string{"first", "at the last moment"} {
			t.Run(name+" "+when, func(t *testing.T) {
				w := start(t, 2)
				if c.versioning != Unversioned {
					w.must(w.SetVersioning(ctx, bucket, c.versioning))
				}
				var versions []*Object
				for range c.versions {
					o := w.object(key, "", 1)
					o.Tags, versions = tags, append(versions, o)
					w.must(w.Commit(ctx, bucket, o, Condition{}))
				}
				w.upload(key)
				l := w.setRules(c.rule)
				due, by := w.due(l, 2*aDay), w.overtaken(func() { c.change(w, versions) })
				if when == "first" {
					c.change(w, versions)
					by = w.Catalog
				}
				if n := w.expire(by, l, due); len(due) != 1 || n != 0 {
					t.Errorf("%d of %d were removed", n, len(due))
				}
			})
		}
	}
}

func TestALockedVersionIsHiddenButNotDueUntilItsLockEnds(t *testing.T) {
	t.Parallel()
	w := startLocked(t, Term{Mode: Governance, Days: 10})
	w.put("k", "")
	l := w.setRules(Rule{Days: 1, OldDays: 1})
	w.expire(w.Catalog, l, w.due(l, 2*aDay))
	locked, after := w.due(l, 9*aDay), w.due(l, 11*aDay)
	if early := w.expire(w.Catalog, l, after); len(locked) != 0 || early != 0 || w.spelt() != "- k" {
		t.Errorf("%d are due and %d removed under the lock, which leaves %s", len(locked), early, w.spelt())
	}
	if w.expire(w.later(11*aDay), l, after); w.spelt() != "-" {
		t.Errorf("%s are left after it", w.spelt())
	}
}

func TestRulesThatCannotHoldAreRefusedOrHalted(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	w.put(key, "")
	l := w.setRules(Rule{Days: 1})
	trial, _ := l.Trying("rule 0")
	if due := w.due(trial, 2*aDay); len(due) != 1 || w.expire(w.Catalog, trial, due) != 0 {
		t.Error("a trial finds nothing, or removes it")
	}
	w.must(w.SetWriteOnce(ctx, bucket))
	w.want(w.SetLifecycle(ctx, bucket, l.LifecycleConfiguration), ErrWriteOnce)
	l, err := w.Lifecycle(ctx, bucket)
	w.must(err)
	w.want(l.Halted(), ErrLifecycleHalted)
	w.must(w.setRules(Rule{UploadDays: 1}).Halted())
}

func TestABucketsRulesGoWithIt(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	w.setRules(Rule{Days: 1})
	w.must(w.DeleteBucket(ctx, bucket))
	w.must(w.CreateBucket(ctx, bucket, false))
	if l, err := w.Lifecycle(ctx, bucket); err != nil || len(l.Rules) != 0 || w.count(lifecycleSpace) != 0 {
		t.Errorf("the next bucket of its name has %+v, %v", l, err)
	}
}

func TestASweepMeetsEachKeyOnceAndReadsOnlyItsPrefixes(t *testing.T) {
	t.Parallel()
	w := start(t, 2)
	var objects []*Object
	for i := range sweepStep + 5000 {
		objects = append(objects, &Object{Key: fmt.Sprintf("%c/%05d", 'a'+i%10, i), Modified: time.Now()})
	}
	w.must(w.Stock(ctx, bucket, objects))
	all := w.due(w.setRules(Rule{Days: 1}), 2*aDay)
	if len(all) != len(objects) || len(slices.CompactFunc(all, func(a, b Expiry) bool { return a.Key() == b.Key() })) != len(objects) {
		t.Errorf("%d of %d are due", len(all), len(objects))
	}
	var calls atomic.Int64
	l := w.setRules(Rule{Prefix: "c/", Days: 1})
	w.Catalog = w.gateway(func(c *call) (*pb.TxnResponse, error) { calls.Add(1); return c.send() })
	if found := len(w.due(l, 2*aDay)); found != len(objects)/10 || calls.Load() > 6 {
		t.Errorf("%d are found in %d calls", found, calls.Load())
	}
}

// A pass makes its removals all at once, so any of them may be the last that it makes.
func TestRulesThatAreStoppedAnywhereBringNothingBack(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		w, order := startVersioned(t, 1), rand.New(rand.NewPCG(seed, 0))
		var kept *Object
		for _, history := range [][2]string{{"deleted", "ab-"}, {"again", "a-b--"}, {"kept", "a-bc"}} {
			for _, step := range history[1] {
				if step == '-' {
					w.must(w.Delete(ctx, bucket, history[0], Condition{}))
				} else {
					kept = w.put(history[0], string(step))
				}
			}
		}
		l, stops := w.setRules(Rule{OldDays: 1, LoneMarkers: true}), 0
		for due := w.due(l, 2*aDay); len(due) > 0 && stops < 20; due = w.due(l, 2*aDay) {
			w.expire(w.Catalog, l, []Expiry{due[order.IntN(len(due))]})
			stops++
			page, err := w.List(ctx, bucket, Query{Limit: maxPage})
			if w.must(err); len(page.Entries) != 1 || !page.Entries[0].sameAs(kept) {
				t.Fatalf("after %d removals, %d objects are current, or the wrong one", stops, len(page.Entries))
			}
		}
		if stops != 11 || w.spelt() != "kept" {
			t.Errorf("%d removals leave %s", stops, w.spelt())
		}
	}
}
