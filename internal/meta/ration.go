package meta

import (
	"context"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// A full group stops every site. So once half of a member's room is in use, each site's healers have a ration of the rest.
// A map takes far less than half of the default quota.

const (
	// rationShare is the part of its room that a member grants one site. Each member grants it, and all store what any took.
	rationShare = 128
	rowBytes    = 256 // about what a revision or a lease takes beside its key and value
)

var errRation = status.Error(codes.PermissionDenied, "the group is half full, and this site's healers have had their share of the rest; "+
	"raise etcd.quota, unless a healer's certificate was stolen")

// rations are the sites', at one member. The zero value is ready for use.
type rations struct {
	mu     sync.Mutex
	bySite map[topology.SiteID]*ration
}

type ration struct {
	written *rate.Limiter // bytes, which come back as old revisions are compacted
	grown   int           // bytes that no compaction gives back. Nothing is taken off, since a request that would shrink a record may not be applied
}

// take says whether a site can afford a request.
func (r *rations) take(site topology.SiteID, share, written, grown int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.bySite == nil {
		r.bySite = make(map[topology.SiteID]*ration)
	}
	if r.bySite[site] == nil {
		kept := 2 * keepRevisions // at the most
		r.bySite[site] = &ration{written: rate.NewLimiter(rate.Limit(float64(share)/kept.Seconds()), share)}
	}
	own := r.bySite[site]
	if own.grown+grown > share || !own.written.AllowN(time.Now(), written) {
		return false
	}
	own.grown += grown
	return true
}

func (r *rations) renew() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.bySite = nil
}

// charge is given a healer's request that the rules allow, and all its puts.
func (p *clientPort) charge(ctx context.Context, site topology.SiteID, request any, puts []*pb.PutRequest) error {
	var written, grown int
	if _, lease := request.(*pb.LeaseGrantRequest); lease {
		written, grown = rowBytes, rowBytes
	} else if len(puts) == 0 {
		return nil
	}
	room := hardLimit(p.run.quota)
	if p.run.Backend().SizeInUse() < room/2 {
		p.run.rations.renew()
		return nil
	}
	for _, put := range puts {
		old, err := p.get(ctx, put.Key, 0)
		if err != nil {
			return err
		}
		size := rowBytes + len(put.Key) + len(put.Value)
		written += size
		if old != nil {
			size = max(len(put.Value)-len(old.Value), 0)
		}
		grown += size
	}
	if !p.run.rations.take(site, int(room/rationShare), written, grown) {
		return errRation
	}
	return nil
}
