package meta

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/meta/disk"
	"github.com/regrow-archive/regrow/internal/meta/guard"
	"github.com/regrow-archive/regrow/internal/rpc/pace"
)

const (
	scrubEvery  = 5 * time.Second // at the most
	logEvery    = 15 * time.Second
	hashRate    = 1 << 20         // bytes a second, on average: hashing holds up the member's writes
	defragTurn  = 2 * time.Minute // members take turns by the clock
	defragAbove = 64 << 20        // bytes to be gained
)

// chore is work that a member does with its client port closed.
type chore func(context.Context, *run) error

// awaitChore watches over a serving member. It returns nil when ctx ends.
func (m *member) awaitChore(ctx context.Context, run *run) chore {
	var readLogAt, hashAt time.Time
	for applied := run.AppliedIndex(); pace.Sleep(ctx, scrubEvery) == nil; applied = run.AppliedIndex() {
		if m.needsDefrag(run) && m.spared(ctx) {
			return m.defrag
		}
		if began := time.Now(); began.After(readLogAt) {
			if err := m.checkLog(ctx, applied); err != nil && m.spared(ctx) {
				m.Log.Error("the log is damaged; check this machine's disk", "err", err)
				return m.giveUp
			}
			readLogAt = began.Add(logEvery)
		}
		if began := time.Now(); began.After(hashAt) && len(m.peers()) > 0 {
			own, err := hash(run, 0)
			took := time.Since(began)
			hashAt = began.Add(time.Duration(run.Backend().SizeInUse()/hashRate) * time.Second)
			peers := m.peers()
			peer := peers[rand.IntN(len(peers))].Name
			other, silent := call[mvcc.KeyValueHash](ctx, m.caller, peer, "digest", askTimeout+4*took, own.Revision)
			if (err != nil || silent == nil && other != own) && m.compare(ctx, run, askTimeout) == outvoted {
				return m.verify
			}
		}
	}
	return nil
}

// checkLog reads the log back. etcd would not until it restarts, and rot that had gathered unseen on
// three members would then stop the group for good.
func (m *member) checkLog(ctx context.Context, applied uint64) (err error) {
	for range 3 { // a record that is being written looks damaged
		var log disk.Log
		if log, err = m.folder.Tail(); err == nil && log.Last.Index < applied {
			err = fmt.Errorf("it ends at entry %d, before %d", log.Last.Index, applied)
		}
		if err == nil || pace.Sleep(ctx, retryPause) != nil {
			return nil
		}
	}
	return err
}

// giveUp has the member replace its files by a copy from the leader.
func (m *member) giveUp(context.Context, *run) error {
	m.doubtful = true
	return errReenter
}

type verdict int

const (
	undecided verdict = iota
	confirmed
	outvoted
)

// compare sets the member's database beside those of all its peers.
func (m *member) compare(ctx context.Context, run *run, timeout time.Duration) verdict {
	if run.readIndex(ctx) != nil { // or it might lack a compaction that its peers have
		return undecided
	}
	began := time.Now()
	own, err := hash(run, 0)
	if err != nil {
		return outvoted
	}
	timeout += 4 * time.Since(began)
	others := callAll[mvcc.KeyValueHash](ctx, m.caller, "digest", timeout, own.Revision)
	switch {
	case guard.Outvoted(own, run.current.Load(), others):
		return outvoted
	case slices.Contains(others, own) || m.seats() < 3:
		return confirmed
	}
	return undecided
}

// verify returns nil once a peer has the same database. A member that is outvoted twice running (once
// may be a compaction at that moment) gives its database up, as soon as the group can spare it.
func (m *member) verify(ctx context.Context, run *run) error {
	w := watch{first: time.Now()}
	for strikes := 0; ; {
		switch m.compare(ctx, run, w.timeout()) {
		case confirmed:
			return nil
		case undecided:
			strikes = 0
		case outvoted:
			if strikes++; strikes == 2 {
				m.Log.Error("the database differs from its peers'; check this machine's disk and memory")
			}
		}
		if strikes >= 2 && (!run.current.Load() || m.spared(ctx)) {
			return m.giveUp(ctx, run)
		}
		if pace.Sleep(ctx, min(time.Duration(1+strikes)*retryPause, scrubEvery)) != nil {
			return ctx.Err()
		}
	}
}

// digest hashes a voter's database as it was at a revision. If the group has never reached that
// revision, the asker is wrong, and gets a hash that cannot equal its own.
func (m *member) digest(ctx context.Context, _ string, revision int64) (mvcc.KeyValueHash, error) {
	_, run := m.snapshot()
	if run == nil || !run.current.Load() {
		return mvcc.KeyValueHash{}, errStopped
	}
	if err := run.readIndex(ctx); err != nil {
		return mvcc.KeyValueHash{}, err
	}
	h, err := hash(run, revision)
	if errors.Is(err, mvcc.ErrFutureRev) {
		return mvcc.KeyValueHash{}, nil
	}
	return h, err
}

// hash takes zero for the latest revision.
func hash(run *run, revision int64) (mvcc.KeyValueHash, error) {
	if revision == run.KV().Rev() {
		// Asked by number, etcd may answer from a cache that it fills when it compacts, and loses when it stops.
		if h, _, err := run.KV().HashStorage().HashByRev(0); err != nil || h.Revision == revision {
			return h, err
		}
	}
	h, _, err := run.KV().HashStorage().HashByRev(revision)
	return h, err
}

// spared says whether the group has a quorum without this member.
func (m *member) spared(ctx context.Context) bool {
	reports := callAll[guard.Report](ctx, m.caller, "report", askTimeout, struct{}{})
	reports = slices.DeleteFunc(reports, func(r guard.Report) bool { return !r.Current })
	return len(reports) >= guard.Quorum(m.seats()) || m.seats() < 3
}

func (m *member) needsDefrag(run *run) bool {
	turn := int(time.Now().UnixNano() / int64(defragTurn) % int64(len(m.group.Members)))
	mine := slices.IndexFunc(m.group.Members, func(p *topology.Process) bool { return p.Name == m.Self.Name })
	size, used := run.Backend().Size(), run.Backend().SizeInUse()
	return turn == mine && size-used > defragAbove && (size > 2*used || size > quotaBytes*9/10)
}

// defrag gives the database's free pages back, and lifts the alarm that a full one raised.
func (m *member) defrag(ctx context.Context, run *run) error {
	before := run.Backend().Size()
	if err := run.Defragment(); err != nil {
		m.Log.Warn("could not defragment the database; check the disk's free space", "err", err)
		return nil
	}
	m.Log.Info("defragmented the database", "before", before, "after", run.Backend().Size())
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	for _, alarm := range run.Alarms() {
		if alarm.Alarm == pb.AlarmType_NOSPACE {
			// Any member that is still full raises it again with the next write.
			lift := &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm}
			if _, err := run.Alarm(ctx, lift); err != nil {
				m.Log.Warn("could not lift the alarm of a full database", "err", err)
			}
		}
	}
	return nil
}
