package meta

import (
	"context"
	"errors"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
)

// Raft stops with the disk, and etcd then names its last leader for ever. So a member's word counts only while its work
// is seen to end: the writes of the state file, which come every few seconds, and the entries that the group commits.
//
// A hung member is late, and does not fail. Clients and peers then do without it if they can, and wait if every disk has stalled.

const hungAfter = 5 * time.Second

var errHung = errors.New("its disk does not answer")

// standstill measures for how long work has been waiting at one position. It is shown that once a second, and counts
// those looks and not the clock, so that a pause of the whole process is no stall.
type standstill struct {
	position uint64
	lasted   time.Duration
}

func (s *standstill) note(position uint64, waiting bool) time.Duration {
	s.lasted += time.Second
	if !waiting || position != s.position {
		*s = standstill{position: position}
	}
	return s.lasted
}

// watchProgress keeps m.hung up to date.
func (m *member) watchProgress(ctx context.Context) {
	var memberState, log standstill
	for pace.Sleep(ctx, time.Second) == nil {
		steps := m.memberStateSteps.Load()
		hung := max(memberState.note(steps, steps%2 == 1), log.note(m.applying())) >= hungAfter
		if was := m.hung.Swap(hung); hung && !was {
			m.Log.Error("not answering, since its disk does not; check this machine's disk")
		}
	}
}

// applying goes by Raft's own commit index, which moves on while the log is stuck in a write.
func (m *member) applying() (applied uint64, waiting bool) {
	_, run := m.snapshot()
	if run == nil || !run.serving.Load() {
		return 0, false
	}
	status, err := run.status()
	applied = run.AppliedIndex()
	return applied, err == nil && applied < status.Commit
}

// crashIfStuck ends a serving member that no longer applies its log. A flipped bit can send bbolt round a
// circle of pages while Raft goes on, even as the leader, and only a new process gets out of that.
func (r *run) crashIfStuck(ctx context.Context) error {
	if stalls(ctx, func() (uint64, bool) {
		applied := r.AppliedIndex()
		return applied, r.serving.Load() && applied < r.CommittedIndex()
	}) {
		panic("etcd has stopped applying its log; the member will replace its database at its next start")
	}
	return nil
}

// stalls returns true once work has been waiting at one position for stuckAfter, or false when ctx ends.
func stalls(ctx context.Context, look func() (position uint64, waiting bool)) bool {
	var s standstill
	for pace.Sleep(ctx, time.Second) == nil {
		if s.note(look()) >= stuckAfter {
			return true
		}
	}
	return false
}
