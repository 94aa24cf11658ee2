// Package fence notices that an etcd group has gone back in time, and closes it until it is restored. Package lineage
// has the rules. A Group keeps the history and the fence in the etcd group itself, by transactions alone, so it works on an
// external etcd too. A Watcher compares it with the nodes.
//
// The group's owner chooses two prefixes. What is under the first seldom changes, and may be watched.
//
//	STATE fence       present while the group is fenced: why, and which restore has claimed it. A pause has a lease.
//	STATE era         absent until the cluster is founded
//	STATE nonceN      the latest of lineage.Nonces
//	LOG a/head        the latest token
//	LOG a/v/SITE      the Seq that the site has vouched for
//	LOG a/o/SITE      its objection
//	LOG a/w/SITE      the Seq that its healer waits for
//	LOG t/ERA SEQ     the last lineage.Kept tokens, in hex
//
// A value is a version byte and CBOR. Every write is conditional on the history that it was decided
// from, so one that arrives after a rollback or a restore does nothing.
package fence

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

const (
	callLimit = 5 * time.Second

	// remedy says what an operator is to do about a group that is fenced or in doubt.
	remedy = "nothing is freed until `regrow restore` has run"
)

// Group is one etcd group's history.
type Group struct {
	kv         clientv3.KV
	state, log string
}

// New keeps a history under two prefixes that the group uses for nothing else.
func New(kv clientv3.KV, state, log string) *Group { return &Group{kv, state, log} }

func (g *Group) fenceKey() string { return g.state + "fence" }
func (g *Group) eraKey() string   { return g.state + "era" }
func (g *Group) headKey() string  { return g.log + "a/head" }

func (g *Group) vouchKey(site topology.SiteID) string     { return fmt.Sprint(g.VouchPrefix(), site) }
func (g *Group) objectionKey(site topology.SiteID) string { return fmt.Sprint(g.log, "a/o/", site) }
func (g *Group) wishKey(site topology.SiteID) string      { return fmt.Sprint(g.log, "a/w/", site) }
func (g *Group) nonceKey(kind lineage.Restriction) string { return fmt.Sprint(g.NoncePrefix(), kind) }

func (g *Group) tokenKey(era lineage.Era, seq uint64) string {
	return fmt.Sprintf("%st/%016x%016x", g.log, era, seq)
}

type fenceRecord struct {
	Reason  string `cbor:"1,keyasint,omitzero"`
	Restore uint64 `cbor:"2,keyasint,omitzero"` // random, or zero until one begins
}

func encode(value any) string { return string(formatOf(value).Encode(value)) }

func decode(kv *mvccpb.KeyValue, into any) error {
	if err := formatOf(into).Decode(kv.Value, into); err != nil {
		return fmt.Errorf("the record %s: %w", kv.Key, err)
	}
	return nil
}

// is holds while key has the value. A zero value is stored as no key at all.
func is[V comparable](key string, value V) clientv3.Cmp {
	if value == *new(V) {
		return clientv3.Compare(clientv3.CreateRevision(key), "=", 0)
	}
	return clientv3.Compare(clientv3.Value(key), "=", encode(value))
}

func set[V comparable](key string, value V) clientv3.Op {
	if value == *new(V) {
		return clientv3.OpDelete(key)
	}
	return clientv3.OpPut(key, encode(value))
}

// Open holds while the group is not fenced. Whoever uses the group makes that a condition.
func (g *Group) Open() clientv3.Cmp { return is(g.fenceKey(), fenceRecord{}) }

// Has is true while the group has a token, which must be among the last lineage.Kept.
func (g *Group) Has(t lineage.Token) clientv3.Cmp {
	if t.Seq == 0 {
		return is(g.eraKey(), t.Era)
	}
	return is(g.tokenKey(t.Era, t.Seq), t)
}

// EraKey is the key from which Parse takes the era.
func (g *Group) EraKey() string { return g.eraKey() }

// NoncePrefix begins the keys of the nonces.
func (g *Group) NoncePrefix() string { return g.state + "nonce" }

// VouchPrefix begins the key in which a site vouches for a token. Its number follows.
func (g *Group) VouchPrefix() string { return g.log + "a/v/" }

