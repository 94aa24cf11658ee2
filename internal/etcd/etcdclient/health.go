package etcdclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/etcd/access"
	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
)

const (
	trialLimit = 5 * time.Second // longer than an election
	trialLasts = time.Minute
	trialKey   = "trial"

	examineTimeout = 1500 * time.Millisecond // enough for a new connection between sites
	readyPause     = 100 * time.Millisecond
)

// Ready is nil while the group has a leader and has raised no alarm. It goes by the probes that choose a
// member, so it sends nothing, and takes a few seconds to notice an outage.
func (c *Conn) Ready() error {
	r := c.router
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case len(r.endpoints) == 0:
		return topology.ErrUnmigrated
	case time.Since(r.led) >= outageAfter:
		return fmt.Errorf("metadata group %s has no quorum that can be reached", r.group)
	case r.current != nil && r.current.alarm != nil:
		return fmt.Errorf("metadata group %s refuses writes: %w", r.group, r.current.alarm)
	}
	return nil
}

// Led says that the group is known to have a leader, or had one a few seconds ago.
func (c *Conn) Led() bool {
	r := c.router
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.leads() || time.Since(r.led) < outageAfter
}

// Led is that of one group, by its place in the cluster file.
func (all Conns) Led(group int) bool { return all[group].Led() }

// Crowded says whether the ledger in use takes nothing new. It goes by the probes too.
func (c *Conn) Crowded() bool {
	c.router.mu.Lock()
	defer c.router.mu.Unlock()
	return c.router.current != nil && c.router.current.crowded
}

func crowded(state *pb.StatusResponse) bool {
	return state.DbSizeQuota > 0 && state.DbSizeInUse >= topology.SoftLimit(state.DbSizeQuota)
}

// Conns are clients of all of a cluster's groups.
type Conns []*Conn

// Ready is nil while every group is.
func (all Conns) Ready() (err error) {
	for _, c := range all {
		err = errors.Join(err, c.Ready())
	}
	return err
}

// Close ends their connections.
func (all Conns) Close() {
	for _, c := range all {
		c.Close()
	}
}

// alarmOf gives the error with which a member would refuse a write, although it has a leader.
func alarmOf(state *pb.StatusResponse) error {
	raised := func(alarm pb.AlarmType) bool {
		return slices.ContainsFunc(state.Errors, func(text string) bool { return strings.Contains(text, alarm.String()) })
	}
	switch {
	case raised(pb.AlarmType_NOSPACE):
		return rpctypes.ErrNoSpace
	case raised(pb.AlarmType_CORRUPT):
		return rpctypes.ErrCorrupt
	}
	return nil
}

// Examine asks every member how it is, and tries a write. It counts no objects.
func (c *Conn) Examine(ctx context.Context) report.Group {
	ctx, cancel := context.WithTimeout(ctx, trialLimit)
	defer cancel()
	written := make(chan error, 1)
	go func() { written <- c.try(ctx) }()

	g, led := c.router.survey(ctx)
	if !led && c.Ready() != nil {
		cancel() // an outage that is known already is not waited out again
	}
	// Members go on naming a leader for a while after it has lost its quorum, so only the write proves one.
	err := <-written
	g.Full = errors.Is(err, rpctypes.ErrNoSpace)
	g.Quorum = err == nil || led && 2*g.MembersUp > g.Members
	if err != nil {
		g.Refusal = err.Error()
	}
	return g
}

