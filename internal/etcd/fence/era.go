package fence

import (
	"context"
	"math/rand/v2"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
)

// Found begins the first era of a group that has had none, and that lacks the key which every working one has.
// Whatever was held against it until now came from the disks of an earlier cluster.
func (g *Group) Found(ctx context.Context, founded string, era lineage.Era) error {
	_, err := g.do(ctx, []clientv3.Cmp{is(g.eraKey(), lineage.Era(0)), is(founded, "")}, g.begin(era)...)
	return err
}

func (g *Group) begin(era lineage.Era) []clientv3.Op {
	return []clientv3.Op{clientv3.OpDelete(g.fenceKey()), set(g.eraKey(), era), clientv3.OpDelete(g.log, clientv3.WithPrefix())}
}

// Claim is one restore's sole right to a fenced group.
type Claim struct {
	group  *Group
	record fenceRecord
}

// Claim takes a group for a restore, if it is fenced or lacks the key that every working one has. Otherwise
// Stands is never true. An earlier restore that is still running fails from then on. A pause stays one.
func (g *Group) Claim(ctx context.Context, founded string) (*Claim, error) {
	c := &Claim{g, fenceRecord{Reason: "a restore has begun, and not finished", Restore: rand.Uint64() | 1}}
	h, err := g.Read(ctx, nil)
	if err != nil {
		return nil, err
	} else if h.Fence != "" && Sound(h) {
		c.record.Reason = merging
	}
	_, err = g.do(ctx, nil, clientv3.OpTxn([]clientv3.Cmp{g.Open()},
		[]clientv3.Op{clientv3.OpTxn([]clientv3.Cmp{exists(founded)}, nil, []clientv3.Op{c.Pin()})},
		[]clientv3.Op{clientv3.OpPut(g.fenceKey(), encode(c.record), clientv3.WithIgnoreLease())}))
	return c, err
}

// merging is the reason of a fence that was a pause, and so is no evidence against its group.
const merging = "a restore has begun to merge into it, and not finished"

// Sound says that a group's own records hold no evidence that it has lost anything.
func Sound(h *lineage.History) bool {
	return (h.Fence == "" || h.Paused || h.Fence == merging) && len(h.Objections) == 0
}

// Stands takes the place of Open in the restore's own transactions.
func (c *Claim) Stands() clientv3.Cmp { return is(c.group.fenceKey(), c.record) }

// Pin turns a pause into a fence. It comes before a change that must not be seen half made.
func (c *Claim) Pin() clientv3.Op { return clientv3.OpPut(c.group.fenceKey(), encode(c.record)) }

// Lift is for the restore's last transaction. The era must be later than any that the nodes know.
func (c *Claim) Lift(era lineage.Era) []clientv3.Op { return c.group.begin(era) }
