package meta

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/regrow-archive/regrow/internal/meta/guard"
	"github.com/regrow-archive/regrow/internal/topology"
)

const (
	scrubEvery    = 5 * time.Second // at the most
	scrubRest     = 1000            // times as long as the last hash took: hashing holds up the member's writes
	digestTimeout = time.Minute
	defragTurn    = 2 * time.Minute // members take turns by the clock
	defragAbove   = 64 << 20        // bytes to be gained
)

// chore is work that a member does with its client port closed.
type chore func(context.Context, *run) error

// awaitChore watches over a serving member. It returns nil when ctx ends.
func (m *member) awaitChore(ctx context.Context, run *run) chore {
	var scrubAt time.Time
	for sleep(ctx, scrubEvery) {
		if m.needsDefrag(run) && m.spared(ctx) {
			return m.defrag
		}
		if time.Now().Before(scrubAt) || len(m.peers) == 0 {
			continue
		}
		began := time.Now()
		own, err := hash(run, 0)
		if err != nil {
			return m.verify
		}
		scrubAt = began.Add(scrubRest * time.Since(began))
		peer := m.peers[rand.IntN(len(m.peers))].Name
		other, err := call[mvcc.KeyValueHash](ctx, m.caller, peer, "digest", askTimeout+2*time.Since(began), own.Revision)
		if err == nil && other != own && m.compare(ctx, run) == outvoted {
			return m.verify
		}
	}
	return nil
}

type verdict int

const (
	undecided verdict = iota
	confirmed
	outvoted
)

// compare sets the member's database beside those of all its peers.
func (m *member) compare(ctx context.Context, run *run) verdict {
	if run.readIndex(ctx) != nil { // or it might lack a compaction that its peers have
		return undecided
	}
	began := time.Now()
	own, err := hash(run, 0)
	if err != nil {
		return outvoted
	}
	timeout := min(askTimeout+4*time.Since(began), digestTimeout)
	others := callAll[mvcc.KeyValueHash](ctx, m.caller, "digest", timeout, own.Revision)
	switch {
	case guard.Outvoted(own, run.current.Load(), others):
		return outvoted
	case slices.Contains(others, own) || len(m.peers) < 2:
		return confirmed
	}
	return undecided
}

// verify returns nil once a peer has the same database. A member that is outvoted twice running (once
// may be a compaction at that moment) gives its database up, as soon as the group can spare it.
func (m *member) verify(ctx context.Context, run *run) error {
	for strikes := 0; ; {
		switch m.compare(ctx, run) {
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
			m.doubtful = true
			return errReenter
		}
		if !sleep(ctx, min(time.Duration(1+strikes)*retryPause, scrubEvery)) {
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
	return len(reports) >= guard.Quorum(len(m.group.Members)) || len(m.peers) < 2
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
