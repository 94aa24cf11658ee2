package faults

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
)

func at(call, ret time.Duration, v verb, n version, o outcome) event {
	return event{Call: call, Return: ret, Verb: v, Key: "k", Version: n, Outcome: o}
}

func TestJudge(t *testing.T) {
	first, second := at(0, 1, put, 1, succeeded), at(2, 3, put, 2, succeeded)
	read := func(when time.Duration, n version) event { return at(when, when+1, get, n, succeeded) }
	lostDelete := at(2, 3, remove, 0, unknown)
	for name, test := range map[string]struct {
		events []event
		breach string
	}{
		"the latest is read":       {[]event{first, second, read(4, 2)}, ""},
		"a stale read":             {[]event{first, second, read(4, 1)}, checkOrder},
		"a lost write":             {[]event{first, read(4, 0)}, checkOrder},
		"a read from the future":   {[]event{read(0, 2), second}, checkOrder},
		"a deleted object is back": {[]event{first, at(2, 3, remove, 0, succeeded), read(4, 1)}, checkOrder},
		"a stale read breaks off":  {[]event{first, second, at(4, 5, get, 1, unknown)}, checkOrder},
		"a failed read":            {[]event{first, at(4, 5, get, 0, unknown)}, ""},
		"a list lacks a key":       {[]event{first, {Call: 4, Return: 5, Verb: list, Outcome: succeeded}}, checkOrder},
		"a write lands late":       {[]event{first, at(2, 3, put, 2, unknown), read(4, 1), read(6, 2)}, ""},
		"and is undone":            {[]event{first, at(2, 3, put, 2, unknown), read(4, 2), read(6, 1)}, checkOrder},
		"a delete lands late":      {[]event{first, lostDelete, read(4, 1), read(6, 0)}, ""},
		"and is undone too":        {[]event{first, lostDelete, read(4, 0), read(6, 1)}, checkOrder},
		"a delete lands twice":     {[]event{first, lostDelete, read(4, 0), at(6, 7, put, 2, succeeded), read(8, 0)}, checkOrder},
		"a refused write shows":    {[]event{at(0, 1, put, 1, refused), read(4, 1)}, checkRefusal},
		"a torn write shows":       {[]event{at(0, 1, tear, 1, unknown), read(4, 1)}, checkRefusal},
		"two creates win":          {[]event{at(0, 5, create, 1, succeeded), at(0, 5, create, 2, succeeded)}, checkOrder},
		"a create loses to nobody": {[]event{at(0, 1, create, 1, exists)}, checkOrder},
		"or to a silent winner": {
			[]event{at(0, 1, create, 1, unknown), at(0, 1, create, 2, unknown), at(2, 3, create, 3, exists), read(4, 2)}, "",
		},
		"a copy onto itself comes first":   {[]event{first, second, at(1, 5, retouch, 1, succeeded), read(6, 2)}, ""},
		"or undoes a write":                {[]event{first, second, at(1, 5, retouch, 1, succeeded), read(6, 1)}, checkOrder},
		"or copies what had been replaced": {[]event{first, second, at(4, 5, retouch, 1, succeeded)}, checkOrder},
		"wrong bytes":                      {[]event{first, {Verb: get, Key: "k", Wrong: true}}, checkBytes},
	} {
		var got string
		for _, b := range judge(test.events) {
			got += b.Check
		}
		if got != test.breach {
			t.Errorf("%s: the breach is %q, want %q", name, got, test.breach)
		}
	}
}

// A true register, seen through overlapping requests and lost answers, passes. With one stale read it fails, and the
// evidence is short.
func TestJudgeLongHistories(t *testing.T) {
	for seed := range uint64(20) {
		r := rand.New(rand.NewPCG(seed, 0))
		events, now := []event{at(-200, -100, put, 1000, succeeded)}, version(1000)
		for i := range time.Duration(300) {
			e := at(10*i-time.Duration(r.IntN(40)), 10*i+time.Duration(r.IntN(40)), get, now, succeeded)
			if e.Verb = oneOf(r, get, get, get, put, put, remove); e.Verb != get {
				e.Outcome, e.Version = oneOf(r, succeeded, succeeded, unknown), 0
				if e.Verb == put {
					e.Version = version(i + 1)
				}
				if e.Outcome == succeeded || r.IntN(2) == 0 {
					now = e.Version
				}
			}
			events = append(events, e)
		}
		if breaches := judge(events); len(breaches) > 0 {
			t.Fatalf("seed %d: %v", seed, breaches)
		}
		breaches := judge(slices.Insert(events, 150, at(1500, 1501, get, 1000, succeeded)))
		if len(breaches) != 1 || len(breaches[0].Evidence) != 3 {
			t.Fatalf("seed %d: want a write, its successor and the stale read, got %q", seed, breaches)
		}
	}
}

func TestSimplifyingChangesNoVerdict(t *testing.T) {
	verdicts := map[porcupine.CheckResult]int{}
	for seed := range uint64(20_000) {
		r := rand.New(rand.NewPCG(seed, 0))
		writes := oneOf(r, []verb{put, put, remove}, []verb{put, put, remove}, []verb{create})
		var events []event
		for i := range version(8) {
			call := time.Duration(r.IntN(20))
			e := at(call, call+time.Duration(r.IntN(12)), oneOf(r, writes...), i+1, oneOf(r, succeeded, succeeded, unknown))
			switch {
			case i >= 4:
				e.Verb, e.Version, e.Outcome, e.Call, e.Return = get, version(r.IntN(3)), succeeded, e.Call+4, e.Return+4
			case e.Verb == remove:
				e.Version = 0
			case e.Verb == create && i > 0:
				e.Outcome = oneOf(r, exists, unknown, e.Outcome)
			}
			events = append(events, e)
		}
		want := search(unbound(events))
		if verdicts[want]++; linearizable(events) != want {
			t.Fatalf("seed %d: want %s for %q", seed, want, evidence(events...))
		}
	}
	if verdicts[porcupine.Ok] < 1000 || verdicts[porcupine.Illegal] < 1000 {
		t.Errorf("the histories are too much alike: %v", verdicts)
	}
}
