package access

import (
	"bytes"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// ErrDenied is the answer to whatever no rule allows.
var ErrDenied = status.Error(codes.PermissionDenied, "the certificate of a healer does not allow this request to etcd")

// The answers to a tombstone that the rules allow, but not now. Nothing of its request has been applied.
var (
	ErrSpared   = status.Error(codes.PermissionDenied, "a write that is under way needs one of the stripes")
	ErrRationed = status.Error(codes.PermissionDenied, "the site has written too many tombstones")
)

var errGarbled = status.Error(codes.Unavailable, "the value that would be replaced fails its checksum on this etcd member")

// Gate holds one caller's request against the rules.
type Gate struct {
	Caller    string // its name, which marks its leases
	Rules     []Rule
	Namespace string // comes before every key
	// Unwrap takes the checksum off a value, and says whether it was right.
	Unwrap func(key, stored []byte) ([]byte, bool)
	// Get gives a key's record, or nil, from a member that has applied a revision. It fails if that is still to come.
	Get func(key []byte, applied int64) (*mvccpb.KeyValue, error)
	// Note, if it is set, is told of each put, before that is judged.
	Note func(*pb.PutRequest)

	hasty *bool // of the request that is being judged
}

// Admit is nil if the request may go on to etcd. It chooses the id of a new lease, and holds a hasty request back.
func (g Gate) Admit(request any) error {
	g.hasty = new(bool)
	err := g.judge(request)
	if err == nil && *g.hasty {
		time.Sleep(holdBack)
	}
	return err
}

func (g Gate) judge(request any) error {
	switch r := request.(type) {
	case *pb.StatusRequest:
		return nil
	case *pb.LeaseGrantRequest:
		r.ID = g.newLease()
		return nil
	case *pb.LeaseKeepAliveRequest:
		return g.ownLease(r.ID)
	case *pb.LeaseRevokeRequest:
		return g.ownLease(r.ID)
	case *pb.WatchRequest:
		if w := r.GetCreateRequest(); w != nil {
			return g.plain(Read, w.Key, w.RangeEnd, nil)
		}
		return nil // the others are about the stream's own watches
	case *pb.RangeRequest:
		return g.plain(Read, r.Key, r.RangeEnd, nil)
	case *pb.DeleteRangeRequest:
		return g.plain(Delete, r.Key, r.RangeEnd, nil)
	case *pb.PutRequest:
		return g.put(r, nil)
	case *pb.TxnRequest:
		return g.txn(r, nil)
	}
	return ErrDenied
}

// txn is given the comparisons that hold whenever it is reached. etcd makes all of them, nested ones too, before any change.
func (g Gate) txn(t *pb.TxnRequest, holding []*pb.Compare) error {
	for _, c := range t.Compare {
		if err := g.plain(Read, c.Key, c.RangeEnd, nil); err != nil {
			return err
		}
	}
	if err := g.branch(t.Success, slices.Concat(holding, t.Compare)); err != nil {
		return err
	}
	return g.branch(t.Failure, holding)
}

func (g Gate) branch(ops []*pb.RequestOp, holding []*pb.Compare) error {
	for _, op := range ops {
		err := ErrDenied
		switch r := op.Request.(type) {
		case *pb.RequestOp_RequestRange:
			err = g.plain(Read, r.RequestRange.Key, r.RequestRange.RangeEnd, holding)
		case *pb.RequestOp_RequestDeleteRange:
			err = g.plain(Delete, r.RequestDeleteRange.Key, r.RequestDeleteRange.RangeEnd, holding)
		case *pb.RequestOp_RequestPut:
			err = g.put(r.RequestPut, holding)
		case *pb.RequestOp_RequestTxn:
			err = g.txn(r.RequestTxn, holding)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// plain is for an operation that brings no value.
func (g Gate) plain(verb Verb, key, end []byte, holding []*pb.Compare) error {
	keys, inside := keysIn(g.Namespace, key, end)
	if inside && slices.ContainsFunc(g.Rules, func(r Rule) bool { return g.applies(r, verb, keys, holding) }) {
		return nil
	}
	return ErrDenied
}

func (g Gate) applies(r Rule, verb Verb, keys Keys, holding []*pb.Compare) bool {
	missing := func(required clientv3.Cmp) bool {
		want := proto.CloneOf(required.GetCompare())
		want.Key = append([]byte(g.Namespace), want.Key...)
		return !slices.ContainsFunc(holding, func(c *pb.Compare) bool { return proto.Equal(c, want) })
	}
	return r.May&verb != 0 && r.On.contains(keys) && !slices.ContainsFunc(r.If, missing)
}

func (g Gate) put(p *pb.PutRequest, holding []*pb.Compare) error {
	if g.Note != nil {
		g.Note(p)
	}
	keys, inside := keysIn(g.Namespace, p.Key, nil)
	value, sound := g.Unwrap(p.Key, p.Value) // one wrong checksum would fail every read of a range
	if !inside || !sound || p.IgnoreValue || p.IgnoreLease {
		return ErrDenied
	}
	verb := Put
	if p.Lease != 0 {
		if err := g.ownLease(p.Lease); err != nil {
			return err
		}
		verb = PutLeased
	}
	i := slices.IndexFunc(g.Rules, func(r Rule) bool {
		return g.applies(r, verb, keys, holding) && (r.Valid == nil || r.Valid(keys.from, value))
	})
	if i < 0 {
		return ErrDenied
	} else if g.Rules[i].Follows == nil {
		return nil
	}
	return g.replace(p.Key, holding, func(old []byte) bool {
		rule := g.Rules[i]
		follows := rule.Follows(keys.from, old, value)
		if follows && old != nil && rule.Hasty != nil {
			*g.hasty = rule.Hasty(keys.from) || *g.hasty
		}
		return follows
	})
}

// replace judges a put by the value that it will replace. The gate sees a request before it is applied, so it knows that
// value only if the transaction makes sure that the key has not been written since some revision.
func (g Gate) replace(key []byte, holding []*pb.Compare, follows func(old []byte) bool) error {
	i := slices.IndexFunc(holding, func(c *pb.Compare) bool { return pins(c, key) })
	if i < 0 {
		return ErrDenied
	}
	since, exact := holding[i].GetModRevision(), holding[i].Result == pb.Compare_EQUAL
	if !exact {
		since--
	}
	now, err := g.Get(key, since)
	if err != nil {
		return err
	}
	var old []byte // a later value must be deleted before the comparison can hold
	switch {
	case exact && since > 0 && now.GetModRevision() != since:
		return nil // the caller is behind, and learns that from the comparison, which can never hold
	case now != nil && now.ModRevision <= since:
		var sound bool
		if old, sound = g.Unwrap(now.Key, now.Value); !sound {
			return errGarbled
		}
	}
	if !follows(old) {
		return ErrDenied
	}
	return nil
}

// pins says that a comparison bounds the revision at which the key was last written.
func pins(c *pb.Compare, key []byte) bool {
	if c.Target != pb.Compare_MOD || !bytes.Equal(c.Key, key) {
		return false
	}
	single := len(c.RangeEnd) == 0
	switch c.Result {
	case pb.Compare_EQUAL:
		return single
	case pb.Compare_LESS:
		return single || bytes.Compare(key, c.RangeEnd) < 0
	}
	return false
}
