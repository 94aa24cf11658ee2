// Package listing seals and lists a site's slots of one volume, a page at a time, and compares the
// result between sites.
//
// Lists do not cross a link. The asker hashes its entries into buckets and sends a digest of each,
// and the other site answers with its entries in the buckets that differ.
//
// Whatever a faulty node or site answers, a page ascends, has each stripe once, and ends after it begins.
package listing

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const (
	listLimit  = 15 * time.Second
	stragglers = 40 * time.Millisecond // how long the last few nodes get, unless they are needed
	bucketSize = 32
)

// End comes after every stripe's id.
var End = stripe.ID(bytes.Repeat([]byte{0xff}, len(stripe.ID{})))

// List asks one node of this site for a page of a slot's list.
type List func(context.Context, topology.NodeID, *protocol.ListRequest) (*protocol.Listing, error)

// OverWire is the List of a running process. The lane should be the one that it keeps warm.
func OverWire(client *wire.Client, lane wire.Lane) List {
	return func(ctx context.Context, id topology.NodeID, q *protocol.ListRequest) (*protocol.Listing, error) {
		return protocol.List.CallNode(ctx, client, lane, id, q)
	}
}

// Query is one page of one volume.
type Query struct {
	Volume  volume.ID
	Epoch   volume.Epoch // to seal at, or zero
	After   stripe.ID
	Holders []protocol.Holder
	Needed  code.Set // positions that are waited for even if they lag
	Limit   int      // of each node's entries; zero is protocol.ListPage
}

// Stripe is one entry of the union, and who has it.
type Stripe struct {
	stripe.Entry
	Has code.Set

	votes int // nodes of this site, and other sites, that give it this length
}

// Page is the union of the reached positions' lists in (After, Through].
type Page struct {
	Reached code.Set
	Through stripe.ID
	Stripes []Stripe

	after    stripe.ID
	outvoted []Stripe // listed with another length than most give
}

// Take seals and lists.
func (list List) Take(ctx context.Context, q Query) Page {
	type answer struct {
		position code.Position
		listing  *protocol.Listing
	}
	answers := make(chan answer, len(q.Holders))
	var pending code.Set
	for _, h := range q.Holders {
		pending = pending.With(h.Position)
		go func() {
			// Cancelling a straggler would cost its connection.
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), listLimit)
			defer cancel()
			slot := volume.Slot{Volume: q.Volume, Position: uint8(h.Position)}
			listing, _ := list(ctx, h.Node, &protocol.ListRequest{Slot: slot, Epoch: q.Epoch, After: q.After, Limit: q.Limit})
			answers <- answer{h.Position, listing}
		}()
	}
	lists := make(map[code.Position][]stripe.Entry)
	var enough <-chan time.Time
	for !pending.Empty() {
		select {
		case a := <-answers:
			pending = pending.Without(a.position)
			if a.listing != nil {
				lists[a.position] = ascending(a.listing.Entries, q.After)
			}
			if enough == nil && 4*pending.Len() <= len(q.Holders) && pending.Intersect(q.Needed).Empty() {
				enough = time.After(stragglers)
			}
		case <-enough:
			return union(lists, q)
		case <-ctx.Done():
			return union(lists, q)
		}
	}
	return union(lists, q)
}

func union(lists map[code.Position][]stripe.Entry, q Query) Page {
	page := Page{Through: End, after: q.After}
	index := make(map[stripe.Entry]int)
	for p, entries := range lists {
		page.Reached = page.Reached.With(p)
		if n := len(entries); n >= protocol.PageOf(q.Limit) && entries[n-1].ID.Compare(page.Through) < 0 {
			page.Through = entries[n-1].ID
		}
		for _, e := range entries {
			i, known := index[e]
			if !known {
				i = len(page.Stripes)
				index[e], page.Stripes = i, append(page.Stripes, Stripe{Entry: e})
			}
			page.Stripes[i].Has = page.Stripes[i].Has.With(p)
			page.Stripes[i].votes++
		}
	}
	page.trim(page.Through)
	return page
}

// trim sorts the page, leaves each stripe once, and ends it at through if that is earlier.
func (p *Page) trim(through stripe.ID) {
	if through.Compare(p.Through) < 0 && through.Compare(p.after) > 0 {
		p.Through = through
	}
	outside := func(s Stripe) bool { return s.ID.Compare(p.after) <= 0 || s.ID.Compare(p.Through) > 0 }
	p.Stripes, p.outvoted = elect(slices.DeleteFunc(append(p.Stripes, p.outvoted...), outside))
}

func (p *Page) digests(buckets int) []uint64 {
	sums := make([]uint64, buckets)
	for _, s := range p.Stripes {
		sums[bucket(s.ID, buckets)] += xxh3.HashSeed(s.ID[:], uint64(s.Length))
	}
	return sums
}

func bucket(id stripe.ID, buckets int) int { return int(xxh3.HashSeed(id[:], 1) % uint64(buckets)) }

// Question asks another site what it has that this page does not.
func (p *Page) Question(q Query, v *volume.Volume, site topology.SiteID, thorough bool) *protocol.SurveyRequest {
	first := v.Index(site) * v.Width()
	return &protocol.SurveyRequest{
		Volume: q.Volume, Epoch: q.Epoch, First: code.Position(first), Nodes: v.Nodes[first : first+v.Width()],
		After: abridge(q.After, stripe.ID{}), Through: abridge(p.Through, End),
		Digests: p.digests(1 + len(p.Stripes)/bucketSize), Thorough: thorough,
	}
}

// Answer surveys this site for another, leaving out the nodes that are known to be down.
func (list List) Answer(
	ctx context.Context, r *protocol.SurveyRequest, down []topology.NodeID,
) (*protocol.SurveyAnswer, error) {
	if len(r.Digests) == 0 || r.First < 0 || r.First > code.MaxFragments || int(r.First)+len(r.Nodes) > code.MaxFragments {
		return nil, errors.New("a survey is out of bounds")
	}
	q := Query{Volume: r.Volume, Epoch: r.Epoch, After: expand(r.After, stripe.ID{})}
	for i, n := range r.Nodes {
		if p := r.First + code.Position(i); !slices.Contains(down, n) {
			q.Holders = append(q.Holders, protocol.Holder{Position: p, Node: n})
			if r.Thorough {
				q.Needed = q.Needed.With(p)
			}
		}
	}
	page := list.Take(ctx, q)
	page.trim(expand(r.Through, End))
	answer := &protocol.SurveyAnswer{Reached: page.Reached, Through: abridge(page.Through, End)}
	ours := page.digests(len(r.Digests))
	for _, s := range page.Stripes {
		if b := bucket(s.ID, len(ours)); ours[b] != r.Digests[b] {
			answer.Entries = append(answer.Entries, s.Entry)
		}
	}
	return answer, nil
}

// Merge adds another site's answer, whose stripes nobody here has unless they are listed already.
func (p *Page) Merge(a *protocol.SurveyAnswer) {
	for _, e := range a.Entries {
		p.Stripes = append(p.Stripes, Stripe{Entry: e, votes: 1})
	}
	p.Reached = p.Reached.Union(a.Reached)
	p.trim(expand(a.Through, End))
}

func abridge(id, usual stripe.ID) []byte {
	if id == usual {
		return nil
	}
	return id[:]
}

func expand(b []byte, usual stripe.ID) stripe.ID {
	copy(usual[:], b)
	return usual
}
