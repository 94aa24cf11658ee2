package health

import (
	"maps"
	"slices"
	"testing"
	"time"
)

const ms = time.Millisecond

// calling is a process that sends each of eight peers a small and a large call in every round, and then its trials.
type calling struct {
	Group[int]
	now    time.Time
	trials int
}

// cost is what a call of so many bytes takes a peer, apart from its disk.
type cost func(peer, bytes int) time.Duration

func sound(_, bytes int) time.Duration { return ms + time.Duration(bytes)*10*time.Nanosecond }

// narrow is sound, but for peer 0, which moves a megabyte a second.
func narrow(peer, bytes int) time.Duration {
	if peer == 0 {
		return time.Duration(bytes) * time.Microsecond
	}
	return sound(peer, bytes)
}

// rounds gives the peers that are late after some, which leave those out.
func (c *calling) rounds(n int, takes cost, disk func(peer int) time.Duration) []int {
	c.now = c.now.Add(time.Second)
	for range n {
		late := c.Judge(c.now)
		for peer := range 8 {
			for _, bytes := range []int{200 << 10, 1000} {
				if late[peer] == 0 {
					s := Sample{Bytes: bytes, Took: takes(peer, bytes) + disk(peer), Excused: disk(peer)}
					c.now = c.now.Add(takes(peer, bytes))
					c.Served(c.now, peer, s)
				}
			}
		}
		for _, t := range c.Trials(c.now, 256<<10, func(Trial[int]) (time.Duration, bool) { return 0, true }) {
			c.trials, c.now = c.trials+1, c.now.Add(2*takes(t.Peer, t.Bytes))
			c.Tried(c.now, t, false)
		}
		c.now = c.now.Add(250 * ms)
	}
	return slices.Sorted(maps.Keys(c.Judge(c.now)))
}

func idle(int) time.Duration { return 0 }

func TestAPeerThatIsSlowOnlyWithMuchToMoveIsLateUntilTrialsShowThatItIsWell(t *testing.T) {
	for _, trialsDecide := range []bool{false, true} {
		c := calling{Group: Group[int]{TrialsDecide: trialsDecide}}
		c.rounds(2, sound, idle)
		for _, rounds := range []int{2, 200} {
			if late := c.rounds(rounds, narrow, idle); !slices.Equal(late, []int{0}) {
				t.Errorf("after %d more rounds the late peers are %v", rounds, late)
			}
		}
		if late := c.rounds(16, sound, idle); late != nil {
			t.Errorf("4 s after it has recovered the late peers are %v", late)
		}
		before := c.trials
		if c.rounds(10, sound, idle); c.trials > before+1 {
			t.Errorf("%d trials were sent while all were well", c.trials-before)
		}
	}
}

func TestNoPeerIsLateForItsDiskOrWhenAllAre(t *testing.T) {
	var c calling
	hot := func(peer int) time.Duration { return time.Duration(peer/7) * 3 * time.Second }
	if late := c.rounds(10, sound, hot); late != nil || c.trials > 0 {
		t.Errorf("with one busy disk, %v are late and %d trials were sent", late, c.trials)
	}
	if late := c.rounds(10, func(_, bytes int) time.Duration { return narrow(0, bytes) }, idle); late != nil {
		t.Errorf("behind the caller's own narrow port, %v are late", late)
	}
}

func TestNoTrialAddsToTheLoadWhileAllPeersAreLateNowAndThen(t *testing.T) {
	var c calling
	calls := 0
	starved := func(peer, bytes int) time.Duration {
		if calls++; calls%5 == 0 {
			return 300 * ms
		}
		return sound(peer, bytes)
	}
	c.rounds(5, starved, idle)
	before := c.trials
	if late := c.rounds(40, starved, idle); late != nil || c.trials > before {
		t.Errorf("%v are late, and %d trials were sent", late, c.trials-before)
	}
}

func TestCallsThatMeetOneHitchTogetherMakeNoPeerLate(t *testing.T) {
	var c calling
	c.rounds(2, sound, idle)
	for range 5 {
		c.Served(c.now, 0, Sample{Bytes: 1000, Took: 2 * time.Second})
	}
	if late := c.Judge(c.now); late != nil {
		t.Errorf("%v are late", late)
	}
}

func TestASiteIsLateIfItsDisksAreSlowBesideOtherSites(t *testing.T) {
	for name, c := range map[string]struct {
		disks  [3]time.Duration
		others time.Duration
		late   bool
	}{
		"all its disks are slow":     {[3]time.Duration{80 * ms, 90 * ms, 70 * ms}, 0, true},
		"one of them is":             {[3]time.Duration{8 * ms, 900 * ms, 9 * ms}, 0, false},
		"it spins, and others don't": {[3]time.Duration{25 * ms, 30 * ms, 25 * ms}, 0, false},
		"all sites are as slow":      {[3]time.Duration{80 * ms, 90 * ms, 70 * ms}, 60 * ms, false},
	} {
		var group []*Peer
		for _, access := range c.disks {
			p := New(Standing{})
			p.Observe(time.Unix(1, 0), Observation{Answered: true, LatestAccess: access}, time.Hour)
			group = append(group, p)
		}
		if by := DiskDelay(SiteAccess(group, 0), []time.Duration{c.others, c.others, c.others}); by > 0 != c.late {
			t.Errorf("%s: it is late by %v", name, by)
		}
	}
}

func TestAPeerThatWasAbsentIsNotLateWhenItReturns(t *testing.T) {
	var c calling
	c.rounds(2, sound, idle)
	c.Doubt(c.now, 0, 1000)
	trials := c.Trials(c.now, 1000, func(Trial[int]) (time.Duration, bool) { return 0, true })
	if c.now = c.now.Add(2 * time.Second); len(trials) != 1 || c.Judge(c.now)[0] == 0 {
		t.Fatalf("it is not late while %v go unanswered", trials)
	}
	c.Forget(0)
	if c.Tried(c.now, trials[0], false); c.Judge(c.now) != nil {
		t.Error("it is still late")
	}
}
