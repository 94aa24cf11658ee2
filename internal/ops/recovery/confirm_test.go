package recovery

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// Every result in which a liar had a part has the right checksums. The plans are the real ones.
func TestNoOneNodeDecidesWhatARestoreReads(t *testing.T) {
	for _, profile := range []string{"local", "hybrid", "mbr", "msr", "rs", "copies"} {
		shape := code.Shape{Profile: profile, Sites: 4, PerSite: 10}
		if profile == "copies" {
			shape = code.Shape{Profile: "local", Sites: 4, PerSite: 10}.Copies()
		}
		c := must(code.New(shape))
		v := &volume.Volume{Shape: shape, Sites: []topology.SiteID{0, 1, 2, 3}, Nodes: make([]topology.NodeID, c.Fragments())}
		read := func(holders, liars code.Set, junk bool) (right bool, decodings int, err error) {
			err = confirm(v, holders, func(without code.Set) (a attempt) {
				decodings++
				plan, err := c.PlanRead(0, c.DataParts(), code.Situation{Unusable: v.Everywhere().Minus(holders).Union(without)})
				if err != nil {
					return attempt{err: err}
				}
				for _, s := range plan.Sources {
					for _, h := range s.Helpers {
						a.asked = a.asked.With(h.Position)
					}
				}
				right, a.prints = a.asked.Intersect(liars).Empty(), make([]protocol.Fingerprint, c.Fragments())
				if !right && junk {
					a.err = errors.New("a wrong checksum")
				}
				if !right {
					a.prints = bestLie(v, a.asked.Minus(liars))
				}
				return a
			}, func(some code.Set) map[code.Position]protocol.Fingerprint {
				said := make(map[code.Position]protocol.Fingerprint)
				for p := range some.All() {
					if said[p] = (protocol.Fingerprint{}); liars.Has(p) {
						said[p] = protocol.Fingerprint{1}
					}
				}
				return said
			})
			return right, decodings, err
		}
		for _, holders := range []code.Set{v.Everywhere(), v.Everywhere().Minus(v.Positions(0))} {
			if right, decodings, err := read(holders, code.Set{}, false); !right || decodings > 1 || err != nil {
				t.Errorf("%s, on %d nodes: it took %d decodings, and gave %v", profile, holders.Len(), decodings, err)
			}
			for p := range holders.All() {
				if p%5 > 0 {
					continue
				}
				if right, _, err := read(holders, code.SetOf(p), false); !right || err != nil {
					t.Errorf("%s, on %d nodes, of which %d lies: the bytes are right: %t, with error %v", profile, holders.Len(), p, right, err)
				}
			}
		}
		if right, _, err := read(v.Everywhere(), v.Positions(0), true); !right || err != nil {
			t.Errorf("%s, with junk in a whole site: %v", profile, err)
		}
		if right, _, err := read(v.Everywhere(), v.Positions(0), false); !right && err == nil {
			t.Errorf("%s: one site was believed", profile)
		}
	}
}

// bestLie gives the fingerprints of other bytes that agree with as many of some honest nodes as other bytes can.
func bestLie(v *volume.Volume, honest code.Set) []protocol.Fingerprint {
	prints, agreeing := slices.Repeat([]protocol.Fingerprint{{1}}, len(v.Nodes)), code.Set{}
	for p := range honest.All() {
		if !v.Code().Decodable(v.Everywhere().Minus(agreeing.With(p))) {
			agreeing, prints[p] = agreeing.With(p), protocol.Fingerprint{}
		}
	}
	return prints
}

func TestANodeThatHangsIsNotWaitedForAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := wholeVolume(fourSites()), time.Now()
		r := reader{stalls: new(stalls), ask: func(ctx context.Context, n topology.NodeID, q *protocol.VouchRequest) (*map[stripe.ID]protocol.Fingerprint, error) {
			if n == s.Nodes[0] {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return &map[stripe.ID]protocol.Fingerprint{q.Stripes[0]: {}}, nil
		}}
		for range 100 {
			if said := r.vouch(t.Context(), source{volume: s}, s.Everywhere()); len(said) != len(s.Nodes)-1 {
				t.Fatalf("%d nodes have answered", len(said))
			}
		}
		if took := time.Since(began); took > vouchLimit {
			t.Errorf("it took %v", took)
		}
	})
}
