package meta

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/namespace"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"google.golang.org/grpc"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
	"github.com/regrow-archive/regrow/internal/meta/disk"
	"github.com/regrow-archive/regrow/internal/meta/guard"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
)

const (
	reformTimeout = 30 * time.Minute             // to load and to copy a full database
	settleFor     = 5 * etcdport.ElectionTimeout // for members to give up on a leader that has just gone, and for slow ones to answer
)

// ErrViable says that a group needs no re-forming.
var ErrViable = errors.New("it has a leader, or enough members to elect one")

// Reform has the member that knows most, among those that answer, start a group again as its only voter, and names it.
// The group is then fenced, since it may lack the last changes. The other members join it as they do after losing a disk.
func Reform(ctx context.Context, c *topology.Cluster, g *topology.Group, id *pki.Identity) (survivor string, _ error) {
	creds, err := etcdport.LoadCredentials(id)
	if err != nil {
		return "", err
	}
	callers := make(map[string]*caller) // an operator reaches each site directly
	for _, p := range g.Members {
		callers[p.Name] = newCaller(func() *topology.Cluster { return c }, p.Site, nil, creds)
		defer callers[p.Name].client.CloseIdleConnections()
	}
	ctx, cancel := context.WithTimeout(ctx, reformTimeout)
	defer cancel()
	var wasViable bool
	for since := time.Now(); ; {
		reports, busy := gatherReports(ctx, callers)
		viable := guard.Viable(reports)
		if viable != wasViable || !viable && busy != nil { // one that is checking its folder may be the majority's, or know most
			since, wasViable = time.Now(), viable
		}
		switch best, settled := guard.Survivor(reports), time.Since(since) > settleFor; {
		case viable && (settled || len(reports) >= guard.Quorum(len(g.Members)) && guard.Led(reports)):
			return "", ErrViable
		case settled && best.Name == "":
			return "", fmt.Errorf("%d members answer, and none has a sound log; start one that has, or all on empty folders and restore", len(reports))
		case settled:
			_, err := call[struct{}](ctx, callers[best.Name], best.Name, "reform", reformTimeout, best.Latest)
			return best.Name, err
		}
		if err := pace.Sleep(ctx, heartbeat); err != nil {
			return "", errors.Join(err, busy)
		}
	}
}

// gatherReports gives the members' reports, and the errors of those that run but cannot give one yet.
func gatherReports(ctx context.Context, callers map[string]*caller) (reports []guard.Report, busy error) {
	var mu sync.Mutex
	var all sync.WaitGroup
	for name, caller := range callers {
		all.Go(func() {
			r, err := call[guard.Report](ctx, caller, name, "report", dialTimeout, struct{}{})
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				reports = append(reports, r)
			} else if errors.As(err, new(refusal)) {
				busy = errors.Join(busy, fmt.Errorf("%s: %w", name, err))
			}
		})
	}
	all.Wait()
	return reports, busy
}

// reformation is an operator's request, on its way to the member's own goroutine.
type reformation struct {
	generation guard.Generation
	done       chan error
}

// askedToReform retires the member's log first, which stops etcd. So however the rest ends, that log never votes again.
func (m *member) askedToReform(ctx context.Context, _ string, latest guard.Generation) (struct{}, error) {
	own, err := m.report(ctx, "", struct{}{})
	if err != nil {
		return struct{}{}, err
	} else if !own.Sound {
		return struct{}{}, errors.New("it has no sound log")
	} else if guard.Viable(append(callAll[guard.Report](ctx, m.caller, "report", askTimeout, struct{}{}), own)) {
		return struct{}{}, ErrViable
	}
	// The clock orders two generations whose members have not heard of each other.
	r := reformation{max(latest+1, own.Latest+1, guard.Generation(time.Now().UnixNano())), make(chan error, 1)}
	if err := m.learn(r.generation); err != nil {
		return struct{}{}, err
	}
	select {
	case m.reformations <- r:
		return struct{}{}, <-r.done
	case <-ctx.Done():
		return struct{}{}, ctx.Err()
	}
}

// learn records that there is a generation.
func (m *member) learn(latest guard.Generation) error {
	if memberState, _ := m.snapshot(); latest <= memberState.Latest {
		return nil
	}
	_, err := m.record(func(l *disk.MemberState) { l.Latest = max(l.Latest, latest) })
	return err
}

// stopIfRetired ends a run once the group has been re-formed.
func (m *member) stopIfRetired(ctx context.Context) error {
	for pace.Sleep(ctx, heartbeat) == nil {
		if memberState, _ := m.snapshot(); memberState.Retired() {
			m.Log.Warn("the group is being re-formed, so this member's log is retired")
			return errReenter
		}
	}
	return nil
}

// reform makes the folder that of a new group's only voter. Writing the state file is the step that decides. After a crash
// before that the member stays retired, and can be asked again.
func (m *member) reform(ctx context.Context, generation guard.Generation) error {
	if memberState, _ := m.snapshot(); !memberState.Voter || m.damaged {
		return errors.New("its folder is damaged; run this again, to use another member")
	} else if memberState.Latest != generation {
		return errors.New("the group has been re-formed again meanwhile")
	}
	if err := errors.Join(m.count(ctx), m.folder.CommitAll()); err != nil {
		return err
	}
	if err := m.replayAndFence(ctx); err != nil {
		return err
	}
	history, err := m.folder.Stage(m.Self.Name, etcdMember(0, m.Self).PeerURLs[0], fmt.Sprint(generation))
	if err != nil {
		return err
	}
	_, err = m.record(func(l *disk.MemberState) {
		clear(l.Heard)
		l.Reformed, l.History, l.Founders, l.Generation, l.Seats = l.Origin(), history, nil, generation, 1
	})
	if err == nil {
		m.Log.Warn("re-formed the group from this member alone; it is fenced until a restore has run", "group", m.group.Name)
	}
	return err
}

// replayAndFence runs etcd alone, with no port open. A snapshot restore takes only the database, which lags the log.
func (m *member) replayAndFence(ctx context.Context) (err error) {
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("%v", p)
		}
	}()
	config := m.etcdConfig()
	config.ForceNewCluster, config.QuotaBackendBytes = true, -1 // a full group must take the fence too
	server, err := etcdserver.NewServer(config)
	if err != nil {
		return err
	}
	takeCare(server, newSuspicion()) // there is no peer to settle one with
	server.Start()
	defer server.HardStop()
	ctx, cancel := context.WithTimeout(ctx, reformTimeout)
	defer cancel()
	if err := catchUp(ctx, &run{EtcdServer: server}); err != nil {
		return err
	}
	for _, alarm := range server.Alarms() {
		_, err := server.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm})
		if err != nil {
			return err
		}
	}
	return m.Fence(ctx, namespace.NewKV(clientv3.NewKVFromKVClient(transactor{server: server}, nil), etcdport.Namespace(m.Cluster, m.group)))
}

// transactor is a client of a server in this process, for transactions alone.
type transactor struct {
	pb.KVClient
	server *etcdserver.EtcdServer
}

func (t transactor) Txn(ctx context.Context, q *pb.TxnRequest, _ ...grpc.CallOption) (*pb.TxnResponse, error) {
	r, err := t.server.Txn(ctx, etcdport.AddChecksums(q).(*pb.TxnRequest))
	if err == nil && !etcdport.StripChecksums(r) {
		return nil, etcdport.ErrChecksum
	}
	return r, err
}
