package importer

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
)

// archived reads a key's versions here, oldest first, as history does. An id that begins with c is a client's, and with x of another source.
func archived(text string) (all []*catalog.Object) {
	for _, v := range slices.Backward(history("k", text)) {
		o := &catalog.Object{Modified: time.Unix(99, 0), Headers: catalog.Headers{Imported: v.imported(1)}}
		switch v.VersionId[0] {
		case 'c':
			o = &catalog.Object{Modified: v.LastModified}
		case 'x':
			o.Headers.Imported.Source = 2
		}
		all = append(all, o)
	}
	return all
}

func (o outcome) String() (text string) {
	for name, is := range map[string]bool{"newer": o.newerHere, "gone": o.gone, "redated": o.redated} {
		if is {
			text += name
		}
	}
	return text
}

func TestEachVersionIsHereOrToBeCopiedOrItsKeyIsNamed(t *testing.T) {
	const all = "v1@10 m2@20 v3@20"
	for name, c := range map[string]struct {
		here, removed string
		deleted       int64 // the second of the last delete here
		takeSource    bool
		todo, named   string
		err           error
	}{
		"new":                          {todo: "v1 m2 v3"},
		"broken off":                   {here: "v1@10 m2@20", todo: "v3"},
		"done":                         {here: all},
		"erased there, and followed":   {here: "v1@10 v9@15", todo: "m2 v3", named: "gone"},
		"followed by an earlier date":  {here: "v9@30", todo: "v1 m2 v3", named: "gone"},
		"erased there":                 {here: all + " v9@30", named: "gone", err: errWentBack},
		"another is current there":     {here: "v1@10 v3@20 m2@20", err: errWentBack},
		"one has appeared underneath":  {here: "m2@20", todo: "v3", err: errBelow},
		"a date has moved there":       {here: "v1@5 m2@20", todo: "v3", named: "redated"},
		"and it was erased here":       {here: "v1@10 m2@20", removed: "v3@15", deleted: 19, named: "newer"},
		"of another source":            {here: "x9@15", err: errElsewhere},
		"written here since":           {here: "v1@10 c@21", named: "newer"},
		"written here before":          {here: "v1@10 c@19", err: errConflict},
		"written over, come what may":  {here: "c@21", takeSource: true, named: "newer"},
		"an old one erased here":       {here: "m2@20", removed: "v1@10", deleted: 15, todo: "v3", named: "newer"},
		"the newest erased here":       {here: "v1@10 m2@20", removed: "v3@20", deleted: 19, named: "newer"},
		"erased here, followed there":  {here: "v1@10", removed: "m2@20", deleted: 19, err: errDeleted},
		"deleted here since":           {deleted: 21, named: "newer"},
		"deleted here before":          {deleted: 19, err: errDeleted},
		"deleted here, and asked for":  {removed: all, deleted: 21, takeSource: true, todo: "v1 m2 v3"},
		"a client's came and has gone": {here: "v1@10", deleted: 21, todo: "m2 v3"},
	} {
		s := sides{source: history("k", all), from: 1, versioned: true, here: archived(c.here), deletes: catalog.Deletes{Imported: map[uint64]int64{}}}
		for _, v := range history("k", c.removed) {
			s.deletes.Imported[v.mark()] = v.LastModified.UnixMilli()
		}
		if c.deleted != 0 {
			s.deletes.Last = time.Unix(c.deleted, 0)
		}
		if p := s.compare(c.takeSource); ids(p.todo) != c.todo || p.String() != c.named || p.err != c.err {
			t.Errorf("%s: it copies %q, is named as %q, and fails with %v", name, ids(p.todo), p.outcome, p.err)
		}
	}
}

func TestACopyIsKnownByAnyURLAndNamedIfItShowsAnotherDate(t *testing.T) {
	s := sides{source: history("k", "v1@10 v2@20 v2@20"), from: 2, here: archived("v1@10")}
	s.here[0].Headers.Imported.Later = 50_000
	if p := s.compare(false); ids(p.todo) != "v2" || p.String() != "redated" || p.err != nil {
		t.Errorf("it copies %q, is named as %q, and fails with %v", ids(p.todo), p.outcome, p.err)
	}
}

// described reads properties such as "tag=a G5 held". G and C are the modes of a retention.
func described(text string) (p properties) {
	for word := range strings.FieldsSeq(text) {
		if key, value, isTag := strings.Cut(word, "="); isTag {
			p.tags = append(p.tags, catalog.Tag{Key: key, Value: value})
		} else if word == "held" {
			p.lock.Hold = catalog.HoldOn
		} else {
			p.lock.Retention = catalog.Retention{Mode: map[byte]catalog.LockMode{'G': catalog.Governance, 'C': catalog.Compliance}[word[0]], Until: int64(word[1])}
		}
	}
	return p
}

func TestTheSourcesLaterTagsAndLocksAreTakenUnlessAClientSetOthers(t *testing.T) {
	const unknown = "??" // as in a copy that 0.3.0 made
	for _, c := range []struct {
		imported, there, here string
		want                  string
		err                   error
	}{
		{"t=a G5 held", "t=a G5 held", "t=a G5 held", "", nil},
		{"t=a G5", "t=b G6 held", "t=a G5", "tags retention hold", nil},
		{"t=a", "", "t=a", "tags", nil},
		{"G5", "C5", "G5", "retention", nil},
		{"G5", "C4", "G5", "", errShorter},
		{"G5", "G4", "G5", "", nil},
		{"held", "", "held", "gone", nil},
		{"", "", "held", "newer", nil},
		{"t=a G5 held", "t=a G5 held", "t=c G4", "newer", nil},
		{"t=a", "t=b held", "t=c", "hold", errAmended},
		{"G5", "G6", "G4", "", errAmended},
		{unknown, "t=a C5 held", "t=a C5 held", "", nil},
		{unknown, "held", "", "", errAmended},
	} {
		given, now := described(c.imported), described(c.here)
		here := &catalog.Object{Tags: now.tags, Lock: now.lock, AsImported: catalog.DigestsOf(given.tags, given.lock)}
		if c.imported == unknown {
			here.AsImported = catalog.Digests{}
		}
		a := compareProperties(described(c.there), here, false)
		word := func(is bool, name string) string { return map[bool]string{true: name}[is] }
		got := strings.Join(strings.Fields(fmt.Sprintln(word(a.tags, "tags"), word(a.retention, "retention"), word(a.hold, "hold"), a.outcome)), " ")
		if got != c.want || a.err != c.err {
			t.Errorf("%+v: got %q, %v", c, got, a.err)
		}
		if a := compareProperties(described(c.there), here, true); a.err == errAmended {
			t.Errorf("%+v: the remedy that it names does not help", c)
		}
	}
}

func TestOnlyFailuresThatAreNotAboutTheirKeysEndARun(t *testing.T) {
	for failure, ends := range map[error]bool{
		&sourceError{status: 403, code: "InvalidObjectState"}: false, errBelow: false,
		&sourceError{status: 503}: true, &sourceError{}: true, errors.New("no gateway answers"): true,
	} {
		var unlisted int
		j := &Job{Unlisted: func(string) { unlisted++ }}
		var err error
		for i := 0; i < mostListed+5 && err == nil; i++ {
			err = j.settle(t.Context(), fmt.Sprint(i), outcome{}, failure)
		}
		if (err != nil) != ends || int64(len(j.report.Failures)+unlisted) != j.report.Failed {
			t.Errorf("%v: %d of %d keys are named, and the run ends with %v", failure, len(j.report.Failures)+unlisted, j.report.Failed, err)
		}
	}
}
