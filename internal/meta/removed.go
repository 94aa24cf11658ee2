package meta

import (
	"context"
	"reflect"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"google.golang.org/grpc"

	"github.com/regrow-archive/regrow/internal/base/pace"
)

// A member that leaves the topology keeps its seat in Raft until a successor takes it, and counts as down meanwhile. The peer
// port refuses its requests, but etcd would keep its streams open, and dial it for more.

const nowhere = "https://127.0.0.1:0"

// hasLeft tells a member that was removed from a successor of which this process has yet to hear.
func (m *member) hasLeft(name string) bool {
	latest := m.Latest()
	m.mu.Lock()
	defer m.mu.Unlock()
	if latest.Process(name) != nil {
		m.listed[name] = true
		return false
	}
	return m.listed[name] || slices.Contains(latest.Edition.RemovedNames(), name)
}

// dropRemoved has etcd discard all messages to and from the members that have left, and dial them no more: an answer could
// tell it to stop. To take them out of the transport would not do, since it then sends to any address that they once gave it.
func (m *member) dropRemoved(r *run) {
	transport := transportOf(r.EtcdServer)
	for _, seat := range r.Cluster().Members() {
		peer := transport.Get(seat.ID)
		if !m.hasLeft(seat.Name) || peer == nil || peer == r.dropped[seat.ID] {
			continue
		}
		peer.(rafthttp.Pausable).Pause()
		transport.UpdatePeer(seat.ID, []string{nowhere})
		r.dropped[seat.ID] = peer
		m.Log.Info("no longer talking to a member that has left the topology", "member", seat.Name)
	}
}

// keepRemovedOut goes on looking after a member has been dropped, since etcd takes up all peers anew with a fetched database.
func (m *member) keepRemovedOut(ctx context.Context, r *run) error {
	pace.Every(ctx, heartbeat, func() { m.dropRemoved(r) })
	return nil
}

// transportOf reaches into the server, which offers no way to change a peer's address but through the log.
func transportOf(server *etcdserver.EtcdServer) *rafthttp.Transport {
	field := reflect.ValueOf(server).Elem().FieldByName("r").FieldByName("transport")
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().Interface().(*rafthttp.Transport)
}

// refuseUnseated recovers from one panic alone. etcd serves on for a second after it has applied its own removal, and
// panics if a call then makes it look itself up. No look beforehand could rule that out.
func refuseUnseated(err *error) {
	if p := recover(); p == "failed to find local ID in cluster members" {
		*err = rpctypes.ErrGRPCStopped
	} else if p != nil {
		panic(p)
	}
}

func callUnseated(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (_ any, err error) {
	defer refuseUnseated(&err)
	return handle(ctx, req)
}

func streamUnseated(srv any, s grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) (err error) {
	defer refuseUnseated(&err)
	return handle(srv, s)
}
