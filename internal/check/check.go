// Package check follows the catalog down to the disks: are the fragments of each object on the nodes that the
// map names? Repair compares nodes only with each other, and so cannot see what all of them have lost.
//
// A Checker looks in every site, for `regrow check` and `regrow explain`. A Patrol does so without end, in one
// gateway of each site, and keeps the names of unreadable and endangered objects in the map's group.
//
// # Invariants
//
//   - A fragment counts as missing only if, after the node was asked, a quorum of the catalog still had the same
//     version of the object, and a quorum of the map still had the same holders. Deletes, overwrites, recoding and
//     repair all change one of those before anything is erased, so they raise no alarm.
//   - An object is unreadable only by what nodes said that they lack, by nodes that their healer has found dead,
//     and by fragments whose manifest most of the stripe's positions contradict. For the status, a dead node must also have been removed,
//     and every node outside the volume's sites must have said what it has.
//   - Nothing here writes data. Only a check that reads has any discarded: rot, and what loses a dispute.
package check

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

const (
	readAtOnce = 32 // stripes in one request that reads them
	looks      = 3  // at an object that keeps changing; whatever changes it has just written it whole
)

// Map is the cluster map, as it is being followed.
type Map interface {
	Snapshot() *clustermap.Snapshot
	Sync(context.Context) (*clustermap.Snapshot, error)
}

// Checker compares objects with the nodes.
type Checker struct {
	Cluster func() *topology.Cluster
	Catalog *catalog.Catalog
	Map     Map
	Inspect func(context.Context, topology.SiteID, *protocol.InspectRequest) (*protocol.Inspection, error)
	Keys    func(context.Context) stripe.KeyFinder // those that the gateways have; optional
}

// Finding is an object that is not whole, if every node that did not answer counts as missing.
type Finding struct {
	catalog.Stored
	Grade Grade
	Seen  *Sighting
}

// Examine looks for the objects' fragments in every site, and confirms what it finds. An object that has been
// replaced meanwhile is examined again, and one that has been deleted is left out.
func (c *Checker) Examine(ctx context.Context, objects []catalog.Stored, depth protocol.Depth) (found []Finding, err error) {
	for look := range looks {
		seen := c.Look(ctx, objects, depth, nil)
		var unsure []Finding
		var names []catalog.Name
		for _, o := range objects {
			if grade := seen.grade(o, seen.silent); grade > Whole {
				unsure, names = append(unsure, Finding{o, grade, seen}), append(names, o.Name)
			}
		}
		if len(unsure) == 0 {
			break
		}
		current, err := c.Catalog.Current(ctx, names)
		if err != nil {
			return nil, err
		}
		m, err := c.Map.Sync(ctx)
		if err != nil {
			return nil, err
		}
		objects = nil
		for _, f := range unsure {
			now, unmoved := current[f.Name], seen.unmoved(f.Stored, m.Volumes)
			// During a heal some volume of a large object moves at every look. What is amiss in the others stands.
			f.Grade = seen.grade(unmoved, seen.silent)
			if now.Revision == f.Revision && f.Grade > Whole && (len(unmoved.Extents) == len(f.Extents) || look == looks-1) {
				found = append(found, f)
			} else if now.Revision != 0 {
				objects = append(objects, now)
			}
		}
	}
	return found, nil
}

// Look asks about the objects' stripes in one site, or in all if that is nil. It confirms nothing.
func (c *Checker) Look(ctx context.Context, objects []catalog.Stored, depth protocol.Depth, only *topology.SiteID) *Sighting {
	seen := newSighting(c.Map.Snapshot(), c.Cluster())
	bySite := make(map[topology.SiteID][]stripe.Ref)
	listed := make(map[stripe.ID]bool)
	for _, o := range objects {
		for _, e := range o.Extents {
			if v := seen.Volumes[e.Volume]; v != nil && !listed[e.Stripe] {
				listed[e.Stripe] = true
				for _, site := range v.Sites {
					if only == nil || site == *only {
						bySite[site] = append(bySite[site], stripe.Ref{ID: e.Stripe, Volume: e.Volume})
					}
				}
			}
		}
	}
	atOnce := protocol.MaxInspected
	if depth == protocol.OnDisk {
		atOnce = readAtOnce
	}
	var mu sync.Mutex
	var sites sync.WaitGroup
	// An answer also lists the sites that its gateway would need and does not reach. The best placed gateway counts.
	cutOff := make(map[volume.ID]code.Set)
	votes := make(ballots)
	for site, refs := range bySite {
		sites.Go(func() {
			for some := range slices.Chunk(refs, atOnce) {
				q := question(seen.Volumes, site, some, depth)
				answer, err := c.Inspect(ctx, site, q)
				if err != nil {
					answer = unanswered(seen.Volumes, site, q)
				}
				mu.Lock()
				for _, asked := range q.Volumes {
					id, silent := asked.Volume, answer.Silent[asked.Volume]
					others := silent.Minus(seen.Volumes[id].Positions(site))
					if least, told := cutOff[id]; err == nil && (!told || others.Len() < least.Len()) {
						cutOff[id] = others
					}
					if !others.Empty() {
						answer.Silent[id] = silent.Minus(others)
					}
				}
				seen.merge(answer)
				votes.add(q, answer)
				mu.Unlock()
			}
		})
	}
	sites.Wait()
	maps.DeleteFunc(cutOff, func(_ volume.ID, s code.Set) bool { return s.Empty() })
	seen.merge(&protocol.Inspection{Silent: cutOff})
	seen.count(votes)
	return seen
}

