package faults

import (
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// The checks, by the names that test/README.md gives them.
const (
	checkBytes   = "exact bytes"
	checkOrder   = "linearizable"
	checkKept    = "nothing lost"
	checkRefusal = "refusal"
	checkService = "service goes on"
	checkHealing = "heals"
	checkWhole   = "every fragment"
	checkTraffic = "cross-site factor"
	checkFence   = "rollback noticed"
	checkCrash   = "no crash"
)

// Breach is a broken promise.
type Breach struct {
	Check    string   `json:"check"`
	What     string   `json:"what"`
	Evidence []string `json:"evidence,omitempty"`
}

const searchLimit = time.Minute // for one key

// judge checks a history on its own: each answer, and then the order of each key's.
func judge(events []event) (breaches []Breach) {
	failed := map[version]event{}
	for _, e := range events {
		if e.Wrong {
			breaches = append(breaches, Breach{checkBytes, "a wrong answer about " + e.Key, evidence(e)})
		}
		if e.Verb.stores() && (e.Verb == tear || e.Outcome == refused || e.Outcome == exists) {
			failed[e.Version] = e
		}
	}
	keys := byKey(events)
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		ops := keys[key]
		if i := slices.IndexFunc(ops, func(e event) bool { return reads(e) && failed[e.Version].Verb != "" }); i >= 0 {
			breaches = append(breaches,
				Breach{checkRefusal, "a refused or torn write took effect", evidence(failed[ops[i].Version], ops[i])})
			continue
		}
		switch linearizable(ops) {
		case porcupine.Illegal:
			breaches = append(breaches, Breach{checkOrder, "no order explains " + key, evidence(shrink(ops)...)})
		case porcupine.Unknown:
			breaches = append(breaches, Breach{Check: checkOrder, What: "no order was found in time for " + key})
		}
	}
	return breaches
}

func evidence(events ...event) (lines []string) {
	for _, e := range events {
		lines = append(lines, e.String())
	}
	return lines
}

func reads(e event) bool {
	return e.Verb == get || e.Verb == head || e.Verb == list || e.Verb == retouch
}

// byKey keeps what says something about a key. A list is a read of every key under its prefix.
func byKey(events []event) map[string][]event {
	keys := map[string][]event{}
	for _, e := range events {
		if e.Verb != note && e.Verb != list {
			keys[e.Key] = nil
		}
	}
	for _, e := range events {
		switch {
		case e.Verb == note || e.Verb == tear || e.Outcome == refused || e.Wrong:
		case e.Verb == list && e.Outcome == succeeded:
			for key := range keys {
				if strings.HasPrefix(key, e.Key) && !isFinal(key) { // only the other bucket is listed
					one := e
					one.Key, one.Version, one.Listed = key, e.Listed[key], nil
					keys[key] = append(keys[key], one)
				}
			}
		case !reads(e) || e.Outcome == succeeded || e.Version != 0: // a read that broke off has still named a version
			keys[e.Key] = append(keys[e.Key], e)
		}
	}
	return keys
}

// register is one key. Deletes of unknown outcome are all alike, so they are counted, and one is spent when an
// answer needs it. To search their orders would take exponential time.
type register struct {
	version version
	deletes int
}

func (r register) step(e event) (bool, register) {
	switch {
	case e.Verb == remove && e.Outcome == unknown:
		return true, register{r.version, r.deletes + 1}
	case e.Outcome == exists:
		return r.version != 0, r
	case e.Verb == create && e.Outcome == unknown && r.version != 0:
		return true, r // it lost; keys that are created are never deleted
	case e.Verb == create, reads(e) && e.Version == 0:
		if r.version != 0 {
			r.deletes--
		}
		return r.deletes >= 0, register{e.Version, r.deletes}
	case reads(e):
		return e.Version == r.version, r
	}
	return true, register{e.Version, r.deletes}
}

var model = porcupine.Model{
	Init: func() any { return register{} },
	Step: func(state, input, _ any) (bool, any) { return state.(register).step(input.(event)) },
}

// seenIn says whether any answer may depend on a write.
func seenIn(events []event) func(write event) bool {
	seen, taken := map[version]bool{}, false
	for _, e := range events {
		seen[e.Version] = seen[e.Version] || reads(e)
		taken = taken || e.Outcome == exists
	}
	winnerKnown := slices.ContainsFunc(events, func(e event) bool { return reads(e) && e.Version != 0 })
	return func(write event) bool {
		return seen[write.Version] || taken && (!winnerKnown || write.Outcome != unknown)
	}
}

