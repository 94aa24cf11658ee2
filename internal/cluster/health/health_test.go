package health

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

const (
	deadAfter = time.Minute
	pollEvery = 500 * time.Millisecond
)

var well, silent = Observation{Answered: true, Took: time.Millisecond}, Observation{}

// watch polls a peer for a while, beside two that are well. It gives when the peer was first dead, or zero.
func watch(p *Peer, length time.Duration, poll func(time.Duration) Observation) (died time.Duration) {
	group := []*Peer{p, New(Standing{}), New(Standing{})}
	for t := time.Duration(0); t < length; t += pollEvery {
		now := time.Unix(1, 0).Add(t)
		p.Observe(now, poll(t), deadAfter)
		group[1].Observe(now, well, deadAfter)
		group[2].Observe(now, well, deadAfter)
		if Judge(now, group, deadAfter); p.State() == Dead && died == 0 {
			died = t
		}
	}
	return died
}

// cycle is well for the first part of each period.
func cycle(up, period time.Duration, otherwise Observation) func(time.Duration) Observation {
	return func(t time.Duration) Observation {
		if t%period < up {
			return well
		}
		return otherwise
	}
}

func TestWhatKillsAPeer(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		poll func(time.Duration) Observation
		died time.Duration
		end  State
	}{
		"silence":                          {cycle(s, time.Hour, silent), 61 * s, Dead},
		"a hung disk":                      {cycle(s, time.Hour, Observation{Answered: true, Stalled: AnswerLimit}), 61 * s, Dead},
		"a failed disk":                    {cycle(s, time.Hour, Observation{Answered: true, Failed: true}), 61 * s, Dead},
		"an index that is being rebuilt":   {cycle(s, time.Hour, Observation{Answered: true, Recovering: true}), 61 * s, Dead},
		"never starting":                   {cycle(0, time.Hour, silent), 70 * s, Dead},
		"a crash loop":                     {cycle(s, 12*s, silent), 82 * s, Dead},
		"not long pauses, half the time":   {cycle(50*s, 100*s, silent), 0, Absent},
		"not a disk that is slow at times": {cycle(s, time.Hour, Observation{Answered: true, Stalled: s}), 0, Up},
		"not late answers":                 {cycle(s, time.Hour, Observation{Answered: true, Took: 2 * s}), 0, Slow},
	} {
		p := New(Standing{})
		if died := watch(p, 10*deadAfter, c.poll); died != c.died || p.State() != c.end {
			t.Errorf("%s: dead after %v and %v in the end, want %v and %v", name, died, p.State(), c.died, c.end)
		}
	}
}

func TestAPeerInACrashLoopStaysDeadUntilItHasProvedItself(t *testing.T) {
	p, loop := New(Standing{}), cycle(time.Second, 12*time.Second, silent)
	watch(p, 5*deadAfter+deadAfter/2, func(at time.Duration) Observation {
		if at > 2*deadAfter && at <= 5*deadAfter && p.State() != Dead {
			t.Fatalf("it is %v at %v", p.State(), at)
		}
		if at >= 5*deadAfter {
			return well
		}
		return loop(at)
	})
	if p.State() != Up || !p.Flapping() {
		t.Errorf("once it runs steadily it is %v, and flapping is %t", p.State(), p.Flapping())
	}
}

func TestAPauseOfTheObserverCountsForNothing(t *testing.T) {
	p, now := New(Standing{}), time.Unix(1, 0)
	p.Observe(now, well, deadAfter)
	p.Observe(now, silent, deadAfter)
	now = now.Add(time.Hour)
	Judge(now, []*Peer{p}, deadAfter)
	if p.State() == Dead {
		t.Fatal("one missed poll killed it")
	}
	if p.Observe(now, well, deadAfter); p.Absence(now) != 0 {
		t.Errorf("it has %v on its account", p.Absence(now))
	}
}

func TestADiskIsWeakOnlyBesideItsPeers(t *testing.T) {
	for name, c := range map[string]struct {
		own, others float64
		want        State
	}{
		"half speed":                {100e6, 200e6, Weak},
		"a seek before every slice": {143e6, 200e6, Up},
		"all are slow":              {50e6, 50e6, Up},
		"half of a fast disk":       {1e9, 2e9, Up},
		"it has read nothing":       {0, 200e6, Up},
		"the others have not":       {100e6, 0, Up},
	} {
		group, now := []*Peer{New(Standing{}), New(Standing{}), New(Standing{})}, time.Unix(1, 0)
		for i, rate := range []float64{c.own, c.others, c.others} {
			group[i].Observe(now, Observation{Answered: true, Rate: rate}, deadAfter)
		}
		if Judge(now, group, deadAfter); group[0].State() != c.want || group[1].State() != Up {
			t.Errorf("%s: it is %v, and a peer %v", name, group[0].State(), group[1].State())
		}
	}
}

