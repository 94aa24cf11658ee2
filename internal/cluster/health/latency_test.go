package health

import (
	"testing"
	"time"
)

// probed is a peer that is asked twice a second, and judged beside quiet ones.
type probed struct {
	Latency
	now time.Time
}

func newProbed(usual time.Duration) *probed {
	p := &probed{now: time.Unix(1e9, 0)}
	p.answers(usual, usual, usual)
	return p
}

// answers gives the judgement after the last.
func (p *probed) answers(took ...time.Duration) (late time.Duration) {
	for _, d := range took {
		p.Asked(p.now)
		p.Answered(p.now.Add(d), d)
		late = p.Judge(p.now.Add(d), 0)
		p.now = p.now.Add(max(d, 500*time.Millisecond))
	}
	return late
}

func TestAPeerIsLateBesideItsOwnUsualTime(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		usual time.Duration
		then  []time.Duration
		want  time.Duration
	}{
		"far away":             {250 * ms, []time.Duration{260 * ms, 270 * ms}, 0},
		"one packet lost":      {30 * ms, []time.Duration{330 * ms}, 0},
		"a little late":        {30 * ms, []time.Duration{90 * ms, 90 * ms}, 0},
		"late twice":           {30 * ms, []time.Duration{130 * ms, 140 * ms}, 100 * ms},
		"very late once":       {30 * ms, []time.Duration{1030 * ms}, 600 * ms},
		"late from the outset": {900 * ms, nil, 600 * ms},
	} {
		p := newProbed(c.usual)
		if p.answers(c.then...); p.Late(p.now) != c.want {
			t.Errorf("%s: it is late by %v, want %v", name, p.Late(p.now), c.want)
		}
	}
}

func TestAPeerIsLateBeforeItsAnswerHasComeButNotIfItRefuses(t *testing.T) {
	p := newProbed(30 * time.Millisecond)
	p.Asked(p.now)
	if late := p.Judge(p.now.Add(time.Second), 0); late != 570*time.Millisecond {
		t.Errorf("after a second's wait it is late by %v", late)
	}
	p.Refused()
	p.now = p.now.Add(time.Minute)
	if late := p.answers(2 * time.Second); late != 0 {
		t.Errorf("its first answer after a restart makes it late by %v", late)
	}
}

func TestAPeerThatRelapsesIsHeldOutForLongerEachTime(t *testing.T) {
	const quick = 30 * time.Millisecond
	p := newProbed(quick)
	held := func() time.Duration {
		p.answers(2 * time.Second)
		began := p.now
		for p.answers(quick) > 0 {
		}
		return p.now.Sub(began)
	}
	for _, seconds := range []time.Duration{3, 6, 12, 24, 48, 96, 120, 120} {
		if got := held(); (got - seconds*time.Second).Abs() > time.Second {
			t.Fatalf("it was held out for %v, want %d s", got, seconds)
		}
	}
	p.now = p.now.Add(2 * relapseWindow)
	if got := held(); got > firstHold+time.Second {
		t.Errorf("after a long calm it was held out for %v", got)
	}
}

func TestNobodyIsLateWhenMostSitesAre(t *testing.T) {
	sites := [][]string{{"a"}, {"b"}, {"c1", "c2", "c3", "c4", "c5"}, {"d"}}
	for slowFrom, want := range []int{0, 0, 6, 1} {
		var table Table
		now := time.Unix(1e9, 0)
		for round := range 6 {
			now = now.Add(time.Second)
			for i, peers := range sites {
				o := Observation{Answered: true, Took: time.Millisecond}
				if round > 2 && i >= slowFrom {
					o.Took = 600 * time.Millisecond
				}
				for _, peer := range peers {
					table.Probed(now, peer, o, false)
				}
			}
			table.JudgeLatencies(now, sites)
		}
		late := 0
		for peer := range table.peers {
			late += int(min(table.Latency(peer).Late(now), 1))
		}
		if late != want {
			t.Errorf("with %d slow sites of 4, %d peers are late, want %d", 4-slowFrom, late, want)
		}
	}
}

func TestADiskThatTakesFiveTimesAsLongAsItsPeersIsSlow(t *testing.T) {
	for access, want := range map[time.Duration]State{30 * time.Millisecond: Up, 80 * time.Millisecond: Slow} {
		group, now := []*Peer{New(Standing{}), New(Standing{}), New(Standing{})}, time.Unix(1e9, 0)
		for i, took := range []time.Duration{access, 8 * time.Millisecond, 9 * time.Millisecond} {
			group[i].Observe(now, Observation{Answered: true, Took: took, Access: took}, time.Hour)
		}
		if Judge(now, group, time.Hour); group[0].State() != want || group[1].State() != Up {
			t.Errorf("a disk that takes %v is %v, want %v", access, group[0].State(), want)
		}
	}
}

func TestAPeerThatIsLateForEveryOtherProbeIsLate(t *testing.T) {
	const quick, late = time.Millisecond, 301 * time.Millisecond
	if by := newProbed(quick).answers(late, quick, late); by != late-quick {
		t.Errorf("it is late by %v", by)
	}
	if by := newProbed(quick).answers(late, quick, quick, quick, quick, late); by != 0 {
		t.Errorf("after two hitches that were seconds apart it is late by %v", by)
	}
}

func TestASpellOfStarvationIsOneRelapse(t *testing.T) {
	const quick = 30 * time.Millisecond
	p := newProbed(quick)
	for range 6 {
		p.answers(700*time.Millisecond, quick, quick)
	}
	if late := p.answers(quick, quick, quick, quick, quick, quick, quick); late > 0 {
		t.Errorf("it is still held out, for %v in all", p.hold)
	}
}
