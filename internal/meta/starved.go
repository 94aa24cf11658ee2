package meta

import (
	"context"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
)

// Raft keeps a leader for as long as a heartbeat gets out every second, and every commit waits for it. So each member times
// its own waking from sleep, and a leader that is late beside its peers hands over. Where all are starved it stays.

// watchSelf keeps m.noise up to date.
func (m *member) watchSelf(ctx context.Context, run *run) error {
	var own health.Latency
	for asleep := time.Now(); pace.Sleep(ctx, etcdport.ProbeEvery) == nil; asleep = time.Now() {
		now := time.Now()
		own.Served(now, 0, now.Sub(asleep)-etcdport.ProbeEvery)
		m.noise.Store(int64(own.Noise(now)))
		if own.Delay(now) <= health.Noticeable || run.Leader() != run.MemberID() || !run.serving.Load() {
			continue
		}
		if heirs := promptBeside(own.Delay(now), callAll[promptness](ctx, m.caller, "promptness", askTimeout, struct{}{})); heirs != nil {
			m.Log.Warn("handing over the leadership, since this process is starved; check this machine's processors", "late", own.Delay(now))
			m.handOverTo(run, heirs)
		}
	}
	return nil
}

// promptness is a member's word on how late it has lately been.
type promptness struct {
	Name  string
	Noise time.Duration
}

func (m *member) promptness(context.Context, string, struct{}) (promptness, error) {
	return promptness{m.Self.Name, time.Duration(m.noise.Load())}, nil
}

// promptBeside names the peers beside which a delay is late, if those are most of them.
func promptBeside(delay time.Duration, peers []promptness) (names []string) {
	for _, p := range peers {
		if health.Outlying(delay, p.Noise) {
			names = append(names, p.Name)
		}
	}
	if 2*len(names) <= len(peers) {
		return nil
	}
	slices.Sort(names)
	return names
}