// survey reports what the members say of themselves, and whether any has a leader.
func (r *router) survey(ctx context.Context) (g report.Group, led bool) {
	endpoints := r.follow()
	g = report.Group{Name: r.group, Members: len(endpoints), Ledgers: r.ledgers, External: len(endpoints) > 0 && !endpoints[0].member}
	g.Late = map[string]time.Duration{}
	var term uint64
	states, headers := askAll(ctx, endpoints)
	for i, state := range states {
		name := endpoints[i].name
		if _, hung := headers[i][etcdport.HungHeader]; hung && state == nil {
			g.Hung = append(g.Hung, name)
		}
		if g.Ledgers && state != nil {
			noteLedger(&g, name, state, headers[i])
		}
		if state == nil || state.IsLearner {
			g.Down = append(g.Down, name)
			continue
		}
		g.MembersUp, g.Up, led = g.MembersUp+1, append(g.Up, name), led || state.Leader != 0
		if g.Ledgers {
			g.Crowded = g.Crowded || crowded(state)
			continue
		}
		g.Full = g.Full || errors.Is(alarmOf(state), rpctypes.ErrNoSpace)
		if by, err := time.ParseDuration(strings.Join(headers[i][etcdport.LateHeader], "")); err == nil && state.Leader != 0 {
			g.Late[name] = by
		}
		g.Used = max(g.Used, state.DbSize)
		if state.Leader != 0 && state.Leader == state.Header.GetMemberId() && state.RaftTerm >= term {
			g.Leader, term = name, state.RaftTerm
		}
		if quota := state.DbSizeQuota; quota > 0 && (g.Quota == 0 || quota < g.Quota) {
			g.Quota = quota
		}
	}
	for _, names := range [][]string{g.Up, g.Down, g.Hung, g.Troubles, g.Untidy, g.Voters} {
		slices.Sort(names)
	}
	g.Voters = slices.Compact(g.Voters)
	return g, led
}

// askAll gives each member's state, or nil, and the header of its answer.
func askAll(ctx context.Context, endpoints []*endpoint) (states []*pb.StatusResponse, headers []metadata.MD) {
	ctx, cancel := pace.WithRunningLimit(ctx, examineTimeout)
	defer cancel()
	states, headers = make([]*pb.StatusResponse, len(endpoints)), make([]metadata.MD, len(endpoints))
	var wg sync.WaitGroup
	for i, e := range endpoints {
		wg.Go(func() {
			states[i], _ = pb.NewMaintenanceClient(e.conn).Status(ctx, &pb.StatusRequest{}, grpc.Header(&headers[i]))
		})
	}
	wg.Wait()
	return states, headers
}

// try spares the nodes. On ledgers a write costs a segment, and so a sync and some room on a dozen disks. A ledger
// tries every second whether it can commit, and says if that or a segment has failed. So for a while after one write a read
// will do, for which it asks a gateway whether that could store one.
func (c *Conn) try(ctx context.Context) error {
	began, last := time.Now(), c.lastTrial.Load()
	if last != nil && began.Sub(*last) < trialLasts && c.router.archives() && !c.Crowded() {
		brief, cancel := context.WithTimeout(ctx, trialLimit/5) // the write gets the rest
		defer cancel()
		if _, err := c.Get(access.AsTrial(brief), trialKey); err == nil {
			return nil
		}
	}
	if err := c.tryWrite(ctx); err != nil || !c.router.ledgers {
		c.lastTrial.Store(nil)
		return err
	}
	c.lastTrial.Store(&began)
	return nil
}

// tryWrite sends a put under a condition that never holds. It passes the quota, the alarms and a quorum's logs
// as any write does, and changes nothing. One that ledgers have applied counts while its segment is only late.
func (c *Conn) tryWrite(ctx context.Context) error {
	withTimeout := context.WithTimeout
	if c.router.ledgers {
		withTimeout = access.WithTimeout
	}
	for {
		attempt, cancel := withTimeout(ctx, trialLimit*2/3) // the first may be lost with a leader
		_, err := c.Txn(attempt).If(clientv3.Compare(clientv3.Version(trialKey), "<", 0)).Then(clientv3.OpPut(trialKey, "")).Commit()
		cancel()
		if err == nil || errors.Is(err, rpctypes.ErrNoSpace) || errors.Is(err, rpctypes.ErrCorrupt) {
			return err
		} else if access.EndedHeld(attempt) {
			return nil
		}
		if pace.Sleep(ctx, readyPause) != nil {
			return fmt.Errorf("a trial write failed: %w", err)
		}
	}
}