func question(volumes map[volume.ID]*volume.Volume, site topology.SiteID, refs []stripe.Ref, depth protocol.Depth) *protocol.InspectRequest {
	q := &protocol.InspectRequest{Depth: depth}
	index := make(map[volume.ID]int)
	for _, r := range refs {
		i, known := index[r.Volume]
		if !known {
			v := volumes[r.Volume]
			first := v.Index(site) * v.Width()
			i, index[v.ID] = len(q.Volumes), len(q.Volumes)
			q.Volumes = append(q.Volumes, protocol.VolumeStripes{
				Volume: v.ID, First: code.Position(first), Nodes: v.Nodes[first : first+v.Width()],
			})
		}
		q.Volumes[i].Stripes = append(q.Volumes[i].Stripes, r.ID)
	}
	return q
}

func unanswered(volumes map[volume.ID]*volume.Volume, site topology.SiteID, q *protocol.InspectRequest) *protocol.Inspection {
	answer := &protocol.Inspection{Silent: make(map[volume.ID]code.Set)}
	for _, asked := range q.Volumes {
		answer.Silent[asked.Volume] = volumes[asked.Volume].Positions(site)
	}
	return answer
}

// Result is what `regrow check` found. The JSON names are a public interface, and objects are BUCKET/KEY.
type Result struct {
	Checked     int64    `json:"checked"`
	Unreadable  []string `json:"unreadable"`
	Degraded    []string `json:"degraded"`    // not lost, but with a fragment missing or on a node that does not answer
	InDanger    []string `json:"in_danger"`   // those of the degraded that have a margin of one or less
	Unreachable []string `json:"unreachable"` // those of the degraded that cannot be read until absent nodes answer

	OnDeadNodes []string `json:"on_dead_nodes,omitempty"` // those of the unreadable that are not lost if dead nodes return with their disks

	// Keyless objects cannot be read, whatever the nodes have, until the gateways get the MissingKeys.
	Keyless     []string       `json:"keyless,omitempty"`
	MissingKeys []stripe.KeyID `json:"missing_keys,omitempty"`
}

// Run examines every object of a walk, and adds what is unreadable or in danger to the register. It has forged fragments mended.
func (c *Checker) Run(ctx context.Context, w catalog.Walk, depth protocol.Depth, r Register, progress func(int64)) (*Result, error) {
	result := &Result{Unreadable: []string{}, Degraded: []string{}, InDanger: []string{}, Unreachable: []string{}}
	for done := false; !done; progress(result.Checked) {
		objects, end, err := c.Catalog.Next(ctx, &w, protocol.MaxInspected)
		if err != nil {
			return nil, err
		}
		found, err := c.Examine(ctx, objects, depth)
		if err != nil {
			return nil, err
		}
		c.askDonors(ctx, found)
		grades := make(map[catalog.Name]Grade)
		for _, f := range found {
			if f.Grade == Unreadable && f.Seen.awaitsSpares(f.Stored) {
				f.Grade = Unreachable
			}
			grades[f.Name] = min(f.Grade, f.Seen.proven(f.Stored, f.Seen.silent))
			if grades[f.Name] < f.Grade {
				result.OnDeadNodes = append(result.OnDeadNodes, f.String())
			}
			switch f.Grade {
			case Unreadable:
				result.Unreadable = append(result.Unreadable, f.String())
			case Unreachable:
				result.Unreachable, result.Degraded = append(result.Unreachable, f.String()), append(result.Degraded, f.String())
			case InDanger:
				result.InDanger = append(result.InDanger, f.String())
				fallthrough
			default:
				result.Degraded = append(result.Degraded, f.String())
			}
		}
		_, _ = r.enter(ctx, grades) // a map that takes no writes is a problem in the status already
		c.settle(ctx, found)
		keyless := c.keyless(ctx, objects)
		_ = r.enterKeyless(ctx, keyless)
		for _, w := range keyless {
			result.Keyless = append(result.Keyless, w.Name.String())
			if !slices.Contains(result.MissingKeys, w.Key) {
				result.MissingKeys = append(result.MissingKeys, w.Key)
			}
		}
		result.Checked, done = result.Checked+int64(len(objects)), end
	}
	result.Keyless = inOrder(result.Keyless)
	// They are out of reach, for whoever does not know the list above.
	result.Unreachable = inOrder(append(result.Unreachable, result.Keyless...))
	result.Degraded = inOrder(append(result.Degraded, result.Keyless...))
	slices.Sort(result.Unreadable)
	slices.Sort(result.OnDeadNodes)
	slices.Sort(result.InDanger)
	return result, nil
}

func inOrder(names []string) []string {
	slices.Sort(names)
	return slices.Compact(names)
}
