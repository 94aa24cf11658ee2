package check

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/gateway/dispute"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

const disputesAtOnce = 16

// addHolder adds one slot's hashes to its site's answer, in which holders that agree share a hash.
func addHolder(site *protocol.Inspection, asked protocol.SlotStripes, hashes []protocol.ManifestHash) {
	p := code.Position(asked.Slot.Position)
	for i, id := range asked.Stripes {
		if site.Lacking[id].Has(p) {
			continue
		}
		groups := site.Holders[id]
		if at := slices.IndexFunc(groups, func(h protocol.Holders) bool { return h.Hash == hashes[i] }); at >= 0 {
			groups[at].Positions = groups[at].Positions.With(p)
		} else {
			site.Holders[id] = append(groups, protocol.Holders{Hash: hashes[i], Positions: code.SetOf(p)})
		}
	}
}

// ballots has the hash that each holder of a stripe gave. Junk can match its own manifest, so only a comparison shows it.
type ballots map[stripe.Ref]map[code.Position]protocol.ManifestHash

// add takes a site's word only for the positions that it was asked about, and once for each.
func (b ballots) add(q *protocol.InspectRequest, answer *protocol.Inspection) {
	for _, asked := range q.Volumes {
		for _, id := range asked.Stripes {
			ref := stripe.Ref{ID: id, Volume: asked.Volume}
			for _, holders := range answer.Holders[id] {
				if b[ref] == nil {
					b[ref] = make(map[code.Position]protocol.ManifestHash)
				}
				for i := range asked.Nodes {
					if p := asked.First + code.Position(i); holders.Positions.Has(p) {
						b[ref][p] = holders.Hash
					}
				}
			}
		}
	}
}

// count takes as lacking the fragments that lose their stripe's vote, or that fail their own proofs.
func (s *Sighting) count(b ballots) {
	s.outvoted, s.undecided = make(map[stripe.ID]code.Set), make(map[stripe.ID]bool)
	for ref, hashes := range b {
		var unproven code.Set
		votes, candidates := make(map[code.Position][]byte), make(map[protocol.ManifestHash]bool)
		for p, hash := range hashes {
			if hash == (protocol.ManifestHash{}) {
				unproven = unproven.With(p)
			} else {
				votes[p], candidates[hash] = hash[:], true
			}
		}
		if len(candidates) <= 1 && unproven.Empty() {
			continue
		}
		if winner, losers := dispute.Elect(votes, len(s.Volumes[ref.Volume].Nodes)); winner == nil {
			s.undecided[ref.ID] = true
		} else {
			s.outvoted[ref.ID] = losers.Union(unproven)
			s.Lacking[ref.ID] = s.Lacking[ref.ID].Union(s.outvoted[ref.ID])
		}
	}
}

// settle holds a dispute for each stripe with an outvoted fragment. That votes again, on the manifests themselves.
func (c *Checker) settle(ctx context.Context, found []Finding) {
	var disputes errgroup.Group
	disputes.SetLimit(disputesAtOnce)
	begun := make(map[stripe.ID]bool) // small objects share stripes
	for _, f := range found {
		for _, e := range f.Extents {
			if suspects := f.Seen.outvoted[e.Stripe]; !suspects.Empty() && !begun[e.Stripe] {
				begun[e.Stripe] = true
				disputes.Go(func() error {
					dispute.Settle(ctx, c.Inspect, f.Seen.Volumes[e.Volume], e.Stripe, suspects)
					return nil
				})
			}
		}
	}
	_ = disputes.Wait() // what a dispute leaves, the next check finds again
}
