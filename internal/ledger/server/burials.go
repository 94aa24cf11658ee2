package server

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/time/rate"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/etcd/access"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// A tombstone fails its stripe's write in whichever site, and takes room. So a healer may write one only if no gateway
// wants the stripe, and within its site's ration.

const (
	// rationShare is the part of a ledger's room that one site's tombstones may take, beside those of committed writes.
	rationShare = 0.005
	// leaveAlone is how long a gateway that has let a question time out is not asked again, unless it answers.
	leaveAlone = 30 * time.Second
)

// burials is what a ledger remembers to judge those.
type burials struct {
	client *wire.Client
	silent sync.Map // the names of the gateways that owe an answer

	mu      sync.Mutex
	rations map[topology.SiteID]*rate.Limiter // of bytes
}

func newBurials(client *wire.Client) *burials {
	return &burials{client: client, rations: make(map[topology.SiteID]*rate.Limiter)}
}

// admitBurials judges those of one request, in the catalog group that has the namespace.
func (s *server) admitBurials(ctx context.Context, site topology.SiteID, namespace string, all []catalog.Burial) error {
	var ids []stripe.ID
	cost := 0
	for _, b := range all {
		committed, err := s.hasKeys(namespace + b.References())
		if err != nil {
			return err
		}
		ids, cost = append(ids, b.Stripes...), cost+b.Cost(committed, time.Now())
	}
	ctx = context.WithoutCancel(ctx) // or the caller could cut the questions short
	// A refused tombstone takes no room, and is asked for again, so it is not charged.
	if c := s.Cluster(); s.burials.wanted(ctx, c, ids) {
		return access.ErrSpared
	} else if !s.burials.afford(site, cost, c.Ledgers.Capacity) {
		return access.ErrRationed
	}
	return nil
}

func (s *server) hasKeys(prefix string) (bool, error) {
	store, err := s.ledger.Local()
	if err != nil {
		return false, err
	}
	first := &pb.RangeRequest{Key: []byte(prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(prefix)), Limit: 1}
	r, err := store.Read(&pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: first}}}})
	if err != nil {
		return false, fmt.Errorf("looking for a blob's references: %w", err)
	}
	return len(r.Responses[0].GetResponseRange().Kvs) > 0, nil
}

// afford takes some bytes from a site's ration, which fills again in the time for which tombstones are kept.
func (b *burials) afford(site topology.SiteID, bytes int, capacity int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	ration := int(rationShare * float64(capacity))
	if b.rations[site] == nil || b.rations[site].Burst() != ration {
		b.rations[site] = rate.NewLimiter(rate.Limit(float64(ration)/catalog.TombstonesLast.Seconds()), ration)
	}
	return b.rations[site].AllowN(time.Now(), bytes)
}

// wanted asks every gateway. One that does not answer wants nothing, or a site that is out would stop repair in all others.
func (b *burials) wanted(ctx context.Context, c *topology.Cluster, ids []stripe.ID) bool {
	var wanted atomic.Bool
	var questions sync.WaitGroup
	for _, site := range c.LiveSites() {
		for _, gateway := range site.Gateways {
			questions.Go(func() {
				for some := range slices.Chunk(ids, protocol.MaxInspected) {
					if wanted.Load() || b.ask(ctx, gateway, some) {
						wanted.Store(true)
					}
				}
			})
		}
	}
	questions.Wait()
	return wanted.Load()
}

func (b *burials) ask(ctx context.Context, gateway *topology.Process, ids []stripe.ID) (wanted bool) {
	if _, silent := b.silent.Load(gateway.Name); silent {
		return false
	}
	limited, cancel := pace.WithRunningLimit(ctx, protocol.WantedLimit)
	defer cancel()
	answer, err := protocol.Wanted.Call(limited, b.client, wire.Control, gateway, &ids)
	if err != nil && limited.Err() != nil {
		if _, known := b.silent.LoadOrStore(gateway.Name, nil); !known {
			go b.await(ctx, gateway)
		}
	}
	return err == nil && *answer
}

// await leaves one question with a silent gateway, so that its writes are protected again as soon as it runs.
func (b *burials) await(ctx context.Context, gateway *topology.Process) {
	defer b.silent.Delete(gateway.Name)
	ctx, cancel := context.WithTimeout(ctx, leaveAlone)
	defer cancel()
	_, _ = protocol.Wanted.Call(ctx, b.client, wire.Control, gateway, new([]stripe.ID))
}
