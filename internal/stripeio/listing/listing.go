// Package listing seals and lists a site's slots of one volume, a page at a time, and compares the
// result between sites.
//
// Slots are listed only where they differ. Each node seals first, so that no write can complete any more, and
// then gives its slot's summary: the count, the bytes and a running digest of the ids. If those agree in all
// sites, that is the end of it. Otherwise two nodes list for all that share their summary.
//
// Lists do not cross a link. The asker sends the summaries of the slots that it has listed, and a digest of each
// bucket of its entries. Only a site that has some other slot lists, and it answers with the buckets that differ.
//
// Whatever a faulty node or site answers, a page ascends, has each stripe once, and ends after it begins.
// But one node can make each page end almost where it began, by listing stripes that it has made up. Such a page names
// it as Lone, and whoever goes through a whole volume must bound those pages.
package listing

import (
	"bytes"
	"context"
	"slices"
	"time"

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

// OfSlot lists one slot, whatever position is asked for. So a Query can give several nodes' copies of it a position each.
func (list List) OfSlot(slot volume.Slot) List {
	return func(ctx context.Context, id topology.NodeID, q *protocol.ListRequest) (*protocol.Listing, error) {
		return list(ctx, id, &protocol.ListRequest{Slot: slot, After: q.After, Limit: q.Limit})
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
	Donors  code.Set // the positions of a takeover whose present holders were reached. In Reached those stand for the targets
	Through stripe.ID
	Stripes []Stripe
	// Lone are the positions whose lists ended the page, and had mostly stripes that no other of its site has.
	// Such a node has missed many deletes, or is the last to have them, or lies.
	Lone code.Set
	// Arrivals is the order in which the stripes lie on one node's disk. A stripe reaches all its nodes at about the
	// same time, so it holds for the others too. That of the ids does not: a write is named long before it arrives.
	Arrivals map[stripe.ID]uint64
	// Boots say whose word each list is. Compare gives them, and those of other sites only if it is thorough.
	Boots map[code.Position]protocol.Boot

	after    stripe.ID
	known    []protocol.Summary // of slots whose stripes are all on the page, as far as it reaches
	outvoted []Stripe           // listed with another length than most give
}

// reply is one node's answer.
type reply struct {
	protocol.Holder
	*protocol.Listing
}

// Take seals and lists every holder.
func (list List) Take(ctx context.Context, q Query) Page {
	lists := make(map[code.Position][]stripe.Entry)
	for _, r := range list.ask(ctx, q, false) {
		lists[r.Position] = r.Entries
	}
	return union(lists, q)
}

// ask gives the replies of the holders that answer in time, in the order in which they came.
func (list List) ask(ctx context.Context, q Query, onlySummary bool) (replies []reply) {
	answers := make(chan reply, len(q.Holders))
	var pending code.Set
	for _, h := range q.Holders {
		pending = pending.With(h.Position)
		go func() {
			// Cancelling a straggler would cost its connection.
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), listLimit)
			defer cancel()
			slot := volume.Slot{Volume: q.Volume, Position: uint8(h.Position)}
			listing, _ := list(ctx, h.Node, &protocol.ListRequest{Slot: slot, Epoch: q.Epoch, After: q.After, Limit: q.Limit, OnlySummary: onlySummary})
			answers <- reply{h, listing}
		}()
	}
	var enough <-chan time.Time
	for !pending.Empty() {
		select {
		case r := <-answers:
			pending = pending.Without(r.Position)
			if r.Listing != nil {
				r.Entries = ascending(r.Entries, q.After)
				replies = append(replies, r)
			}
			if enough == nil && 4*pending.Len() <= len(q.Holders) && pending.Intersect(q.Needed).Empty() {
				enough = time.After(stragglers)
			}
		case <-enough:
			return replies
		case <-ctx.Done():
			return replies
		}
	}
	return replies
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
	for p, entries := range lists {
		alone := 0
		for _, e := range entries {
			if page.Stripes[index[e]].votes == 1 {
				alone++
			}
		}
		if n := len(entries); n >= protocol.PageOf(q.Limit) && entries[n-1].ID == page.Through && page.Through != End && 2*alone > n {
			page.Lone = page.Lone.With(p)
		}
	}
	page.trim(page.Through, code.Set{})
	return page
}

// trim sorts the page, leaves each stripe once, and ends it at through if that is earlier. lone is who ends it there.
func (p *Page) trim(through stripe.ID, lone code.Set) {
	if through.Compare(p.Through) < 0 && through.Compare(p.after) > 0 {
		p.Through, p.Lone = through, lone
	}
	outside := func(s Stripe) bool { return s.ID.Compare(p.after) <= 0 || s.ID.Compare(p.Through) > 0 }
	p.Stripes, p.outvoted = elect(slices.DeleteFunc(append(p.Stripes, p.outvoted...), outside))
}
