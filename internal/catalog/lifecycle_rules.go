package catalog

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// Rule is one of a bucket's lifecycle rules, with S3's meanings. This file decides what they make due, and does no I/O.
type Rule struct {
	ID      string `cbor:"1,keyasint"`
	Enabled bool   `cbor:"2,keyasint,omitempty"`

	Prefix    string `cbor:"3,keyasint,omitempty"`
	Tags      Tags   `cbor:"4,keyasint,omitempty"` // of which a version must have all
	LeastSize int64  `cbor:"5,keyasint,omitempty"`
	BelowSize int64  `cbor:"6,keyasint,omitempty"` // zero is no bound

	Days        int   `cbor:"7,keyasint,omitempty"` // after which a current version expires, and a lone marker goes
	Date        int64 `cbor:"8,keyasint,omitempty"` // from which they all do, in Unix milliseconds
	LoneMarkers bool  `cbor:"9,keyasint,omitempty"` // go at any age
	OldDays     int   `cbor:"10,keyasint,omitempty"`
	KeepOld     int   `cbor:"11,keyasint,omitempty"` // the newest so many old versions with data stay, whatever their age
	UploadDays  int   `cbor:"12,keyasint,omitempty"`
}

// MostKeptOld is S3's limit on Rule.KeepOld.
const MostKeptOld = 100

func (r *Rule) removesVersions() bool {
	return r.Days > 0 || r.Date != 0 || r.LoneMarkers || r.OldDays > 0
}

func (r *Rule) selects(o *Object) bool {
	return strings.HasPrefix(o.Key, r.Prefix) && o.Size >= r.LeastSize && (r.BelowSize == 0 || o.Size < r.BelowSize) &&
		!slices.ContainsFunc(r.Tags, func(t Tag) bool { return !slices.Contains(o.Tags, t) })
}

// Day is how long one lasts for the rules. It is 24 hours, except in a lab.
type Day time.Duration

// Length is never zero.
func (d Day) Length() time.Duration { return cmp.Or(time.Duration(d), 24*time.Hour) }

func (d Day) millis() int64 { return max(d.Length().Milliseconds(), 1) }

// Of numbers the day of a time. As in S3, days begin at midnight in UTC.
func (d Day) Of(t time.Time) int64 { return t.UnixMilli() / d.millis() }

// after gives the first midnight that is at least so many days after a time, or zero for none.
func (d Day) after(t time.Time, days int) int64 {
	if days == 0 {
		return 0
	}
	return (d.Of(t.Add(-time.Millisecond)) + 1 + int64(days)) * d.millis()
}

// Rules are a bucket's. Where several apply, the earliest date wins.
type Rules []Rule

// Expiration is when a rule removes something. The zero value is never.
type Expiration struct {
	Rule string
	Date time.Time
}

func (e Expiration) passed(now time.Time) bool { return !e.Date.IsZero() && !e.Date.After(now) }

// earliest is given each enabled rule's date, or zero.
func (rules Rules) earliest(date func(*Rule) int64) (first Expiration) {
	for i := range rules {
		if r := &rules[i]; !r.Enabled {
			continue
		} else if at := date(r); at != 0 && (first.Date.IsZero() || at < first.Date.UnixMilli()) {
			first = Expiration{r.ID, fromMillis(at)}
		}
	}
	return first
}

// ofCurrent also serves for a delete marker that hides nothing.
func (rules Rules) ofCurrent(o *Object, day Day) Expiration {
	return rules.earliest(func(r *Rule) int64 {
		switch {
		case !r.selects(o):
			return 0
		case o.DeleteMarker && r.LoneMarkers:
			return o.Modified.UnixMilli()
		}
		return cmp.Or(r.Date, day.after(o.Modified, r.Days))
	})
}

// ofOld is for a version that has had a newer one since a time. So many old versions with data lie above it.
func (rules Rules) ofOld(o *Object, since time.Time, above int, day Day) Expiration {
	return rules.earliest(func(r *Rule) int64 {
		if !r.selects(o) || above < r.KeepOld {
			return 0
		}
		return day.after(since, r.OldDays)
	})
}

func (rules Rules) ofUpload(u *Upload, day Day) Expiration {
	return rules.earliest(func(r *Rule) int64 {
		if !strings.HasPrefix(u.Key, r.Prefix) {
			return 0
		}
		return day.after(u.Started, r.UploadDays)
	})
}

func (rules Rules) named(id string) *Rule {
	return &rules[slices.IndexFunc(rules, func(r Rule) bool { return r.ID == id })]
}

// prefixes gives the fewest that cover all versions which the rules may remove, in order.
func (rules Rules) prefixes() (fewest []string) {
	var all []string
	for _, r := range rules {
		if r.Enabled && r.removesVersions() {
			all = append(all, r.Prefix)
		}
	}
	slices.Sort(all)
	for _, p := range all {
		if len(fewest) == 0 || !strings.HasPrefix(p, fewest[len(fewest)-1]) {
			fewest = append(fewest, p)
		}
	}
	return fewest
}

// ExpiryKind says what a rule removes.
type ExpiryKind string

// With versioning, a current version that expires gets a delete marker, and stays as an old one.
const (
	CurrentVersion ExpiryKind = "current version"
	OldVersion     ExpiryKind = "old version"
	LoneMarker     ExpiryKind = "lone delete marker"
	StaleUpload    ExpiryKind = "unfinished upload"
)

// Expiry is something that a rule has made due, as it was seen.
type Expiry struct {
	Expiration
	Kind   ExpiryKind
	Object *Object // or else
	Upload *Upload

	// newer are some versions that were above an old one. While they are all there it has never been current again, and it is
	// not among those that its rule keeps. So neither a new write nor the expiry of the versions between stands in its way.
	newer []*Object
}

// Key is that of its version or upload.
func (e Expiry) Key() string {
	if e.Upload != nil {
		return e.Upload.Key
	}
	return e.Object.Key
}

// keyJudge goes through one key's versions, newest first.
type keyJudge struct {
	rules  Rules
	day    Day
	now    time.Time
	newest []*Object // the current version, and as many old ones with data as a rule may keep
	last   *Object
	seen   int
}

// next gives what one more version makes due, if anything.
func (j *keyJudge) next(o *Object) (e Expiry, due bool) {
	switch {
	case j.seen > 0:
		e = Expiry{Expiration: j.rules.ofOld(o, j.last.Modified, len(j.newest)-1, j.day), Kind: OldVersion, Object: o}
		if e.passed(j.now) {
			e.newer = j.newest[:1+j.rules.named(e.Rule).KeepOld]
		}
	case !o.DeleteMarker:
		e = Expiry{Expiration: j.rules.ofCurrent(o, j.day), Kind: CurrentVersion, Object: o}
	}
	if j.seen == 0 || !o.DeleteMarker && len(j.newest) <= MostKeptOld {
		j.newest = append(j.newest, o)
	}
	j.last, j.seen = o, j.seen+1
	return e, e.passed(j.now)
}

// end gives the key's delete marker if that is all it has, and is due. One that hides a version stays, or that would come back.
func (j *keyJudge) end() (e Expiry, due bool) {
	if j.seen == 1 && j.last.DeleteMarker {
		e = Expiry{Expiration: j.rules.ofCurrent(j.last, j.day), Kind: LoneMarker, Object: j.last}
	}
	return e, e.passed(j.now)
}