// Parse makes a history of some of its keys.
func (g *Group) Parse(kvs []*mvccpb.KeyValue) (*lineage.History, error) {
	h := &lineage.History{Vouched: map[topology.SiteID]uint64{}, Objections: map[topology.SiteID]string{}}
	for _, kv := range kvs {
		if err := g.parse(h, kv); err != nil {
			return nil, err
		}
	}
	// Before 0.2.1 a healer could write the head, but not the era. A head of another era is forged, and counts as none.
	if i := slices.IndexFunc(kvs, func(kv *mvccpb.KeyValue) bool { return string(kv.Key) == g.eraKey() }); i >= 0 {
		var era lineage.Era
		_ = decode(kvs[i], &era) // which has worked above
		if h.Head.Era != era {
			h.Head, h.Tokens = lineage.Token{Era: era}, nil
		}
	}
	return h, nil
}

func (g *Group) parse(h *lineage.History, kv *mvccpb.KeyValue) (err error) {
	key := string(kv.Key)
	site, _ := strconv.ParseUint(key[strings.LastIndexByte(key, '/')+1:], 10, 8)
	switch {
	case key == g.fenceKey():
		var f fenceRecord
		err = decode(kv, &f)
		h.Fence, h.FencedAt, h.Paused = f.Reason, kv.CreateRevision, kv.Lease != 0
	case key == g.eraKey():
		err = decode(kv, &h.Head.Era)
	case key == g.nonceKey(lineage.WriteOnce):
		err = decode(kv, &h.Nonces[lineage.WriteOnce])
	case key == g.nonceKey(lineage.Revocation):
		err = decode(kv, &h.Nonces[lineage.Revocation])
	case key == g.headKey():
		err = decode(kv, &h.Head)
	case strings.HasPrefix(key, g.VouchPrefix()):
		var seq uint64
		err = decode(kv, &seq)
		h.Vouched[topology.SiteID(site)] = seq
	case strings.HasPrefix(key, g.log+"a/o/"):
		var why string
		err = decode(kv, &why)
		h.Objections[topology.SiteID(site)] = why
	case strings.HasPrefix(key, g.log+"a/w/"):
		var seq uint64
		err = decode(kv, &seq)
		h.Wishes = append(h.Wishes, seq)
	case strings.HasPrefix(key, g.log+"t/"):
		h.Tokens = append(h.Tokens, lineage.Token{})
		err = decode(kv, &h.Tokens[len(h.Tokens)-1])
	}
	return err
}

// Read asks a quorum. If there is an earlier reading, it fetches only the tokens since.
func (g *Group) Read(ctx context.Context, earlier *lineage.History) (*lineage.History, error) {
	return g.read(ctx, earlier)
}

// peek is Read from this site's member, which may lag.
func (g *Group) peek(ctx context.Context, earlier *lineage.History) (*lineage.History, error) {
	return g.read(ctx, earlier, clientv3.WithSerializable())
}

func (g *Group) read(ctx context.Context, earlier *lineage.History, how ...clientv3.OpOption) (*lineage.History, error) {
	if earlier == nil {
		earlier = new(lineage.History)
	}
	get := func(from, prefix string) clientv3.Op {
		return clientv3.OpGet(from, append(how, clientv3.WithRange(clientv3.GetPrefixRangeEnd(prefix)))...)
	}
	r, err := g.do(ctx, nil,
		get(g.state, g.state), get(g.log+"a/", g.log+"a/"), get(g.tokenKey(earlier.Head.Era, earlier.Head.Seq), g.log+"t/"))
	if err != nil {
		return nil, err
	}
	var kvs []*mvccpb.KeyValue
	for _, op := range r.Responses {
		kvs = append(kvs, op.GetResponseRange().GetKvs()...)
	}
	h, err := g.Parse(kvs)
	if err == nil {
		h.Extend(earlier)
	}
	return h, err
}

func (g *Group) do(ctx context.Context, when []clientv3.Cmp, then ...clientv3.Op) (*clientv3.TxnResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	return g.kv.Txn(ctx).If(when...).Then(then...).Commit()
}

// State is peek without the tokens.
func (g *Group) State(ctx context.Context) (*lineage.History, error) {
	return g.peek(ctx, &lineage.History{Head: lineage.Token{Era: ^lineage.Era(0)}})
}

