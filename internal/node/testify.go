package node

import (
	"context"
	"fmt"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

func (n *node) testify(ctx context.Context, q *protocol.WitnessRequest) (*lineage.Testimony, error) {
	if n.store.Recovering() { // the slots are not all known, so seals would be left out
		return nil, store.ErrRecovering
	}
	if err := plausible(volume.Epoch(q.New.Era)); err != nil {
		return nil, err
	}
	if len(q.WriteOnce) > 0 {
		if err := n.witness.AddWriteOnce(ctx, q.WriteOnce); err != nil {
			return nil, err
		}
	}
	if q.Roll != nil {
		if err := n.keepRoll(ctx, q.Roll); err != nil {
			return nil, err
		}
	}
	if q.New.Seq != 0 {
		if err := n.witness.Replace(ctx, q.Cluster, q.Group, q.Old, q.New); err != nil {
			return nil, err
		}
	}
	w := n.witness
	t := &lineage.Testimony{
		Tokens: w.Tokens(), Newest: w.Newest(), FirstEpoch: w.FirstEpoch(), WriteOnce: w.WriteOnce(), Seals: map[volume.ID]volume.Epoch{},
		Cluster: w.Cluster(),
	}
	for _, s := range n.store.Slots() {
		if sealed := n.store.Sealed(s.Slot.Volume); sealed != 0 {
			t.Seals[s.Slot.Volume] = sealed
		}
	}
	return t, nil
}

func (n *node) keepRoll(ctx context.Context, roll *lineage.Roll) error {
	if err := plausible(volume.Epoch(roll.Era)); err != nil {
		return err
	}
	return n.witness.KeepRoll(ctx, roll)
}

func (n *node) sealAll(ctx context.Context, q *protocol.SealAllRequest) (*wire.Empty, error) {
	return new(wire.Empty), n.witness.SealAll(ctx, q.Epoch)
}

// plausible comes before an epoch or an era is stored, since neither can be taken back.
func plausible(e volume.Epoch) error {
	if !e.Plausible(time.Now()) {
		return fmt.Errorf("no cluster map can have reached epoch %d", e)
	}
	return nil
}

// inEra refuses a change whose epoch is of a map that a restore has replaced. It looks again afterwards,
// because the restore may have listed the node while the change waited for the disk.
func (n *node) inEra(e volume.Epoch, change func() error) (err error) {
	if e >= n.witness.FirstEpoch() {
		err = change()
	}
	if e < n.witness.FirstEpoch() {
		return fmt.Errorf("%w: epoch %d is from before the map was restored", store.ErrSealed, e)
	}
	return err
}
