package relay

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

// To name a small stripe costs about as much as its piece. But every site has a list of a volume's stripes, so repair
// names them by their places in that list, at one bit each. It takes the other site's list to be the same as its own. If
// that is refused it asks for a hint of each entry, and picks again. If that fails too, it names them in full.
// The batch's hash is checked at both ends, so a wrong list costs only bytes.

const (
	cutBytes  = 28  // about, in a question
	namesCost = 200 // names are left as they are if the answer is so many times as long
	leastCuts = 4
	hintBytes = 3
	sparsest  = cutBytes / hintBytes // entries for each one that is wanted, beyond which names cost less than hints
	listers   = 4                    // nodes that are asked, of which one is not waited for
)

var errOtherList = wire.Refuse(wire.Mismatch, errors.New("this site's list of the stripes is another"))

// spanOf gives the part of the list that holds a question's stripes, if it is worth asking briefly.
func spanOf(q *protocol.SumRequest) (_ protocol.Span, worth bool) {
	cuts := q.Batch.Cuts
	if q.Batch.Class != pace.Repair || len(cuts) < leastCuts || answerBytes(q) >= namesCost*cutBytes*len(cuts) {
		return protocol.Span{}, false
	}
	for i, c := range cuts {
		if !c.Whole() || i > 0 && c.Stripe.Compare(cuts[i-1].Stripe) <= 0 {
			return protocol.Span{}, false
		}
	}
	first, last := millis(cuts[0].Stripe), millis(cuts[len(cuts)-1].Stripe)
	return protocol.Span{Volume: q.Batch.Volume, From: first, For: last - first, Wanted: len(cuts)}, true
}

func millis(id stripe.ID) int64 { return id.Blob().Time().UnixMilli() }

// fetchBriefly gives errOtherList or a refusal if the stripes must be named in full.
func fetchBriefly[A any](
	ctx context.Context, r *Relay, gateway *topology.Process, q *protocol.SumRequest, span protocol.Span, sum func(*protocol.BriefRequest) (*A, error),
) (*A, error) {
	own, _ := r.listSpan(ctx, span) // without it there are only the hints
	return askBriefly(q, span, own, sum, func() (*[]byte, error) { return protocol.Hints.Call(ctx, r.Client, wire.Bulk, gateway, &span) })
}

func askBriefly[A any](
	q *protocol.SumRequest, span protocol.Span, own []stripe.Entry,
	sum func(*protocol.BriefRequest) (*A, error), theirHints func() (*[]byte, error),
) (*A, error) {
	ask := func(hints []byte) (*A, error) {
		skip, found := skipped(hints, q.Batch.Cuts)
		if !found {
			return nil, errOtherList
		}
		brief := &protocol.BriefRequest{Sum: *q, Span: span, Skip: skip, RequestHash: q.Batch.RequestHash(q.Source)}
		brief.Sum.Batch.Cuts = nil
		return sum(brief)
	}
	answer, err := ask(hintsOf(own))
	if err != errOtherList && !errors.Is(err, wire.Mismatch) {
		return answer, err
	}
	hints, err := theirHints()
	if err != nil {
		return nil, err
	}
	return ask(*hints)
}

func (r *Relay) serveBriefSum(ctx context.Context, q *protocol.BriefRequest) (*protocol.Pieces, error) {
	full, err := r.spell(ctx, q)
	if err != nil {
		return nil, err
	}
	return r.serveSum(ctx, full)
}

// spell is spellOut with this site's list.
func (r *Relay) spell(ctx context.Context, q *protocol.BriefRequest) (*protocol.SumRequest, error) {
	list, err := r.listSpan(ctx, q.Span)
	if err != nil {
		return nil, err
	}
	return spellOut(q, list)
}

func (r *Relay) serveHints(ctx context.Context, span *protocol.Span) (*[]byte, error) {
	list, err := r.listSpan(ctx, *span)
	return new(hintsOf(list)), err
}

// listSpan gives what any of a few of this site's nodes has in a span, in order.
func (r *Relay) listSpan(ctx context.Context, span protocol.Span) (list []stripe.Entry, _ error) {
	v := r.Map.Snapshot().Volumes[span.Volume]
	if v == nil || v.Index(r.Site) < 0 || span.Wanted < 1 || span.Wanted > protocol.MaxCuts {
		return nil, errors.New("a span is out of bounds")
	}
	q, view := listing.Query{Volume: v.ID, Limit: 2 * span.Wanted}, r.view()
	binary.BigEndian.PutUint64(q.After[:], uint64(span.From)<<16) // the least id of that moment
	for p := range v.Positions(r.Site).All() {
		if len(q.Holders) < listers && !view.Nodes[v.Nodes[p]].Absent {
			q.Holders = append(q.Holders, protocol.Holder{Position: p, Node: v.Nodes[p]})
		}
	}
	for q.After != listing.End { // which a page reaches if nobody answers, and otherwise it ends after it begins
		page := r.list.Take(ctx, q)
		for _, s := range page.Stripes {
			if millis(s.ID)-span.From > span.For {
				return list, nil
			}
			list = append(list, s.Entry)
		}
		if len(list) > sparsest*span.Wanted {
			return nil, errors.New("a span has too many other stripes")
		}
		q.After = page.Through
	}
	return list, ctx.Err()
}

func hintOf(id stripe.ID) [hintBytes]byte {
	return [hintBytes]byte(binary.BigEndian.AppendUint64(nil, id.Hash()))
}

func hintsOf(list []stripe.Entry) (hints []byte) {
	for _, e := range list {
		hint := hintOf(e.ID)
		hints = append(hints, hint[:]...)
	}
	return hints
}

// skipped has a bit for each entry of a list, which is set if it is not among the cuts. It ends with the last such bit that matters.
func skipped(hints []byte, cuts []protocol.Cut) (skip []byte, found bool) {
	for i := 0; len(cuts) > 0 && len(hints) >= hintBytes; i, hints = i+1, hints[hintBytes:] {
		if [hintBytes]byte(hints) == hintOf(cuts[0].Stripe) {
			cuts = cuts[1:]
			continue
		}
		skip = append(skip, make([]byte, i/8+1-len(skip))...)
		skip[i/8] |= 1 << (i % 8)
	}
	return skip, len(cuts) == 0
}

// spellOut gives the question that a brief one stands for, if it was made from this list.
func spellOut(q *protocol.BriefRequest, list []stripe.Entry) (*protocol.SumRequest, error) {
	full := q.Sum
	b := &full.Batch
	for i, e := range list {
		if len(b.Cuts) < q.Span.Wanted && (i/8 >= len(q.Skip) || q.Skip[i/8]&(1<<(i%8)) == 0) {
			size := uint32(int(e.Length) / max(b.Parts, 1))
			b.Cuts = append(b.Cuts, protocol.Cut{Stripe: e.ID, PartSize: size, Length: size})
		}
	}
	if b.RequestHash(full.Source) != q.RequestHash {
		return nil, errOtherList
	}
	return &full, nil
}
