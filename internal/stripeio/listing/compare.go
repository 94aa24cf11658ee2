package listing

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

const bucketSize = 32

// Comparison is one page of a volume in every site.
type Comparison struct {
	Query
	Of    *volume.Volume
	Sites []topology.SiteID // the others
	// Recorded, if set, is the volume as the map has it, while Of is as a taker sees it. The donor is then asked too.
	Recorded *volume.Volume
	// Unasked are the positions that those leave out.
	Unasked code.Set
	// Ask has one of them call Answer, and gives nil if it cannot be reached.
	Ask func(context.Context, topology.SiteID, *protocol.CompareRequest) *protocol.CompareAnswer
	// Thorough has them wait for every node, and the page filled in even if all slots agree.
	Thorough bool
}

// Compare seals the nodes of every site, and gives the union of their lists. If all the slots agree there
// is nothing to repair, and the page is empty and reaches to the End.
func (list List) Compare(ctx context.Context, c Comparison) Page {
	slots := list.summarize(ctx, c.Query)
	// An empty page's digest costs no more to send than a summary, and saves asking twice for a site that has lost everything.
	if !c.Thorough && len(slots) > 0 && !slots[0].empty() && !slices.ContainsFunc(slots, func(s reply) bool { return !s.matches(slots[0]) }) {
		page := Page{Reached: positions(slots), Boots: boots(slots), Through: End, after: c.After, known: []protocol.Summary{*slots[0].Summary}}
		if differ := page.consult(ctx, c, nil); !differ {
			return page
		}
	}
	page := list.takeDistinct(ctx, c.Query, slots)
	page.consult(ctx, c, page.digests(1+len(page.Stripes)/bucketSize))
	return page
}

// summarize seals the nodes, and gives their slots' summaries, the quickest first.
func (list List) summarize(ctx context.Context, q Query) []reply { return list.ask(ctx, q, true) }

func (r reply) matches(other reply) bool {
	return r.Summary != nil && other.Summary != nil && *r.Summary == *other.Summary
}

func (r reply) empty() bool { return r.Summary != nil && r.Summary.Stripes == 0 }

func positions(replies []reply) (s code.Set) {
	for _, r := range replies {
		s = s.With(r.Position)
	}
	return s
}

// boots takes each position's last reply.
func boots(replies []reply) map[code.Position]protocol.Boot {
	all := make(map[code.Position]protocol.Boot, len(replies))
	for _, r := range replies {
		all[r.Position] = r.Boot
	}
	return all
}

// takeDistinct is Take with two lists for all the slots that have one summary. Needed positions always speak
// for themselves. So does everyone else, if those two differ or their slots have changed meanwhile.
func (list List) takeDistinct(ctx context.Context, q Query, slots []reply) Page {
	var asked, spared []reply
	lists := make(map[code.Position][]stripe.Entry)
	for _, s := range slots {
		switch {
		case s.empty():
			lists[s.Position] = nil
		case q.Needed.Has(s.Position) || len(alike(asked, s)) < 2:
			asked = append(asked, s)
		default:
			spared = append(spared, s)
		}
	}
	replies := list.ask(ctx, q.of(asked), false)
	var unspoken []reply
	for _, s := range spared {
		if two := alike(replies, s); len(two) >= 2 && slices.Equal(two[0].Entries, two[1].Entries) {
			lists[s.Position] = two[0].Entries
		} else {
			unspoken = append(unspoken, s)
		}
	}
	var known []protocol.Summary
	replies = append(replies, list.ask(ctx, q.of(unspoken), false)...)
	for _, r := range replies {
		lists[r.Position] = r.Entries
		steady := slices.ContainsFunc(slots, func(s reply) bool { return s.Position == r.Position && s.matches(r) })
		if steady && !slices.Contains(known, *r.Summary) {
			known = append(known, *r.Summary)
		}
	}
	page := union(lists, q)
	page.Arrivals, page.Boots = arrivals(replies), boots(slices.Concat(slots, replies))
	if len(page.outvoted) == 0 { // or the page may have a wrong length, on which other sites must vote although their summaries match
		page.known = known
	}
	return page
}

