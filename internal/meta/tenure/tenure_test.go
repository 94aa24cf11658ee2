package tenure

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const ms = time.Millisecond

// The members a and e share a site.
var members = []string{"a", "b", "c", "d", "e"}

func apart(x, y string, by time.Duration) time.Duration {
	if x+y == "ae" || x+y == "ea" {
		return ms
	}
	return by
}

// judge has each follower try each peer three times, for a second at most.
func judge(leader string, followers []string, took func(from, to string) time.Duration) Verdict {
	var timings []Timing
	for _, from := range followers {
		t := Timing{from, map[string][]time.Duration{}}
		for _, to := range members {
			for i := 0; i < 3 && to != from; i++ {
				t.Took[to] = append(t.Took[to], min(took(from, to), time.Second))
			}
		}
		if from != leader {
			timings = append(timings, t)
		}
	}
	return Judge(leader, timings, 3)
}

func TestOnlyALeaderThatIsLateBesideAQuorumIsDeposed(t *testing.T) {
	for _, by := range []time.Duration{130 * ms, 250 * ms, 700 * ms, 3 * time.Second, 10 * time.Second} {
		late := func(is func(from, to string) bool) func(from, to string) time.Duration {
			return func(from, to string) time.Duration {
				if is(from, to) {
					return apart(from, to, 30*ms) + by
				}
				return apart(from, to, 30*ms)
			}
		}
		site := func(names ...string) func(from, to string) time.Duration {
			return late(func(from, to string) bool { return slices.Contains(names, from) != slices.Contains(names, to) })
		}
		disks := func(names ...string) func(from, to string) time.Duration {
			return late(func(_, to string) bool { return slices.Contains(names, to) })
		}
		for name, c := range map[string]struct {
			leader    string
			followers []string
			took      func(from, to string) time.Duration
			heirs     []string
		}{
			"the leader's site":            {"b", members, site("b"), []string{"a", "c", "d", "e"}},
			"its site, with a follower":    {"a", members, site("a", "e"), []string{"b", "c", "d"}},
			"its disk":                     {"b", members, disks("b"), []string{"a", "c", "d", "e"}},
			"its disk and a follower's":    {"b", members, disks("b", "c"), []string{"a", "d", "e"}},
			"its disk, with one down":      {"b", members[:4], disks("b"), []string{"a", "c", "d"}},
			"its disk, with two down":      {"b", members[:3], disks("b"), nil},
			"its disk and two followers'":  {"b", members, disks("b", "c", "d"), nil},
			"another site":                 {"b", members, site("a", "e"), nil},
			"a follower's disk":            {"b", members, disks("c"), nil},
			"one link to the leader":       {"b", members, late(func(from, to string) bool { return from+to == "cb" }), nil},
			"all disks":                    {"b", members, disks(members...), nil},
			"all links":                    {"b", members, func(from, to string) time.Duration { return apart(from, to, by) }, nil},
			"all links, led by the double": {"a", members, func(from, to string) time.Duration { return apart(from, to, by) }, nil},
		} {
			if v := judge(c.leader, c.followers, c.took); !slices.Equal(v.Heirs, c.heirs) {
				t.Errorf("with %s late by %v, the heirs are %v, want %v", name, by, v.Heirs, c.heirs)
			}
		}
	}
}

func TestOneHitchOfTheLeaderIsForgivenAndOneOfAnHeirIsNot(t *testing.T) {
	timings := func(ofLeader, ofPeer []time.Duration) (all []Timing) {
		for _, from := range members[1:] {
			t := Timing{from, map[string][]time.Duration{"a": ofLeader}}
			for _, to := range members[1:] {
				if to != from {
					t.Took[to] = ofPeer
				}
			}
			all = append(all, t)
		}
		return all
	}
	prompt, once, twice := []time.Duration{ms, ms, ms}, []time.Duration{ms, 400 * ms, ms}, []time.Duration{400 * ms, ms, 400 * ms}
	if Judge("a", timings(once, prompt), 3).Heirs != nil || Judge("a", timings(twice, once), 3).Heirs != nil {
		t.Error("it is deposed")
	}
	if v := Judge("a", timings(twice, prompt), 3); len(v.Heirs) != 4 || v.Late != 400*ms || v.Trip != ms {
		t.Errorf("the verdict on a starved leader is %+v", v)
	}
}

func TestSteadyDelaysNeverSendTheLeadershipRoundInACircle(t *testing.T) {
	random, moves := rand.New(rand.NewPCG(1, 2)), 0
	for range 5000 {
		delays := map[string]time.Duration{}
		for i, x := range members {
			for _, y := range members[:i] {
				delays[x+y] = ms << random.IntN(11)
				delays[y+x] = delays[x+y]
			}
		}
		for led := members[:1:1]; ; moves++ {
			heirs := judge(led[len(led)-1], members, func(from, to string) time.Duration { return delays[from+to] }).Heirs
			if heirs == nil {
				break
			}
			next := heirs[random.IntN(len(heirs))]
			if slices.Contains(led, next) {
				t.Fatalf("with %v, %s leads again after %v", delays, next, led)
			}
			led = append(led, next)
		}
	}
	if moves == 0 {
		t.Error("no leader was ever deposed")
	}
}

func TestHeirsThatAreSoonLateTooAreLeftAloneForLonger(t *testing.T) {
	var p Patience
	now, elections := time.Unix(1e9, 0), 0
	for end := now.Add(time.Hour); now.Before(end); now = now.Add(250 * ms) {
		if p.Over(now) {
			if p.Tried(now); !p.Deposed(now) || p.Deposed(now.Add(time.Second)) {
				t.Fatal("a verdict does not count just once")
			}
			elections++
		}
	}
	if elections > 36 {
		t.Errorf("%d elections in an hour in which every leader was late", elections)
	}
	now = now.Add(longestHold + relapseWindow)
	if p.Deposed(now); p.Over(now) || !p.Over(now.Add(rest)) {
		t.Error("a quiet time does not bring back the first hold")
	}
}
