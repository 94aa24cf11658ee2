package catalog

import (
	"slices"
	"testing"
	"time"
)

func TestAKeyWhoseDateGoesBackHasChangedSinceTheLaterOne(t *testing.T) {
	t.Parallel()
	for _, versioning := range []Versioning{Unversioned, Enabled, Suspended} {
		for _, between := range []string{"nothing", "a delete", "a put"} {
			w := start(t, 1)
			if versioning != Unversioned {
				w.must(w.SetVersioning(ctx, bucket, versioning))
			}
			move := shareClock(w.Catalog)
			move(time.Hour)
			cached := w.put(key, "by a clock that is ahead").Modified.Truncate(time.Second)
			move(-time.Hour)
			if between == "a delete" {
				w.must(w.Delete(ctx, bucket, key, Condition{}))
			} else if between == "a put" {
				w.put(key, "between")
			}
			w.put(key, "right")
			now, err := w.Lookup(ctx, bucket, key)
			w.must(err)
			if !now.ChangedSince(cached) || now.ChangedSince(now.Modified.Truncate(time.Second)) || now.ChangedSince(cached.Add(time.Second)) {
				t.Errorf("with versioning %q and %s between, %+v has followed a version of %v", versioning, between, now, cached)
			}
		}
	}
}

func TestVersionsAreListedWithDatesInTheirOrderHoweverTheyArePaged(t *testing.T) {
	t.Parallel()
	w := startVersioned(t, 1)
	second := time.Now().Truncate(time.Second)
	for _, ms := range []time.Duration{-300, 500, 200, 200, 100, 900, 1000} { // as writes that raced have them
		o := w.object(key, "", 1)
		o.Modified = second.Add(ms * time.Millisecond)
		w.must(w.Commit(ctx, bucket, o, Condition{}))
	}
	for limit := 1; limit <= 7; limit++ {
		var got []int64
		for q, more := (Query{Limit: limit}), true; more; {
			page, err := w.ListVersions(ctx, bucket, q)
			w.must(err)
			for _, o := range page.Entries {
				got = append(got, o.Listed.Sub(second).Milliseconds())
			}
			more, q.After, q.AfterVersion = page.Truncated, page.Next, page.NextVersion
		}
		if want := []int64{1000, 900, 503, 502, 501, 500, -300}; !slices.Equal(got, want) {
			t.Errorf("pages of %d give %v, want %v", limit, got, want)
		}
	}
}

// A read keeps the bytes that it has fetched by a guess if the lookup finds the same record.
func TestAVersionIsNotTakenForTheOneThatWasWrittenWithIt(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	w.put(key, "good")
	w.must(w.SetVersioning(ctx, bucket, Enabled))
	w.put(key, "bad")
	guess := w.Peek(ctx, bucket, key)
	moved, err := w.LookupVersion(ctx, bucket, key, NullVersion)
	w.must(err)
	current, err := w.Lookup(ctx, bucket, key)
	if w.must(err); moved.SameRecord(guess) || !current.SameRecord(guess) {
		t.Errorf("the guess is %+v, the current version %+v, and the null one %+v", guess, current, moved)
	}
}

func TestNoTwoVersionsAreListedWithOneDateAtTheEndOfASecond(t *testing.T) {
	t.Parallel()
	w := startVersioned(t, 1)
	second := time.Now().Truncate(time.Second)
	for _, ms := range []time.Duration{998, 999, 400, 999, 1000} {
		o := w.object(key, "", 1)
		o.Modified = second.Add(ms * time.Millisecond)
		w.must(w.Commit(ctx, bucket, o, Condition{}))
	}
	page, err := w.ListVersions(ctx, bucket, Query{Limit: maxPage})
	w.must(err)
	for i, o := range page.Entries[1:] {
		if newer := page.Entries[i]; !o.Listed.Before(newer.Listed) || o.Listed.Unix() != o.Modified.Unix() {
			t.Errorf("a version of %v is listed with %v, and the next with %v", o.Modified, o.Listed, newer.Listed)
		}
	}
}

func TestADateThatTwoVersionsHaveHadVouchesForNeither(t *testing.T) {
	t.Parallel()
	for _, versioning := range versionings {
		for _, between := range []string{"nothing", "a delete", "a delete by a clock that is behind"} {
			for _, later := range []time.Duration{0, time.Second} {
				w := start(t, 1).with(versioning)
				move := shareClock(w.Catalog)
				shares := func() bool {
					o, err := w.Lookup(ctx, bucket, key)
					w.must(err)
					return o.SharesDate(o.Modified.Truncate(time.Second))
				}
				if w.put(key, "cached"); shares() {
					t.Fatal("a key's first version shares its date")
				}
				var behind time.Duration
				if between == "a delete by a clock that is behind" {
					behind = 3 * time.Second
				}
				if move(-behind); between != "nothing" {
					w.must(w.Delete(ctx, bucket, key, Condition{}))
				}
				move(behind + later)
				if w.put(key, "new"); shares() != (later == 0) {
					t.Errorf("with versioning %q, %s between and %v later, the date is shared: %t", versioning, between, later, shares())
				}
			}
		}
	}
}

func TestAVersionThatIsCurrentAgainStillSharesItsDate(t *testing.T) {
	t.Parallel()
	for _, first := range []Versioning{Unversioned, Enabled} {
		w := start(t, 1).with(first)
		move := shareClock(w.Catalog)
		w.put(key, "oldest")
		cached := w.with(Enabled).put(key, "cached")
		move(time.Minute)
		for _, o := range []*Object{cached, w.put(key, "newest")} {
			_, err := w.DeleteVersion(ctx, bucket, key, o.VersionID, Condition{})
			w.must(err)
		}
		if o, err := w.Lookup(ctx, bucket, key); err != nil || !o.SharesDate(cached.Modified) {
			t.Errorf("%+v is current after a version of %v: %v", o, cached.Modified, err)
		}
	}
}
