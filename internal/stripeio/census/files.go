package census

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// Layout is the part of the cluster map that says where files may lie.
type Layout struct {
	Volumes map[volume.ID]*volume.Volume
	Next    volume.ID
	Disks   map[topology.NodeID]uint32 // on which each node was last found to have all that it should
}

// fileKey tells apart the copies of a stripe to which nodes give different lengths.
type fileKey struct {
	volume volume.ID
	entry  stripe.Entry
}

// mostPages bound what a node can make a gateway hold. A page of the cluster's list must fit one message, which has room for little more.
const mostPages = 10

// AskFiles gets a page of a node's list.
type AskFiles func(context.Context, *topology.Process, protocol.FilesAfter) (*protocol.FilesOfNode, error)

// all joins a node's pages. With More or an error the list is cut short, and serves only to delete what is needless.
func (ask AskFiles) all(ctx context.Context, n *topology.Process) (list protocol.FilesOfNode, _ error) {
	var after protocol.FilesAfter
	list.Damage = make(protocol.Damage)
	for i := range mostPages {
		limited, cancel := context.WithTimeout(ctx, pollLimit)
		page, err := ask(limited, n, after)
		cancel()
		if err != nil {
			return list, err
		} else if i > 0 && page.Disk != list.Disk {
			return list, errors.New("its disk was replaced meanwhile")
		}
		list.Slots, list.Disk, list.More, list.Cut = append(list.Slots, page.Slots...), page.Disk, page.More, page.Cut
		maps.Copy(list.Damage, page.Damage)
		list.Rotten = page.Rotten
		if !page.More || len(page.Slots) == 0 {
			break
		}
		last := page.Slots[len(page.Slots)-1]
		if len(last.Files) == 0 {
			break
		}
		after = protocol.FilesAfter{Slot: last.Slot, File: last.Files[len(last.Files)-1].ID}
	}
	return list, nil
}

// SiteFiles asks a site's nodes for the ledgers' files. A node counts only for the slots that the map gives it.
func SiteFiles(ctx context.Context, site *topology.Site, m Layout, ask AskFiles) (said protocol.FilesOfSite) {
	var mu sync.Mutex
	held := make(map[fileKey]code.Set)
	said.NewDisks, said.Damage = make(map[topology.NodeID]uint32), make(map[topology.NodeID]protocol.Damage)
	each(ctx, []*topology.Site{site}, func(_ context.Context, n *topology.Process) { // each page has a limit of its own
		answer, err := ask.all(ctx, n)
		mu.Lock()
		defer mu.Unlock()
		if answer.Cut != noCut && (said.Cut == noCut || answer.Cut.Compare(said.Cut) < 0) {
			said.Cut = answer.Cut
		}
		if disk, known := m.Disks[n.ID]; err != nil || answer.More {
			said.Silent = append(said.Silent, n.ID)
		} else if known && disk != answer.Disk {
			said.Silent, said.NewDisks[n.ID] = append(said.Silent, n.ID), answer.Disk
		}
		maps.DeleteFunc(answer.Damage, func(id volume.ID, _ uint64) bool {
			v := m.Volumes[id]
			return v == nil || !slices.Contains(v.Nodes, n.ID)
		})
		if len(answer.Damage) > 0 {
			said.Damage[n.ID] = answer.Damage
		}
		for _, s := range answer.Rotten {
			v, p := m.Volumes[s.Slot.Volume], code.Position(s.Slot.Position)
			if v != nil && int(p) < len(v.Nodes) && v.Nodes[p] == n.ID && len(s.Files) == 1 {
				said.Rotten = append(said.Rotten, protocol.HeldFile{Volume: v.ID, Entry: s.Files[0], By: code.SetOf(p)})
			}
		}
		for _, s := range answer.Slots {
			var by code.Set
			if v, p := m.Volumes[s.Slot.Volume], int(s.Slot.Position); v != nil && p < len(v.Nodes) && holds(v, code.Position(p), n) {
				by = code.SetOf(code.Position(p))
			} else if v != nil {
				continue
			}
			for _, e := range s.Files {
				if k := (fileKey{s.Slot.Volume, e}); e.ID.Ledger() {
					held[k] = held[k].Union(by)
				}
			}
		}
	})
	if said.Cut != noCut {
		return protocol.FilesOfSite{Cut: said.Cut}
	}
	for k, by := range held {
		said.Held = append(said.Held, protocol.HeldFile{Volume: k.volume, Entry: k.entry, By: by})
	}
	return said
}

// holds is true for both sides of a takeover, since the asker's map may be before its swap while this one is after, or the reverse.
// The asker heeds a site only for the positions that its own map has there.
func holds(v *volume.Volume, p code.Position, n *topology.Process) bool {
	if v.SiteOf(p) == n.Site {
		return v.Nodes[p] == n.ID
	}
	return v.Destined(n.Site)[p] == n.ID || v.Explains(p, n.ID)
}

// Files puts together what the sites have said. One that has not is left out. It fails if silent nodes may have a segment that
// no other shows. width is how many sites a new file would lie on.
func Files(c *topology.Cluster, m Layout, said map[topology.SiteID]protocol.FilesOfSite, width int) (files stripe.Files, _ error) {
	silent, err := answers(said).silent(c, m)
	if err != nil {
		return files, err
	}
	held, unmapped := make(map[fileKey]code.Set), make(map[fileKey]int)
	for site, answer := range said {
		for _, f := range answer.Held {
			k := fileKey{f.Volume, f.Entry}
			if v := m.Volumes[f.Volume]; v != nil {
				held[k] = held[k].Union(f.By.Intersect(v.Positions(site)))
			} else if unmapped[k]++; unmapped[k] >= lineage.Quorum && f.Volume >= m.Next {
				return files, fmt.Errorf("the nodes have a volume %d, which the cluster map lacks; if that lasts, run `regrow restore`", f.Volume)
			}
		}
	}
	for k, by := range held {
		v := m.Volumes[k.volume]
		if by.Empty() || !k.entry.Possible(v.Code()) {
			continue
		}
		f := stripe.File{
			Ref: stripe.Ref{ID: k.entry.ID, Volume: v.ID}, Length: k.entry.Length, Bytes: k.entry.Length / uint32(v.Code().Parts()) * uint32(v.Code().DataParts()),
			Misplaced: len(v.Sites) < width,
		}
		lacking := v.Everywhere().Minus(by).Minus(silent[v.ID])
		f.Sure = readable(v, by) && (inSeveralSites(v, by) || by.Minus(silent[v.ID]).Len() > lacking.Len())
		f.Whole = f.Sure && 2*by.Len() > len(v.Nodes) && lacking.Len() <= 1
		files.All = append(files.All, f)
	}
	files.Doubtful, files.Erased = answers(said).doubts(c, m, silent)
	return files, nil
}