// A node that waits for a processor reads slowly and holds calls up. To drain its disk, or open volumes without it, takes more processor time.
func TestNeitherRatesNorBlamesCountWhileAllPollsAreNoisy(t *testing.T) {
	group, now := []*Peer{New(Standing{}), New(Standing{}), New(Standing{}), New(Standing{})}, time.Unix(1, 0)
	group[1].Blame(true)
	rounds := func(n int, hitch time.Duration) []State {
		for round := range n {
			now = now.Add(pollEvery)
			for i, rate := range []float64{40e6, 70e6, 70e6, 70e6} {
				o := Observation{Answered: true, Took: 101 * time.Millisecond, Access: 100 * time.Millisecond, Rate: rate} // slow disks are no noise
				if round%8 == i {
					o.Took += hitch
				}
				group[i].Observe(now, o, deadAfter)
			}
			Judge(now, group, deadAfter)
		}
		return []State{group[0].State(), group[1].State()}
	}
	if states := rounds(40, 300*time.Millisecond); !slices.Equal(states, []State{Up, Up}) {
		t.Errorf("while all are late now and then, the two are %v", states)
	}
	if states := rounds(60, 0); !slices.Equal(states, []State{Weak, Slow}) {
		t.Errorf("half a minute later they are %v", states)
	}
}

func TestAmongNoisyPollsADiskIsSlowOnlyIfItsAccessesAreLongerThanTheNoise(t *testing.T) {
	for access, want := range map[time.Duration]State{90 * ms: Up, 400 * ms: Slow} {
		group, now := []*Peer{New(Standing{}), New(Standing{}), New(Standing{})}, time.Unix(1, 0)
		for i, access := range []time.Duration{access, 0, 0} {
			group[i].Observe(now, Observation{Answered: true, Took: 300*ms + access, Access: access}, deadAfter)
		}
		if Judge(now, group, deadAfter); group[0].State() != want {
			t.Errorf("with accesses of %v it is %v", access, group[0].State())
		}
	}
}

func TestADiskStaysWeakUntilItIsClearlyWell(t *testing.T) {
	group, now := []*Peer{New(Standing{}), New(Standing{}), New(Standing{})}, time.Unix(1, 0)
	for _, step := range []struct {
		own  float64
		want State
	}{{140e6, Up}, {130e6, Weak}, {140e6, Weak}, {170e6, Up}} {
		for i, rate := range []float64{step.own, 900e6, 900e6} { // rationed disks that are underused
			group[i].Observe(now, Observation{Answered: true, Rate: rate}, deadAfter)
		}
		if Judge(now, group, deadAfter); group[0].State() != step.want {
			t.Errorf("at %.0f it is %v, want %v", step.own, group[0].State(), step.want)
		}
	}
}

// As on a machine that is short of processors: most answers are quick, and any peer may take seconds twice in a row.
func TestNobodyIsBlamedWhileAllAreLateNowAndThen(t *testing.T) {
	var table Table
	group, now := make([]*Peer, 16), time.Unix(1, 0)
	for i := range group {
		group[i] = New(Standing{})
	}
	round := func(took func(peer int) time.Duration) {
		now = now.Add(pollEvery)
		for i, p := range group {
			o := Observation{Answered: true, Took: took(i)}
			p.Observe(now, o, deadAfter)
			table.Probed(now, fmt.Sprint(i), o, false)
		}
		Judge(now, group, deadAfter)
	}
	for n := range 100 {
		round(func(peer int) time.Duration {
			if peer == n/2%len(group) {
				return 2 * time.Second
			}
			return time.Millisecond
		})
		if n > 20 && slices.ContainsFunc(group, func(p *Peer) bool { return p.State() != Up }) {
			t.Fatalf("in round %d a peer is not up", n)
		}
	}
	if group[0].Patience() < 2*AnswerLimit || table.ProbeLimit(now) < 2*AnswerLimit {
		t.Errorf("a poll may take %v, and a probe %v", group[0].Patience(), table.ProbeLimit(now))
	}
	for range 60 {
		round(func(peer int) time.Duration { return time.Millisecond + time.Duration(peer/15)*time.Second })
	}
	if group[15].State() != Slow || group[15].Patience() != AnswerLimit || table.ProbeLimit(now) != LeastProbeLimit {
		t.Errorf("with one late peer it is %v, a poll may take %v, and a probe %v", group[15].State(), group[15].Patience(), table.ProbeLimit(now))
	}
}

func TestADiskIsHungOnlyBesideThoseThatGetOn(t *testing.T) {
	for name, c := range map[string]struct {
		othersTake time.Duration // over each call
		want       State
	}{"the others are quick": {pollEvery, Absent}, "all are slow": {2 * time.Second, Up}, "all hang": {time.Hour, Absent}} {
		group := []*Peer{New(Standing{}), New(Standing{}), New(Standing{})}
		for stalled := time.Duration(0); stalled <= 3*time.Second; stalled += pollEvery {
			now := time.Unix(1, 0).Add(stalled)
			group[0].Observe(now, Observation{Answered: true, Stalled: stalled}, deadAfter)
			for _, p := range group[1:] {
				p.Observe(now, Observation{Answered: true, Stalled: stalled % c.othersTake}, deadAfter)
			}
			Judge(now, group, deadAfter)
		}
		if got := group[0].State(); got != c.want {
			t.Errorf("%s: a disk that has stalled for 3 s is %v", name, got)
		}
	}
}

