package node

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"
	"testing"
	"testing/synctest"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/stripeio/census"
)

// longLog has one slot, with so many files.
type longLog struct {
	Inventory
	slot  volume.Slot
	files int
}

func fileID(number int) stripe.ID {
	name := stripe.Blob{stripe.FirstLedgerByte}
	binary.BigEndian.PutUint32(name[3:], uint32(number))
	return name.Stripe(stripe.FirstReserved)
}

func (l longLog) Slots() []store.SlotUsage { return []store.SlotUsage{{Slot: l.slot}} }

func (l longLog) ListArrivals(_ volume.Slot, after stripe.ID, limit int) (entries []stripe.Entry, _ []uint64, _ error) {
	first := sort.Search(l.files, func(i int) bool { return fileID(i).Compare(after) > 0 })
	for i := first; i < min(l.files, first+limit); i++ {
		entries = append(entries, stripe.Entry{ID: fileID(i), Length: 960})
	}
	return entries, nil, nil
}

type answerFunc func(*topology.Process, Inventory, protocol.FilesAfter) (protocol.FilesOfNode, error)

func truthfully(_ *topology.Process, held Inventory, q protocol.FilesAfter) (protocol.FilesOfNode, error) {
	return pageOfFiles(held, q, protocol.MostFiles)
}

// listLongLog does what a ledger and the gateways do, with three sites of three nodes. Virtual time keeps those from seeming silent.
func listLongLog(t *testing.T, files, mostPages int, answer answerFunc) {
	c := &topology.Cluster{Profile: "local", PerSite: 10, CopiesUpTo: 1}
	v := &volume.Volume{ID: 1, Shape: c.Shape(3).Copies()}
	for site := range topology.SiteID(3) {
		c.Sites, v.Sites = append(c.Sites, &topology.Site{ID: site}), append(v.Sites, site)
		for range v.Shape.Width() {
			id := topology.NodeID(len(v.Nodes) + 1)
			c.Sites[site].Nodes = append(c.Sites[site].Nodes, &topology.Process{Name: fmt.Sprint(id), ID: id, Site: site, Role: topology.Node})
			v.Nodes = append(v.Nodes, id)
		}
	}
	c.Index()
	m, pages := census.Layout{Volumes: map[volume.ID]*volume.Volume{1: v}, Next: 2}, 0
	askNode := census.AskFiles(func(_ context.Context, n *topology.Process, q protocol.FilesAfter) (*protocol.FilesOfNode, error) {
		page, err := answer(n, longLog{slot: v.Slot(code.Position(slices.Index(v.Nodes, n.ID))), files: files}, q)
		return &page, err
	})
	synctest.Test(t, func(t *testing.T) {
		askSites := func(q protocol.FilesPage) map[topology.SiteID]protocol.FilesOfSite {
			said := make(map[topology.SiteID]protocol.FilesOfSite)
			for _, site := range c.Sites {
				said[site.ID] = census.SiteFiles(t.Context(), site, m, askNode.For(q, site))
			}
			return said
		}
		got, err := census.AllPages(func(q protocol.FilesPage) (stripe.Files, error) {
			pages++
			said, through := census.Page(q, askSites)
			all, err := census.Files(c, m, said, len(c.Sites))
			return stripe.Files{All: all.All, Through: through}, err
		})
		whole := make(map[stripe.ID]bool)
		for _, f := range got.All {
			if f.Whole {
				whole[f.Ref.ID] = true
			}
		}
		if err != nil || len(got.All) != files || len(whole) != files || pages > mostPages {
			t.Errorf("%d pages give %d of %d files, of which %d are whole: %v", pages, len(got.All), files, len(whole), err)
		}
	})
}

func TestALogOfOverAMillionFilesIsListed(t *testing.T) {
	listLongLog(t, 1_000_001, 41, truthfully)
}

func TestNodesThatCutWronglyNeitherHideFilesNorProlongAList(t *testing.T) {
	cutting := func(sites topology.SiteID, at func(after stripe.ID) stripe.ID) answerFunc {
		return func(n *topology.Process, held Inventory, q protocol.FilesAfter) (protocol.FilesOfNode, error) {
			if n.Site < sites && n.ID%4 == 1 {
				return protocol.FilesOfNode{Cut: at(q.Range.After)}, nil
			}
			return truthfully(n, held, q)
		}
	}
	next := func(after stripe.ID) stripe.ID { return fileID(int(binary.BigEndian.Uint32(after[3:])) + 1) }
	for name, answer := range map[string]answerFunc{
		"one site cuts after each file": cutting(1, next),
		"two sites do":                  cutting(2, next),
		"two sites cut at one place":    cutting(2, func(stripe.ID) stripe.ID { return fileID(1000) }),
		"one site knows of no ranges": func(n *topology.Process, held Inventory, q protocol.FilesAfter) (protocol.FilesOfNode, error) {
			if n.Site == 0 {
				q.Range, q.CutAt = protocol.FileRange{}, 0
			}
			return truthfully(n, held, q)
		},
	} {
		t.Run(name, func(t *testing.T) { listLongLog(t, 26_000, 2, answer) })
	}
}
