package meta

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/etcd/access"
	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
)

// HealerRules give all that a site's healers may do to a group's keys.
type HealerRules func(topology.SiteID) []access.Rule

// Gate gives the gate of one healer to a group, but for its Get.
func (rules HealerRules) Gate(c *topology.Cluster, g *topology.Group, healer *topology.Process) access.Gate {
	return access.Gate{Caller: healer.Name, Rules: rules(healer.Site), Namespace: etcdport.Namespace(c, g), Unwrap: etcdport.WithoutChecksum}
}

// callers decides what a certificate may ask of a member.
type callers struct {
	group   *topology.Group
	healers HealerRules
	latest  func() *topology.Cluster
}

// admit is for Door.
func (p *clientPort) admit(ctx context.Context, caller *topology.Process, request any) error {
	c := p.callers.latest()
	if p.callers.group.Name != topology.MapGroup {
		return AdmitToLog(caller, request)
	}
	switch caller.Role {
	case topology.Admin, topology.Gateway, topology.Meta:
		return nil
	case topology.Healer:
		gate := p.callers.healers.Gate(c, p.callers.group, caller)
		gate.Get = func(key []byte, applied int64) (*mvccpb.KeyValue, error) { return p.get(ctx, key, applied) }
		var puts []*pb.PutRequest
		gate.Note = func(put *pb.PutRequest) { puts = append(puts, put) }
		if err := gate.Admit(request); err != nil {
			return err
		}
		return p.charge(ctx, caller.Site, request, puts)
	}
	return status.Errorf(codes.PermissionDenied, "the certificate of a %s does not open etcd", caller.Role)
}

// AdmitToLog is the rule of a catalog group's members. Whoever may write their log may change
// every record. An operator, who has the authority's key anyway, moves the old rows.
func AdmitToLog(caller *topology.Process, request any) error {
	_, probe := request.(*pb.StatusRequest)
	if probe || caller.Role == topology.Ledger || caller.Role == topology.Admin {
		return nil
	}
	return status.Errorf(codes.PermissionDenied, "this etcd group orders the ledgers' log, and a %s may not use it", caller.Role)
}

// get is for access.Gate.
func (p *clientPort) get(ctx context.Context, key []byte, applied int64) (*mvccpb.KeyValue, error) {
	store := p.run.KV()
	if store.Rev() < applied && p.barrier.wait(ctx) != nil {
		return nil, rpctypes.ErrGRPCNoLeader // which says that nothing was done
	}
	now, err := whileOpen(store, func() (*mvcc.RangeResult, error) { return store.Range(ctx, key, nil, mvcc.RangeOptions{}) })
	switch {
	case err != nil:
		return nil, err
	case now.Rev < applied:
		return nil, rpctypes.ErrGRPCFutureRev // as when the group has gone back
	case len(now.KVs) == 0:
		return nil, nil
	}
	return now.KVs[0], nil
}
