package meta

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
	"github.com/regrow-archive/regrow/internal/meta/disk"
	"github.com/regrow-archive/regrow/internal/meta/guard"
)

const (
	logEvery    = 15 * time.Second
	defragTurn  = 2 * time.Minute // members take turns by the clock
	defragAbove = 64 << 20        // bytes to be gained
)

// chore is work that a member does with its client port closed.
type chore func(context.Context, *run) error

// awaitChore watches over a serving member. It returns nil when ctx ends.
func (m *member) awaitChore(ctx context.Context, run *run) chore {
	var readLogAt time.Time
	var scrubbed stretch
	for applied := run.AppliedIndex(); ; applied = run.AppliedIndex() {
		select {
		case <-ctx.Done():
			return nil
		case <-run.fetching:
			m.Log.Warn("not serving until it has fetched the database, since it missed too much")
			return catchUp
		case record := <-run.suspicion.records:
			// If a peer has the same, it was written so, and every member has acted alike.
			if _, err := m.confirm(ctx, run, record); errors.Is(err, errOutvoted) {
				return m.giveUp
			} else if err != nil {
				return nil
			}
			run.suspicion.open.Add(-1)
			continue
		case <-time.After(etcdport.ScrubEvery):
		}
		m.liftAlarms(ctx, run)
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
		scrubbed, _ = stretchFrom(run, scrubbed.To) // after an error the next round begins anew
		if m.scrub(ctx, run, scrubbed) == outvoted {
			return m.recheck(scrubbed)
		}
	}
}

// checkLog reads the log back. etcd would not until it restarts, and rot that had gathered unseen on
// three members would then stop the group for good.
func (m *member) checkLog(ctx context.Context, applied uint64) (err error) {
	for range 3 { // a record that is being written looks damaged
		var log disk.Log
		if log, err = m.folder.Tail(); err == nil && log.Last.Index < applied {
			err = fmt.Errorf("it ends at entry %d, before %d", log.Last.Index, applied)
		}
		if err == nil || disk.Hindered(err) || pace.Sleep(ctx, retryPause) != nil {
			return nil
		}
	}
	return err
}

// giveUp has the member replace its files by a copy from the leader.
func (m *member) giveUp(context.Context, *run) error {
	m.doubtful.Store(true)
	return errReenter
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
	now := usage{run.Backend().Size(), run.Backend().SizeInUse(), run.KV().FirstRev()}
	return turn == mine && worthDefrag(now, m.defragged, m.quota())
}

// usage is a database's size, how much of that is in pages that hold something, and its oldest revision.
type usage struct{ size, inUse, revision int64 }

// worthDefrag goes by the usage now, and after the last defragmentation. Deleted keys mostly leave pages half empty,
// which no figure shows. So a database near its quota is rewritten whenever it has grown, or at its limit, changed.
func worthDefrag(now, last usage, quota int64) bool {
	free, step := now.size-now.inUse, quota/32
	if now.size < quota/4*3 {
		return free > defragAbove && free > now.inUse
	}
	changed := now.revision-last.revision > quota>>16 // enough to have deleted a hundredth of it
	return free > step || now.size-last.size > step || changed && now.size >= topology.SoftLimit(quota)
}

// defrag gives the database's free space back.
func (m *member) defrag(_ context.Context, run *run) error {
	before := run.Backend().Size()
	defer func() { m.defragged = usage{size: run.Backend().Size(), revision: run.KV().FirstRev()} }()
	if err := run.Defragment(); err != nil {
		m.Log.Warn("could not defragment the database; check the disk's free space", "err", err)
		return nil
	}
	m.Log.Info("defragmented the database", "before", before, "after", run.Backend().Size())
	return nil
}

// liftAlarms lets the group write again once this member has room. It leaves an alarm to the peer that raised it, if
// that answers. A member that is still full raises it again with the next write.
func (m *member) liftAlarms(ctx context.Context, run *run) {
	if limit := hardLimit(m.quota()); len(run.Alarms()) == 0 || run.Backend().Size() > limit-limit/64 {
		return
	}
	present := callAll[guard.Report](ctx, m.caller, "report", askTimeout, struct{}{})
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	for _, alarm := range run.Alarms() {
		raised := func(r guard.Report) bool { return r.Current && r.Name == run.nameOf(types.ID(alarm.MemberID)) }
		if alarm.Alarm == pb.AlarmType_NOSPACE && !slices.ContainsFunc(present, raised) {
			lift := &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm}
			if _, err := run.Alarm(ctx, lift); err != nil {
				m.Log.Warn("could not lift the alarm of a full database", "err", err)
			}
		}
	}
}
