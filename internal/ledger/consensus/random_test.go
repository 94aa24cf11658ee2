package consensus

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

var (
	histories = flag.Uint64("histories", 400, "how many random histories to run")
	firstSeed = flag.Uint64("seed", 0, "the seed of the first")
)

// storm is a world with faults. Each seed has its own mix of them.
type storm struct {
	*world
	*rand.Rand
}

func (s storm) any() *ledger { return s.ledgers[s.IntN(len(s.ledgers))] }

func (s storm) some() (some []*ledger) {
	for _, i := range s.Perm(len(s.ledgers))[:1+s.IntN(len(s.ledgers))] {
		some = append(some, s.ledgers[i])
	}
	return some
}

// faults each take a ledger that is running.
var faults = []func(storm, *ledger){
	storm.rollBackEtcd, storm.rollBackEtcd, storm.partition, storm.partition, storm.restartOnOldDisk, storm.changeVoters,
	func(s storm, l *ledger) { clear(s.cut) },
	func(s storm, l *ledger) { s.cut[[2]ID{l.id, s.any().id}] = true },
	func(s storm, l *ledger) { l.deaf = !l.deaf && s.IntN(2) == 0 },
	func(s storm, l *ledger) { l.closeWatch() },
	func(s storm, l *ledger) { l.delivered++ },
	func(s storm, l *ledger) { l.stop() },
	func(s storm, l *ledger) {
		if !l.forgot {
			l.Trust()
		}
	},
	func(s storm, l *ledger) { // Time decides nothing, so a campaign may begin at any moment.
		if !l.recovering && slices.Contains(l.members().all(), l.id) {
			l.beginCampaign()
		}
	},
}

// rollBackEtcd starts a copy of etcd for some ledgers or all. Their old watches may go on for a while.
func (s storm) rollBackEtcd(l *ledger) {
	kept := max(0, len(l.etcd.events)-[]int{0, 1, 3, 1 << 30}[s.IntN(4)])
	h := &history{slices.Clone(l.etcd.events[:kept])}
	for _, moved := range s.some() {
		moved.etcd = h
		if s.IntN(4) > 0 {
			moved.closeWatch()
		}
	}
}

// rollBackMostOfEtcd leaves a ledger's member running.
func (s storm) rollBackMostOfEtcd(l *ledger) {
	if l.following() && l.delivered < len(l.watched.events) {
		s.tangled = s.tangled || s.mayFork
		s.isolate(l)
		s.rollBackUnder(l.watched, l.delivered)
	}
}

func (s storm) partition(*ledger) {
	clear(s.cut)
	s.isolate(s.some()...)
}

func (s storm) restartOnOldDisk(l *ledger) {
	if slices.ContainsFunc(s.ledgers, func(other *ledger) bool { return other.forgot && other != l }) {
		return
	}
	l.disk, l.forgot = disk{perFetch: l.disk.perFetch}, true
	if age := s.IntN(4); age < len(l.copies) && s.IntN(8) > 0 {
		l.disk = l.copies[len(l.copies)-1-age].clone()
	}
	s.start(l)
	s.tangled = true
}

func (s storm) changeVoters(l *ledger) {
	var voters []ID
	for _, i := range s.Perm(len(s.ledgers)) {
		voters = append(voters, s.ledgers[i].id)
	}
	if l.ChangeVoters(voters[:max(fewestVoters, len(voters)-s.IntN(4))], 1) == nil {
		s.tangled = true
	}
}

// carry delivers, loses or repeats some of the packets for one ledger, or for etcd.
func (s storm) carry(to *ledger) {
	var due []packet
	s.packets = slices.DeleteFunc(s.packets, func(p packet) bool {
		if p.to != to {
			return false
		}
		luck := s.IntN(40)
		if luck == 0 {
			p.drop()
			return true
		}
		if luck < 8 || s.held(p) {
			return false
		}
		due = append(due, p)
		return luck > 8
	})
	for _, p := range due {
		p.deliver()
	}
}

func (s storm) rage(steps int) {
	var mix []func(storm, *ledger)
	for _, fault := range faults {
		mix = append(mix, slices.Repeat([]func(storm, *ledger){fault}, []int{0, 1, 1, 4}[s.IntN(4)])...)
	}
	if s.IntN(3) == 0 {
		mix = append(mix, storm.rollBackMostOfEtcd)
	}
	calm := 3 << s.IntN(4)
	for range steps {
		l := s.any()
		if l.Machine == nil {
			if s.IntN(4) == 0 {
				s.start(l)
			}
			continue
		}
		if s.IntN(calm) == 0 && len(mix) > 0 {
			mix[s.IntN(len(mix))](s, l)
			continue
		}
		s.step(l)
	}
}

func (s storm) step(l *ledger) {
	if l.watched == nil {
		l.openWatch(s.IntN(6))
	}
	switch s.IntN(8) {
	case 0, 1:
		s.tick(l)
	case 2:
		s.propose(l)
	case 3:
		l.copies = append(l.copies[max(0, len(l.copies)-3):], l.disk.clone())
	case 4, 5:
		if s.reading {
			s.read(l)
		}
	}
	s.carry(nil)
	s.carry(l)
	l.hear(s.IntN(5))
	s.act(l)
}

// calmDown ends all faults, and demands that every ledger then recovers, follows and serves.
func (s storm) calmDown() {
	clear(s.cut)
	for _, l := range s.ledgers {
		if l.Machine == nil {
			s.start(l)
		}
		if s.mayFork && !l.forgot {
			l.Trust() // for all that it can tell by itself, it may have vouched for the other branch
		}
		l.etcd, l.deaf, l.disk.perFetch = s.ledgers[0].etcd, false, 64 // An old watch stays open, and is silent.
	}
	if s.mayFork && s.tangled {
		s.run(60) // Nobody may be able to tell which branch is stable, and then the log must wait.
		return
	}
	for _, l := range s.ledgers {
		if !s.serves(l, 600) {
			s.t.Fatalf("%s: ledger %v does not serve a minute after the last fault:%s", s.name, l.id, s.statuses())
		}
	}
	for _, l := range s.ledgers {
		if !s.within(300, func() bool { return l.following() && !l.recovering && !l.members().changing() }) {
			s.t.Fatalf("%s: ledger %v does not come to rest:%s", s.name, l.id, s.statuses())
		}
	}
}

func TestRandomHistories(t *testing.T) {
	t.Parallel()
	var entries, epochs, changes uint64
	for seed := *firstSeed; seed < *firstSeed+*histories; seed++ {
		r := rand.New(rand.NewPCG(seed, 0))
		s := storm{newWorld(t, []int{3, 3, 4, 5}[r.IntN(4)], []int{0, 0, 1, 3}[r.IntN(4)]), r}
		s.name = fmt.Sprint("seed ", seed)
		if r.IntN(8) > 0 {
			s.serves(s.any(), 100)
		}
		for _, l := range s.ledgers {
			l.disk.perFetch = 1 << r.IntN(6)
		}
		before := len(s.chain)
		s.rage(1500)
		for i := max(1, before); i < len(s.chain); i++ {
			entries++
			if e := s.chain[i]; e.Epoch != s.chain[i-1].Epoch {
				epochs++
			} else if e.Members != nil {
				changes++
			}
		}
		s.calmDown()
	}
	t.Logf("stable amid the faults: %d entries, %d epochs and %d changes of the members", entries, epochs, changes)
	if min(entries/20, epochs, changes) < *histories/2 {
		t.Error("too little happened to prove anything")
	}
}
