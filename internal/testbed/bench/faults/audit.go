package faults

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/etcd/access"
	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/testbed/lab"
)

// holding is what the disks have of one stripe.
type holding struct {
	key       string
	fragments int
	good      code.Set
	trouble   []string
}

// audit does not take the status at its word. It kills the nodes and opens their disks, where every stripe of every
// object must have all its fragments, as they were written. Reads cannot tell: they decode round what is missing.
func (r *run) audit(ctx context.Context) error {
	r.step("looking for every fragment on the disks")
	nodes, err := r.inject.lab.Kill(names(in(r.processes, topology.Node, ""))...)
	if err != nil {
		return err
	}
	ctx = access.Unarchived(ctx) // a background change that came after the kill can never be archived
	live := map[stripe.ID]*holding{}
	err = r.admin.WithCatalog(ctx, func(c *catalog.Catalog) error {
		for g := range stripe.Group(len(r.admin.Cluster().Groups) - 1) {
			err := c.Contents(g).Export(ctx, func(e catalog.Entry) error {
				for _, extent := range e.Extents() {
					live[extent.Stripe] = &holding{key: e.Key()}
				}
				return nil
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	var mu sync.Mutex
	var g errgroup.Group
	g.SetLimit(4)
	for _, node := range nodes {
		g.Go(func() error {
			return r.walk(node, func(s *store.Store, slot volume.Slot, e stripe.Entry) {
				h := live[e.ID]
				if h == nil {
					return
				}
				m, err := inspect(s, slot, e)
				mu.Lock()
				defer mu.Unlock()
				if err != nil {
					h.trouble = append(h.trouble, fmt.Sprintf("%s, position %d: %v", node.Name, slot.Position, err))
				} else {
					h.fragments, h.good = len(m.Digests), h.good.With(code.Position(slot.Position))
				}
			})
		})
	}
	if err := g.Wait(); err != nil {
		return err
	}
	var short []string
	for id, h := range live {
		r.report.Fragments += h.good.Len()
		if h.good.Empty() || h.good.Len() < h.fragments {
			short = append(short, fmt.Sprintf("%s: stripe %s has %d of %d %v", h.key, id, h.good.Len(), h.fragments, h.trouble))
		}
	}
	if len(short) > 0 {
		r.breach(checkWhole, fmt.Sprintf("%d of %d stripes lack fragments, though the status was healthy",
			len(short), len(live)), short[:min(len(short), 5)]...)
	}
	return nil
}

// findRot reads copies of the disks with flipped bits or bad sectors. The status cannot know of rot before the scrub does,
// and to read through the node would do the scrub's work for it.
func (r *run) findRot() error {
	for len(r.rotten) > 0 {
		node := r.rotten[0]
		node.Dir = r.inject.copyOf(node)
		var found error
		err := r.inject.keepCopies([]string{node.Name})
		if err == nil {
			err = r.inject.spoilCopy(node)
		}
		if err == nil {
			err = r.walk(node, func(s *store.Store, slot volume.Slot, e stripe.Entry) {
				if _, err := inspect(s, slot, e); err != nil {
					found = fmt.Errorf("the scrub has not found rot in stripe %s on %s: %w", e.ID, node.Name, err)
				}
			})
		}
		if err := errors.Join(err, found, os.RemoveAll(node.Dir)); err != nil {
			return err
		}
		r.rotten = r.rotten[1:]
	}
	return nil
}

func (r *run) walk(node lab.Process, visit func(*store.Store, volume.Slot, stripe.Entry)) (err error) {
	s, err := store.Open(node.Dir, store.Options{
		Cluster: r.admin.Cluster().Name, Node: node.Name, Capacity: nodeCapacity, Log: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	for _, used := range s.Slots() {
		entries, err := s.List(used.Slot, stripe.ID{}, int(used.Fragments))
		if err != nil {
			return err
		}
		for _, e := range entries {
			visit(s, used.Slot, e)
		}
	}
	return nil
}

func inspect(s *store.Store, slot volume.Slot, e stripe.Entry) (*stripe.Manifest, error) {
	stored, err := s.Manifest(slot, e.ID)
	if err != nil {
		return nil, err
	}
	m, err := stripe.ParseManifest(stored)
	if err != nil {
		return nil, err
	}
	data := make([]byte, e.Length)
	if err := s.Read(data, slot, e.ID, len(data), []store.Span{{Length: len(data)}}); err != nil {
		return nil, err
	}
	if !m.Matches(code.Position(slot.Position), data) {
		return nil, errors.New("it is not the fragment that was written")
	}
	return m, nil
}
