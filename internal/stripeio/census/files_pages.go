package census

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// A long list is cut into ranges of ids, and each range has a census of its own. Ascending ids make that safe beside tidying: a file
// is deleted only for a merged segment or a checkpoint that is stored by then, and those come after segments.
//
// The nodes say where to cut. That decides only how long the pages are, and never what is believed of a file.

const (
	// A site's nodes list so many files between them for one page, which fits a message even if no two have the same.
	pageOfSite = 900_000
	pageOfNode = 25_000

	// Only liars cut a page so short, or so often, and the most files are a busy week's. The rest is then asked for at once.
	leastPage, mostCuts, mostFiles = 100, 4096, 20_000_000
)

var noCut stripe.ID

// For narrows the questions to a site's nodes to one page.
func (ask AskFiles) For(q protocol.FilesPage, site *topology.Site) AskFiles {
	return func(ctx context.Context, n *topology.Process, after protocol.FilesAfter) (*protocol.FilesOfNode, error) {
		after.Range, after.For = q.Range, q.For
		if q.MayCut {
			after.CutAt = min(pageOfNode, pageOfSite/len(site.Nodes))
		}
		page, err := ask(ctx, n, after)
		if err == nil && !q.MayCut && page.Cut != noCut { // which would leave its whole site with no list
			return nil, errors.New("it gives a cut in the place of its list")
		}
		return page, err
	}
}

// Page gives what the sites say of the start of a range, and where that ends. No site can end it by itself.
func Page(
	q protocol.FilesPage, ask func(protocol.FilesPage) map[topology.SiteID]protocol.FilesOfSite,
) (said map[topology.SiteID]protocol.FilesOfSite, through stripe.ID) {
	said = ask(q)
	var cuts []stripe.ID
	for _, answer := range said {
		if answer.Cut != noCut {
			cuts = append(cuts, answer.Cut)
		}
	}
	if q.MayCut && len(cuts) > 0 {
		slices.SortFunc(cuts, stripe.ID.Compare)
		if len(cuts) >= lineage.Quorum && q.Range.Has(cuts[lineage.Quorum-1]) {
			q.Range.Through = cuts[lineage.Quorum-1]
		}
		said = ask(protocol.FilesPage{Range: q.Range, For: q.For})
	}
	return said, q.Range.Through
}

// AllPages joins the pages that a gateway gives.
func AllPages(ask func(protocol.FilesPage) (stripe.Files, error)) (all stripe.Files, _ error) {
	q := protocol.FilesPage{MayCut: true}
	for cuts := 0; ; cuts++ {
		page, err := ask(q)
		if err != nil {
			return stripe.Files{}, err
		} else if q.MayCut {
			q.Range.Through = page.Through
		}
		page.All = slices.DeleteFunc(page.All, func(f stripe.File) bool { return !q.Range.Has(f.Ref.ID) })
		all.All, all.Erased, all.NewCluster = append(all.All, page.All...), cmp.Or(page.Erased, all.Erased), page.NewCluster && cuts == 0
		all.Doubtful = cmp.Or(page.Doubtful, all.Doubtful)
		if cuts == 0 { // a later page's may be later than the first page's files
			all.Remembered = page.Remembered
		}
		if q.Range.Through == noCut {
			return all, nil
		}
		q.Range = protocol.FileRange{After: page.Through}
		q.MayCut = len(page.All) >= leastPage && cuts < mostCuts && len(all.All) < mostFiles
	}
}
