package relay

import (
	"context"
	"errors"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// One gateway of the sending site owns a link's budget, and the others spend from it before they send. So a single
// transfer can use all of it, and an owner that dies or hangs costs time, until the probes have shown the next one.
// While gateways disagree about who answers, a link has more than one owner: see hearing.

// spendAhead is how much of a budget's time a transfer asks for at once, which bounds the calls to the owner.
const spendAhead = 20 * time.Millisecond

// paced gives the Before of a message of repair or recoding, with a payload of this size. It counts the bytes too.
func (r *Relay) paced(ctx context.Context, to topology.SiteID, size int, forRelay bool, counter pace.Class) func(n int) error {
	l, spent, sent := r.links[to], 0, 0
	return func(n int) error {
		if err := r.AwaitSettled(ctx); err != nil {
			return err
		}
		if sent == 0 { // the head goes first. Were it not reckoned with, the last few bytes would queue for the budget once more
			size += n
		}
		if budget := r.budget(to); budget > 0 && sent+n > spent {
			upTo := max(sent+n, min(size, sent+int(float64(budget)*(spendAhead+r.ownerLateBy(to)).Seconds())))
			if err := r.spend(ctx, &protocol.SpendRequest{To: to, Bytes: upTo - max(spent, sent), ForRelay: forRelay}); err != nil {
				return err
			}
			spent = upTo
		}
		if forRelay && sent+n <= spent { // they have passed the shared gate
			l.shared.used.Store(new(time.Now()))
		} else if err := l.spare.Fill(ctx, n, repairOneIn); err != nil {
			return err
		}
		sent += n
		l.sent[counter].Add(int64(n))
		return nil
	}
}

// AwaitSettled keeps a gateway that has just started, or woken, from sending. Until it has read the map it knows no budget, and
// until the others have probed it they own its links.
func (r *Relay) AwaitSettled(ctx context.Context) error {
	select {
	case <-r.settled:
		return pace.Sleep(ctx, r.waking.wait(time.Now()))
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r *Relay) budget(to topology.SiteID) int64 {
	return r.Map.Snapshot().Budget(r.Cluster(), clustermap.Link{From: r.Site, To: to})
}

// ownerLateBy is what each call to a link's owner takes longer than usual.
func (r *Relay) ownerLateBy(to topology.SiteID) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if owner := r.hearing.owner(r.Name, to); owner != nil && owner.Name != r.Name {
		return r.lateBy(owner.Name)
	}
	return 0
}

// spend returns when a link's owner has let the bytes through. What a lost owner had let through is spent again.
func (r *Relay) spend(ctx context.Context, q *protocol.SpendRequest) error {
	for {
		r.mu.Lock()
		owner := r.hearing.owner(r.Name, q.To)
		r.mu.Unlock()
		if owner != nil && owner.Name == r.Name {
			_, err := r.serveSpend(ctx, q)
			return err
		}
		if owner != nil {
			limited, end := r.callOwner(ctx, owner, forwardLimit)
			_, err := protocol.Spend.Call(limited, r.Client, wire.Bulk, owner, q)
			end()
			if err == nil || wire.Refused(err) {
				return err
			}
		}
		if err := pace.Sleep(ctx, lookEvery); err != nil {
			return err
		}
	}
}

func (r *Relay) serveSpend(ctx context.Context, q *protocol.SpendRequest) (*wire.Empty, error) {
	if int(q.To) >= len(r.Cluster().Sites) {
		return nil, errors.New("the cluster file has no such site")
	}
	if err := r.AwaitSettled(ctx); err != nil {
		return nil, err
	}
	l := r.links[q.To]
	if q.Clients {
		l.shared.gate.Note(q.Bytes)
		return new(wire.Empty), nil
	}
	err := l.budget.Fill(ctx, q.Bytes, repairOneIn)
	if err == nil && q.ForRelay {
		err = l.shared.gate.Fill(ctx, q.Bytes, repairOneIn)
	}
	return new(wire.Empty), err
}