// arrivals takes the word of the longest list. A wrong word costs only seeks.
func arrivals(replies []reply) map[stripe.ID]uint64 {
	if len(replies) == 0 {
		return nil
	}
	r := slices.MaxFunc(replies, func(a, b reply) int { return len(a.Entries) - len(b.Entries) })
	order := make(map[stripe.ID]uint64, len(r.Entries))
	for i := range min(len(r.Entries), len(r.Arrivals)) {
		order[r.Entries[i].ID] = r.Arrivals[i]
	}
	return order
}

func alike(replies []reply, to reply) []reply {
	return slices.DeleteFunc(slices.Clone(replies), func(r reply) bool { return !r.matches(to) })
}

// of is the query for some of its holders.
func (q Query) of(replies []reply) Query {
	q.Holders = nil
	for _, r := range replies {
		q.Holders = append(q.Holders, r.Holder)
	}
	return q
}

// consult adds what the other sites have and the page does not. Without digests it only learns whether there is any.
func (p *Page) consult(ctx context.Context, c Comparison, digests []uint64) (differ bool) {
	of, sites := c.Of, c.Sites
	if c.Recorded != nil {
		donor, _, _ := c.Recorded.Takeover()
		of, sites = c.Recorded, append(slices.Clip(sites), donor)
	}
	answers := make([]*protocol.CompareAnswer, len(sites))
	nodes := slices.Clone(c.Of.Nodes)
	for at := range c.Unasked.All() {
		nodes[at] = 0 // which is no node's id
	}
	var wg sync.WaitGroup
	for i, site := range sites {
		first := of.Index(site) * c.Of.Width()
		question := &protocol.CompareRequest{
			Volume: c.Volume, Epoch: c.Epoch, First: code.Position(first), Nodes: nodes[first : first+c.Of.Width()],
			After: abridge(c.After, stripe.ID{}), Through: abridge(p.Through, End), Known: p.known, Digests: digests, Thorough: c.Thorough,
		}
		wg.Go(func() { answers[i] = c.Ask(ctx, site, question) })
	}
	wg.Wait()
	for i, a := range answers {
		if a == nil {
			continue
		}
		for _, e := range a.Entries { // which nobody here has, unless they are listed already
			p.Stripes = append(p.Stripes, Stripe{Entry: e, votes: 1})
		}
		if i < len(c.Sites) {
			p.Reached = p.Reached.Union(a.Reached)
		} else {
			p.Donors = a.Reached.Intersect(of.Positions(sites[i]))
		}
		differ = differ || a.Differs
		maps.Copy(p.Boots, a.Boots)
		p.trim(expand(a.Through, End), a.Lone.Intersect(of.Positions(sites[i])))
	}
	return differ
}

// Answer does this site's part in another's comparison, leaving out the nodes that are known to be down.
func (list List) Answer(ctx context.Context, r *protocol.CompareRequest, down []topology.NodeID) (*protocol.CompareAnswer, error) {
	if r.First < 0 || r.First > code.MaxFragments || int(r.First)+len(r.Nodes) > code.MaxFragments {
		return nil, errors.New("a comparison is out of bounds")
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
	slots := list.summarize(ctx, q)
	differs := slices.ContainsFunc(slots, func(s reply) bool {
		return s.Summary == nil || !s.empty() && !slices.Contains(r.Known, *s.Summary)
	})
	page := Page{Reached: positions(slots), Boots: boots(slots), Through: End}
	if differs && len(r.Digests) > 0 {
		page = list.takeDistinct(ctx, q, slots)
		page.trim(expand(r.Through, End), code.Set{})
	}
	answer := &protocol.CompareAnswer{Reached: page.Reached, Differs: differs, Through: abridge(page.Through, End), Lone: page.Lone}
	if r.Thorough {
		answer.Boots = page.Boots
	}
	ours := page.digests(len(r.Digests))
	for _, s := range page.Stripes {
		if b := bucket(s.ID, len(ours)); ours[b] != r.Digests[b] {
			answer.Entries = append(answer.Entries, s.Entry)
		}
	}
	return answer, nil
}

func (p *Page) digests(buckets int) []uint64 {
	sums := make([]uint64, buckets)
	for _, s := range p.Stripes {
		sums[bucket(s.ID, buckets)] += xxh3.HashSeed(s.ID[:], uint64(s.Length))
	}
	return sums
}

func bucket(id stripe.ID, buckets int) int { return int(xxh3.HashSeed(id[:], 1) % uint64(buckets)) }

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
