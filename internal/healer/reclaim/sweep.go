package reclaim

import (
	"maps"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

const (
	firstPage  = 64      // most volumes have nothing near the place that a sweep has come to
	mostListed = 2 << 20 // ids that wait to be taken, in all volumes: 36 MB
)

// sweep merges the lists of all of a site's volumes into one, in the order of ids. That is the order of the catalog's
// references, so a run of the merged list is compared with one range of them. One id says how far a sweep has come.
type sweep struct {
	lists map[volume.ID]*list
}

// list is the part of one volume's list that has been read but not taken.
type list struct {
	ids     []stripe.ID
	through stripe.ID
	page    int
}

func newSweep(volumes []volume.ID, after stripe.ID) *sweep {
	s := &sweep{lists: make(map[volume.ID]*list, len(volumes))}
	for _, id := range volumes {
		s.lists[id] = &list{through: after, page: firstPage / 2}
	}
	return s
}

// wanted gives the pages that must be added before more can be taken. Those of a busy volume grow while memory allows.
func (s *sweep) wanted() (pages []listing.Query) {
	listed := 0
	for id, l := range s.lists {
		listed += len(l.ids)
		if len(l.ids) == 0 {
			pages = append(pages, listing.Query{Volume: id, After: l.through, Limit: min(2*l.page, protocol.ListPage)})
		}
	}
	for i := range pages {
		pages[i].Limit = max(firstPage, min(pages[i].Limit, (mostListed-listed)/len(pages)))
	}
	return pages
}

// add takes the answer to a wanted page.
func (s *sweep) add(q listing.Query, ids []stripe.ID, through stripe.ID) {
	s.lists[q.Volume] = &list{ids, through, q.Limit}
}

// take gives, in order, all that no list can have anything before. The sweep is over when through is listing.End.
func (s *sweep) take() (refs []stripe.Ref, through stripe.ID) {
	through = listing.End
	for _, l := range s.lists {
		if l.through.Compare(through) < 0 {
			through = l.through
		}
	}
	for id, l := range s.lists {
		for ; len(l.ids) > 0 && l.ids[0].Compare(through) <= 0; l.ids = l.ids[1:] {
			refs = append(refs, stripe.Ref{ID: l.ids[0], Volume: id})
		}
	}
	maps.DeleteFunc(s.lists, func(_ volume.ID, l *list) bool { return len(l.ids) == 0 && l.through == listing.End })
	slices.SortFunc(refs, func(a, b stripe.Ref) int { return a.ID.Compare(b.ID) })
	return refs, through
}
