// Package explain says where an object's fragments are, how many more losses they are sure to survive,
// and what it would take to rebuild each. It is pure, and plans as the nodes do.
//
// The JSON names are a public interface.
package explain

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Object is the explanation of one object.
type Object struct {
	Bucket   string    `json:"bucket"`
	Key      string    `json:"key"`
	Size     int64     `json:"size"`
	ETag     string    `json:"etag"`
	Modified time.Time `json:"modified"`
	Readable bool      `json:"readable"`
	Read     bool      `json:"fragments_read"` // and compared with their digests; otherwise the nodes' indexes were asked
	Volumes  []Volume  `json:"volumes"`        // the least margin first; none for an empty object
}

// Volume is those of an object's stripes that lie on the same nodes. A small object shares its stripe
// with others, and the figures are for all of it.
type Volume struct {
	ID            volume.ID  `json:"volume"`
	Profile       string     `json:"profile"`
	Sites         []string   `json:"sites"`
	Stripes       []string   `json:"stripes"`
	FragmentBytes int64      `json:"fragment_bytes"` // at each position, over all these stripes
	Missing       int        `json:"missing"`        // of the stripe with the least margin, as are the fragments'
	Margin        int        `json:"margin"`         // negative if it may not be readable
	Fragments     []Fragment `json:"fragments"`
}

// Fragment is one position of a volume.
type Fragment struct {
	Position code.Position `json:"position"`
	Site     string        `json:"site"`
	Rack     string        `json:"rack"`
	Node     string        `json:"node"`
	State    string        `json:"state"` // the node's, as in the status, or unreachable or removed
	Missing  bool          `json:"missing"`
	Lacks    int           `json:"lacks"`  // how many of these stripes the node has no good fragment of
	Repair   *Repair       `json:"repair"` // nil if it cannot be rebuilt from the nodes that answer
}

// Repair is the plan for a fragment if it were lost now. A site's missing fragments are rebuilt together,
// so each of those has the joint plan's helpers, and an equal share of its cost.
type Repair struct {
	From           []Source `json:"from"`
	CrossSiteBytes int64    `json:"cross_site_bytes"`
	SameSiteBytes  int64    `json:"same_site_bytes"`
	Dollars        float64  `json:"dollars"`
}

// Source is what one site gives to a repair.
type Source struct {
	Site    string   `json:"site"`
	Helpers []string `json:"helpers"`
	Bytes   int64    `json:"bytes"` // that reach the new node
}

// Facts are what an explanation is made of.
type Facts struct {
	Cluster *topology.Cluster
	Volumes map[volume.ID]*volume.Volume
	Status  *report.Status // in detail

	// What the nodes said when they were asked for the object's fragments.
	Silent           map[volume.ID]code.Set
	Lacking          map[stripe.ID]code.Set
	Read, Unreadable bool
}

// Explain describes an object that has these extents.
func (f Facts) Explain(bucket string, o *catalog.Object, extents []stripe.Extent) (*Object, error) {
	byVolume := make(map[volume.ID][]stripe.Extent)
	seen := make(map[stripe.ID]bool)
	for _, e := range extents {
		if !seen[e.Stripe] {
			byVolume[e.Volume], seen[e.Stripe] = append(byVolume[e.Volume], e), true
		}
	}
	nodes := make(map[string]report.Node)
	for _, site := range f.Status.Sites {
		for _, n := range site.Nodes {
			nodes[n.Name] = n
		}
	}
	all := &Object{Bucket: bucket, Key: o.Key, Size: o.Size, ETag: o.ETag(), Modified: o.Modified, Volumes: []Volume{}}
	all.Readable, all.Read = !f.Unreadable, f.Read
	for id, extents := range byVolume {
		v := f.Volumes[id]
		if v == nil {
			return nil, fmt.Errorf("the cluster map has no volume %d; if it was lost, see docs/recovery.md", id)
		}
		all.Volumes = append(all.Volumes, f.volume(v, extents, nodes))
	}
	slices.SortFunc(all.Volumes, func(a, b Volume) int { return cmp.Or(a.Margin-b.Margin, cmp.Compare(a.ID, b.ID)) })
	return all, nil
}

func (f Facts) volume(v *volume.Volume, extents []stripe.Extent, nodes map[string]report.Node) Volume {
	out := Volume{ID: v.ID, Profile: v.Shape.Profile}
	for _, site := range v.Sites {
		out.Sites = append(out.Sites, f.Cluster.Sites[site].Name)
	}
	for _, e := range extents {
		out.Stripes = append(out.Stripes, e.Stripe.String())
		out.FragmentBytes += int64(e.PartSize) * int64(v.Code().Parts())
	}
	var away code.Set
	for i, id := range v.Nodes {
		at := Fragment{Position: code.Position(i), Site: out.Sites[i/v.Width()], State: "removed", Missing: true}
		if n := f.Cluster.Node(id); n != nil {
			at.Rack, at.Node, at.State = n.Rack, n.Name, cmp.Or(nodes[n.Name].State, "unreachable")
			at.Missing = !nodes[n.Name].Answers()
		}
		if !at.Missing && f.Silent[v.ID].Has(at.Position) {
			at.State, at.Missing = "silent", true
		}
		out.Fragments = append(out.Fragments, at)
		if at.Missing {
			away = away.With(at.Position)
		}
	}
	missing := away
	for _, e := range extents {
		for i, at := range out.Fragments {
			if f.Lacking[e.Stripe].Has(at.Position) {
				out.Fragments[i].Lacks++
			}
		}
		lost := away.Union(f.Lacking[e.Stripe])
		if cmp.Or(v.Code().Margin(lost)-v.Code().Margin(missing), missing.Len()-lost.Len()) < 0 {
			missing = lost
		}
	}
	out.Missing, out.Margin = missing.Len(), v.Code().Margin(missing)
	for i, at := range out.Fragments {
		want := code.SetOf(at.Position)
		if missing.Has(at.Position) {
			out.Fragments[i].Missing = true
			want = missing.Intersect(v.Positions(v.SiteOf(at.Position)))
		}
		out.Fragments[i].Repair = f.repair(v, &out, v.SiteOf(at.Position), want, missing.Union(want))
	}
	return out
}

func (f Facts) repair(v *volume.Volume, known *Volume, site topology.SiteID, want, lost code.Set) *Repair {
	c, prices := v.Code(), v.Prices(f.Cluster)
	plan, err := c.PlanRepair(want, code.Situation{Site: v.Index(site), Unusable: lost, Prices: prices})
	if err != nil {
		return nil
	}
	share := float64(known.FragmentBytes) / float64(want.Len())
	bytes := func(fragments float64) int64 { return int64(fragments*share + 0.5) }
	r := &Repair{
		CrossSiteBytes: bytes(plan.Cost.CrossSite), SameSiteBytes: bytes(plan.Cost.SameSite),
		Dollars: plan.Cost.Weighted * share / 1e9,
	}
	rows, helpers := make([]int, len(v.Sites)), make([][]string, len(v.Sites))
	for _, source := range plan.Sources {
		rows[source.Site] += source.Rows()
		for _, h := range source.Helpers {
			helpers[source.Site] = append(helpers[source.Site], known.Fragments[h.Position].Node)
		}
	}
	for i, name := range known.Sites {
		if rows[i] > 0 {
			r.From = append(r.From, Source{name, helpers[i], bytes(float64(rows[i]) / float64(c.Parts()))})
		}
	}
	return r
}