func linearizable(events []event) porcupine.CheckResult { return search(simplify(unbound(events))) }

// unbound gives writes of unknown outcome all the time that they may take. A delete is counted from its call on.
func unbound(events []event) []event {
	events = slices.Clone(events)
	for i, e := range events {
		if e.Outcome == unknown && e.Verb == remove {
			events[i].Return = e.Call
		} else if e.Outcome == unknown && e.Verb.stores() {
			events[i].Return = math.MaxInt64
		}
	}
	return events
}

// simplify leaves a history that has an order if and only if this one does. A stall makes dozens of requests
// overlap, and the search takes exponential time in their number.
func simplify(events []event) []event {
	events = fold(events)
	seen := seenIn(events)
	for i := 0; i < len(events); i++ {
		e := events[i]
		hidden := e.Verb.stores() && e.Outcome != exists && !seen(e)
		// If another request lies within this one, this one can happen right beside it.
		spare := func(inner event) bool {
			overwrites := inner.Outcome == succeeded && !reads(inner) && inner.Verb != create
			if e.Outcome == exists && inner.Outcome == exists {
				return inner.Return <= e.Return // a key that was created stays
			}
			return e.Call <= inner.Call && inner.Return <= e.Return &&
				(hidden && e.Verb != create && overwrites || reads(e) && reads(inner) && e.Version == inner.Version)
		}
		if hidden && e.Outcome == unknown || slices.ContainsFunc(events[:i], spare) || slices.ContainsFunc(events[i+1:], spare) {
			events, i = slices.Delete(events, i, i+1), i-1
		}
	}
	return events
}

// fold puts together each put and the reads of its version. Nothing else can come between them, so the version must
// be current from the first of their returns to the last of their calls. If those are the other way round, one
// moment between them will do.
func fold(events []event) []event {
	kept := slices.Clone(events)
	for _, w := range events {
		if w.Verb != put && w.Verb != complete {
			continue
		}
		ours := func(e event) bool { return e.Version == w.Version }
		firstReturn, lastCall, count := w.Return, w.Call, 0
		for _, e := range events {
			if ours(e) {
				firstReturn, lastCall, count = min(firstReturn, e.Return), max(lastCall, e.Call), count+1
			}
		}
		if count == 1 || firstReturn < w.Call {
			continue
		}
		kept = slices.DeleteFunc(kept, ours)
		w.Call, w.Return, w.Outcome = lastCall, firstReturn, succeeded
		if firstReturn < lastCall {
			w.Call = firstReturn
			kept = append(kept, event{Call: lastCall, Return: lastCall, Verb: get, Version: w.Version, Outcome: succeeded})
		}
		kept = append(kept, w)
	}
	return kept
}

func search(events []event) porcupine.CheckResult {
	var ops []porcupine.Operation
	for _, e := range events {
		ops = append(ops, porcupine.Operation{Input: e, Call: int64(e.Call), Return: int64(e.Return)})
	}
	return porcupine.CheckOperationsTimeout(model, ops, searchLimit)
}

// shrink drops what it can from a history that has no order. It drops only events whose absence could not spoil a
// good history, so what is left is still proof.
func shrink(events []event) []event {
	for span := len(events); span > 0; span /= 2 {
		for end := len(events); end > 0; end -= span {
			start := max(end-span, 0)
			rest := slices.Concat(events[:start], slices.DeleteFunc(slices.Clone(events[start:end]), observes), events[end:])
			if len(rest) < len(events) && linearizable(rest) == porcupine.Illegal {
				events = rest
			}
		}
	}
	for i := 0; i < len(events); i++ {
		e, rest := events[i], slices.Delete(slices.Clone(events), i, i+1)
		if !observes(e) && !needed(e, rest) && linearizable(rest) == porcupine.Illegal {
			events, i = rest, i-1
		}
	}
	return events
}

func observes(e event) bool { return reads(e) || e.Outcome == exists }

// needed says whether a write might explain one of the answers.
func needed(write event, events []event) bool {
	if write.Verb != remove {
		return seenIn(events)(write)
	}
	return slices.ContainsFunc(events, func(e event) bool {
		absent := e.Verb == create || reads(e) && e.Version == 0
		covered := write.Outcome == succeeded && slices.ContainsFunc(events, func(w event) bool {
			return w.Verb.stores() && w.Outcome == succeeded && write.Return < w.Call && w.Return < e.Call
		})
		return absent && write.Call <= e.Return && !covered
	})
}
