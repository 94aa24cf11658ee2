package meta

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpccreds "google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
)

// Restrictions are the prefixes of a group's keys that healers may not change, or not even read.
type Restrictions struct {
	ReadOnly, Secret []string

	// A healer puts a key of Once only in a transaction that is conditional on its absence, and never deletes it.
	Once []string

	// OfSite gives the prefixes that are read-only for the healers of all other sites. It may be nil.
	OfSite func(topology.SiteID) []string

	// Under the prefixes of PerSite a healer puts only the key that ends in its own site's number. It may delete any.
	PerSite []string

	// Under the prefixes of Growing a healer deletes nothing, and puts only what Grows accepts. old is nil if there is none.
	Growing []string
	Grows   func(key string, old, next []byte) bool
}

// access decides what a certificate may ask of a member. etcd's own users and roles would do the same, but they
// live in the database, and a group that was erased would come back open to all.
type access struct {
	namespace string
	healers   Restrictions
	latest    func() *topology.Cluster
	site      topology.SiteID // the caller's, in the copy that checks a request
}

// caller gives the role of a certificate that still counts. To take a process out of the topology revokes its own.
func (a access) caller(ctx context.Context) (topology.Role, error) {
	role, _, err := a.callerAt(ctx)
	return role, err
}

// callerAt gives a process's site too.
func (a access) callerAt(ctx context.Context) (topology.Role, topology.SiteID, error) {
	var name string
	var role topology.Role
	if p, ok := peer.FromContext(ctx); ok {
		if info, ok := p.AuthInfo.(grpccreds.TLSInfo); ok {
			name, role = pki.PeerOf(&info.State)
		}
	}
	if role == topology.Admin {
		return role, 0, nil
	} else if p := a.latest().Process(name); p != nil && p.Role == role {
		return role, p.Site, nil
	}
	return "", 0, status.Errorf(codes.PermissionDenied, "this member's topology has no %s named %q", role, name)
}

func (a access) check(ctx context.Context, request any) error {
	role, own, err := a.callerAt(ctx)
	if err != nil {
		return err
	}
	a.site = own
	for _, site := range a.latest().Sites {
		if role == topology.Healer && a.healers.OfSite != nil && site.ID != own {
			a.healers.ReadOnly = slices.Concat(a.healers.ReadOnly, a.healers.OfSite(site.ID)) // a is a copy
		}
	}
	if !a.allows(role, request) {
		return status.Errorf(codes.PermissionDenied, "the certificate of a %s does not allow this request to etcd", role)
	}
	return nil
}

func (a access) allows(role topology.Role, request any) bool {
	switch role {
	case topology.Admin, topology.Gateway, topology.Meta:
		return true
	case topology.Healer:
		return a.allowsHealer(request)
	}
	return false
}

func (a access) allowsHealer(request any) bool {
	switch r := request.(type) {
	case *pb.StatusRequest, *pb.LeaseGrantRequest, *pb.LeaseKeepAliveRequest, *pb.LeaseRevokeRequest:
		return true
	case *pb.RangeRequest:
		return r == nil || a.mayRead(r.Key, r.RangeEnd)
	case *pb.PutRequest:
		return r == nil || a.mayWrite(r.Key, nil) && !a.speaksForAnother(r.Key)
	case *pb.DeleteRangeRequest:
		return r == nil || a.mayWrite(r.Key, r.RangeEnd)
	case *pb.WatchRequest:
		w := r.GetCreateRequest()
		return w == nil || a.mayRead(w.Key, w.RangeEnd)
	case *pb.TxnRequest:
		guessesSecret := func(c *pb.Compare) bool { return !a.mayRead(c.Key, c.RangeEnd) }
		refused := func(op *pb.RequestOp) bool {
			parts := []any{op.GetRequestRange(), op.GetRequestPut(), op.GetRequestDeleteRange(), op.GetRequestTxn()}
			return slices.ContainsFunc(parts, func(part any) bool { return !a.allowsHealer(part) })
		}
		refusedThen := func(op *pb.RequestOp) bool { return a.growthIn(r, op) == nil && !a.createsOnce(r, op) && refused(op) }
		return !slices.ContainsFunc(r.GetCompare(), guessesSecret) &&
			!slices.ContainsFunc(r.GetSuccess(), refusedThen) && !slices.ContainsFunc(r.GetFailure(), refused)
	}
	return false // snapshots, compaction, alarms, membership
}

func (a access) mayRead(key, end []byte) bool { return !a.touches(a.healers.Secret, key, end) }

func (a access) mayWrite(key, end []byte) bool {
	guarded := func(prefixes []string) bool { return a.touches(prefixes, key, end) }
	return a.mayRead(key, end) && !guarded(a.healers.ReadOnly) && !guarded(a.healers.Growing) && !guarded(a.healers.Once)
}

func (a access) speaksForAnother(key []byte) bool {
	own := func(prefix string) bool { return string(key) == fmt.Sprint(a.namespace, prefix, a.site) }
	return a.touches(a.healers.PerSite, key, nil) && !slices.ContainsFunc(a.healers.PerSite, own)
}

// createsOnce says that op, which is among the transaction's successes, puts a key of Once that is not there, and for good.
func (a access) createsOnce(t *pb.TxnRequest, op *pb.RequestOp) bool {
	put := op.GetRequestPut()
	absent := func(c *pb.Compare) bool {
		return bytes.Equal(c.Key, put.Key) && len(c.RangeEnd) == 0 &&
			c.Target == pb.Compare_CREATE && c.Result == pb.Compare_EQUAL && c.GetCreateRevision() == 0
	}
	return put != nil && put.Lease == 0 && a.touches(a.healers.Once, put.Key, nil) && slices.ContainsFunc(t.Compare, absent)
}

// touches says whether one of etcd's ranges has a key under any of the prefixes.
func (a access) touches(prefixes []string, key, end []byte) bool {
	const noEnd = "\x00"
	return slices.ContainsFunc(prefixes, func(prefix string) bool {
		prefix = a.namespace + prefix
		if len(end) == 0 {
			return strings.HasPrefix(string(key), prefix)
		}
		return string(key) < clientv3.GetPrefixRangeEnd(prefix) && (string(end) > prefix || string(end) == noEnd)
	})
}

// checkStream checks each request of a stream as it arrives.
func (a access) checkStream(srv any, s grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	return handle(srv, checkedStream{s, a})
}

type checkedStream struct {
	grpc.ServerStream
	access access
}

func (s checkedStream) RecvMsg(request any) error {
	if err := s.ServerStream.RecvMsg(request); err != nil {
		return err
	}
	return s.access.check(s.Context(), request)
}

// SendMsg stops a watch that was opened before its caller was removed.
func (s checkedStream) SendMsg(answer any) error {
	if _, err := s.access.caller(s.Context()); err != nil {
		return err
	}
	return s.ServerStream.SendMsg(answer)
}