// A machine freezes again and again, so its polls time out instead of being refused. It is absent for far more than two
// thirds of the time, and so must come to count as dead.
func TestAPeerThatIsFrozenMostOfTheTimeDies(t *testing.T) {
	const s = time.Second
	for _, c := range []struct{ frozen, awake time.Duration }{{10 * s, s}, {16 * s, 4 * s}, {30 * s, 10 * s}} {
		p, start := New(Standing{}), time.Unix(1, 0)
		group := []*Peer{p, New(Standing{}), New(Standing{})}
		var at time.Duration
		for ; at < 60*deadAfter && p.State() != Dead; at += pollEvery {
			// As the healer polls: a call waits for the peer to wake, and for AnswerLimit at most.
			outcome := well
			if phase := at % (c.frozen + c.awake); phase >= c.awake {
				wait := c.frozen + c.awake - phase
				outcome = Observation{Answered: wait < AnswerLimit, Took: min(wait, AnswerLimit)}
				at += outcome.Took
			}
			now := start.Add(at)
			p.Observe(now, outcome, deadAfter)
			group[1].Observe(now, well, deadAfter)
			group[2].Observe(now, well, deadAfter)
			Judge(now, group, deadAfter)
		}
		if p.State() != Dead {
			t.Errorf("frozen for %v and awake for %v in turn, it is not dead after 60 times dead_after, and its account is %v",
				c.frozen, c.awake, p.Absence(start.Add(at)))
		}
	}
}

func TestAPeerDiesEarlyOnlyBesideOneThatFailedAtTheSameMoment(t *testing.T) {
	const deadAfter = 15 * time.Minute
	group, start := []*Peer{New(Standing{}), New(Standing{}), New(Standing{})}, time.Unix(1, 0)
	for at := time.Duration(0); group[0].State() != Dead; at += pollEvery {
		for i, fails := range []time.Duration{time.Second, 3 * time.Second, time.Minute} {
			group[i].Observe(start.Add(at), Observation{Answered: at < fails}, deadAfter)
		}
		Judge(start.Add(at), group, deadAfter)
	}
	if group[1].State() != Dead || group[2].State() != Absent {
		t.Errorf("one that failed 2 s later is %v, and one that failed a minute later is %v", group[1].State(), group[2].State())
	}
}

func TestOnlyTheWorstFewOfAGroupAreSlow(t *testing.T) {
	now := time.Unix(1, 0)
	var group []*Peer
	for i := range 42 {
		o := well
		if i < 20 {
			o.Access = time.Duration(100+i) * time.Millisecond
		}
		group = append(group, New(Standing{}))
		group[i].Observe(now, o, deadAfter)
	}
	Judge(now, group, deadAfter)
	for i, p := range group {
		if slow := i >= 13 && i < 20; slow != (p.State() == Slow) {
			t.Errorf("peer %d is %v", i, p.State())
		}
	}
}

func TestAVerdictHasLastedOnlySinceItsLastBreak(t *testing.T) {
	group, now := []*Peer{New(Standing{}), New(Standing{}), New(Standing{})}, time.Unix(1, 0)
	var lasted []time.Duration
	for _, own := range []float64{100e6, 100e6, 100e6, 200e6, 100e6} {
		now = now.Add(time.Minute)
		for i, rate := range []float64{own, 200e6, 200e6} {
			group[i].Observe(now, Observation{Answered: true, Rate: rate}, deadAfter)
		}
		Judge(now, group, deadAfter)
		lasted = append(lasted, group[0].Ailed(now))
	}
	if fmt.Sprint(lasted) != "[0s 1m0s 2m0s 0s 1m0s]" {
		t.Errorf("it has ailed for %v", lasted)
	}
}

// Only the first disk has had enough calls since then for the median of its last fifteen to show it.
func TestTheBusiestDiskIsNotSlowWhenAllHaveJustTurnedSo(t *testing.T) {
	const was, is = 8 * time.Millisecond, 320 * time.Millisecond
	for _, others := range []time.Duration{is, was} {
		group, now := []*Peer{New(Standing{}), New(Standing{}), New(Standing{})}, time.Unix(1, 0)
		for range 4 {
			now = now.Add(time.Second)
			group[0].Observe(now, Observation{Answered: true, Took: 2 * is, Access: 2 * is, LatestAccess: is}, deadAfter)
			for _, p := range group[1:] {
				p.Observe(now, Observation{Answered: true, Took: was, Access: was, LatestAccess: others}, deadAfter)
			}
			Judge(now, group, deadAfter)
		}
		if state := group[0].State(); state == Slow != (others == was) {
			t.Errorf("beside disks whose last accesses took %v, it is %v", others, state)
		}
	}
}