// Describe says what is wrong with a group that is in Doubt, and what to run.
func Describe(h *lineage.History) string {
	if h.Paused {
		return "it is closed while a restore looks through it, and opens by itself if that stops"
	} else if h.Fence == "" {
		return fmt.Sprintf("it may have gone back in time (%s), so %s", h.Doubt(), remedy)
	}
	return fmt.Sprintf("it is fenced, because it was erased or has gone back in time (%s); %s", h.Fence, remedy)
}

// mint commits the token after h's Head, unless another gateway was quicker.
func (g *Group) mint(ctx context.Context, h *lineage.History, now time.Time) error {
	t := lineage.Token{
		Era: h.Head.Era, Seq: h.Head.Seq + 1, Random: rand.Uint64(), Nonces: h.Nonces, Millis: now.UnixMilli(),
	}
	key := g.tokenKey(t.Era, t.Seq)
	ops := []clientv3.Op{clientv3.OpPut(key, encode(t)), clientv3.OpPut(g.headKey(), encode(t))}
	if t.Seq > lineage.Kept {
		ops = append(ops, clientv3.OpDelete(g.tokenKey(t.Era, t.Seq-lineage.Kept)))
	}
	head := h.Head
	if head.Seq == 0 {
		head = lineage.Token{}
	}
	when := []clientv3.Cmp{g.Open(), g.Has(h.Head), is(g.headKey(), head)}
	for kind, nonce := range h.Nonces {
		when = append(when, is(g.nonceKey(lineage.Restriction(kind)), nonce))
	}
	_, err := g.do(ctx, when, ops...)
	return err
}

// vouch records that the group, up to t, lacks nothing that a site's nodes hold, and that they have t.
func (g *Group) vouch(ctx context.Context, site topology.SiteID, t lineage.Token) error {
	_, err := g.do(ctx, []clientv3.Cmp{g.Has(t)}, clientv3.OpPut(g.vouchKey(site), encode(t.Seq)))
	return err
}

// wish asks the gateways for a token after t.
func (g *Group) wish(ctx context.Context, site topology.SiteID, t lineage.Token) error {
	_, err := g.do(ctx, []clientv3.Cmp{g.Has(t)}, clientv3.OpPut(g.wishKey(site), encode(t.Seq+1)))
	return err
}

// object records that the group, in this era, lacks something that a site's nodes hold.
func (g *Group) object(ctx context.Context, site topology.SiteID, era lineage.Era, why string) error {
	_, err := g.do(ctx, []clientv3.Cmp{is(g.eraKey(), era)}, clientv3.OpPut(g.objectionKey(site), encode(why)))
	return err
}

// Fence closes the group until it is restored, unless it is so closed already or has been restored since this era.
func (g *Group) Fence(ctx context.Context, era lineage.Era, why string) error {
	_, err := g.do(ctx, []clientv3.Cmp{is(g.eraKey(), era)}, g.close(why))
	return err
}

// second is Fence for a site that finds enough objections in h. It shows one that is not its own.
func (g *Group) second(ctx context.Context, site topology.SiteID, h *lineage.History) error {
	when := []clientv3.Cmp{is(g.eraKey(), h.Head.Era)}
	for _, other := range slices.Sorted(maps.Keys(h.Objections)) {
		if other != site {
			when = append(when, exists(g.objectionKey(other)))
		}
	}
	_, err := g.do(ctx, when, g.close(h.Doubt()))
	return err
}

// close leaves a fence as it is, and replaces a pause.
func (g *Group) close(why string, how ...clientv3.OpOption) clientv3.Op {
	put := []clientv3.Op{clientv3.OpPut(g.fenceKey(), encode(fenceRecord{Reason: why}), how...)}
	return clientv3.OpTxn([]clientv3.Cmp{g.Open()}, put, []clientv3.Op{clientv3.OpTxn([]clientv3.Cmp{g.paused()}, put, nil)})
}

func (g *Group) paused() clientv3.Cmp {
	return clientv3.Compare(clientv3.LeaseValue(g.fenceKey()), "!=", clientv3.NoLease)
}

func exists(key string) clientv3.Cmp { return clientv3.Compare(clientv3.CreateRevision(key), ">", 0) }
