package node

import (
	"testing"
	"testing/synctest"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

func TestOnlyEncryptedStripesGoBareAndOnlyOnRequest(t *testing.T) {
	shape := code.Shape{Profile: "local", Sites: 3, PerSite: 4}
	v := &volume.Volume{ID: 1, Epoch: 1, Shape: shape, Sites: []topology.SiteID{0, 1, 2}, Nodes: make([]topology.NodeID, 18)}
	n, plain, _ := alone(t, v)
	secret := &stripe.Manifest{ID: stripe.ID{2}, PartSize: 1, Shape: shape, BLAKE3: true, Encrypted: true}
	f := store.Fragment{Slot: v.Slot(0), Stripe: secret.ID, PartSize: 1, Manifest: secret.Marshal(), Data: make([]byte, v.Code().Parts())}
	if err := n.store.Install(t.Context(), f); err != nil {
		t.Fatal(err)
	}
	helper, _ := v.Code().Sample(0).Helpers[0].MarshalBinary()
	for name, c := range map[string]struct {
		class       pace.Class
		stripes     []stripe.ID
		asked, want bool
	}{
		"repair":                      {pace.Repair, []stripe.ID{secret.ID}, true, true},
		"repair under TLS":            {pace.Repair, []stripe.ID{secret.ID}, false, false},
		"repair with a plain stripe":  {pace.Repair, []stripe.ID{secret.ID, plain.ID}, true, false},
		"recoding, with no manifests": {pace.Recode, []stripe.ID{secret.ID}, true, false},
		"a read":                      {pace.Foreground, []stripe.ID{secret.ID}, true, true},
		"a read under TLS":            {pace.Foreground, []stripe.ID{secret.ID}, false, false},
	} {
		b := protocol.Batch{Class: c.class, Volume: v.ID, Parts: v.Code().Parts(), Bare: c.asked}
		for _, id := range c.stripes {
			b.Cuts = append(b.Cuts, protocol.Cut{Stripe: id, PartSize: 1, Length: 1})
		}
		pieces, err := n.help(t.Context(), &protocol.HelpRequest{Helper: helper, Batch: b})
		if err != nil || pieces.Len() != len(c.stripes) || pieces.Bare != c.want {
			t.Fatalf("%s: %+v, %v", name, pieces, err)
		}
		pieces.Release()
	}
}

func TestRepairBlamesNobodyForWhatTheNetworkDoesToBarePieces(t *testing.T) {
	for _, lost := range []code.Set{code.SetOf(1), code.SetOf(1, 4, 10), code.SetOf(0, 1, 4, 7, 9)} {
		synctest.Test(t, func(t *testing.T) {
			v := newSparedVolume(t)
			v.mishaps = map[topology.NodeID][sparedStripes]mishap{3: {tampered}, firstSpareNode: {1: tampered}}
			for far := range topology.NodeID(36) {
				v.mishaps[13+far] = [sparedStripes]mishap{2: neverBare}
			}
			r, result := v.rebuild(t, lost, 0)
			for i, err := range result.Errs {
				if err != nil || !result.Lacks[i].Empty() || r.junkSpares != 0 || v.tamperings == 0 {
					t.Errorf("without %v, stripe %d after %d tamperings: %v, and %v and spares %02b are blamed", lost, i, v.tamperings, err, result.Lacks[i], r.junkSpares)
				}
			}
		})
	}
}
