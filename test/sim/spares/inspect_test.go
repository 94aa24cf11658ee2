package spares_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A stripe has six fragments in each of these sites, so with its spares it takes eight of the twelve nodes.
const sites = "--nodes-per-site 12 --racks-per-site 6 --fragments-per-site 4 --gateways-per-site 1 --rtt 2ms --spares 2 --copies-up-to 10KB --pack-up-to 0"

var sizes = load.Sizes{Large: 200e3}

// inspector asks one site's nodes what they hold, without the healer.
type inspector struct {
	*labtest.Cluster
	t      *testing.T
	site   *topology.Site
	file   func() *topology.Cluster
	client *wire.Client
}

// spare is one node's slot of a spare parity.
type spare struct {
	node *topology.Process
	protocol.SlotUsage
}

func inspect(t *testing.T, c *labtest.Cluster, site string) *inspector {
	identity, file := fixture.Stolen(c, "admin")
	in := &inspector{Cluster: c, t: t, site: file.Site(site), file: func() *topology.Cluster { return file }}
	in.client = wire.NewClient(in.file, in.site.ID, identity)
	t.Cleanup(in.client.Close)
	return in
}

// poll leaves out the nodes that do not answer.
func (in *inspector) poll() (promised map[volume.Slot]protocol.SlotUsage, spares []spare) {
	promised = make(map[volume.Slot]protocol.SlotUsage)
	volumes := in.Map().Volumes
	for _, n := range in.site.Nodes {
		state, err := protocol.PollNode.Call(in.t.Context(), in.client, wire.Control, n, new(protocol.NodePoll))
		if err != nil {
			continue
		}
		for _, u := range state.Slots {
			if v := volumes[u.Slot.Volume]; v != nil && v.Nodes[u.Slot.Position] == n.ID {
				promised[u.Slot] = u
			}
		}
		for _, u := range state.Spares {
			spares = append(spares, spare{n, u})
		}
	}
	return promised, spares
}

func (in *inspector) spares() []spare {
	_, spares := in.poll()
	return spares
}

// fullest gives the slot that has most.
func (in *inspector) fullest() spare {
	return slices.MaxFunc(in.spares(), func(a, b spare) int { return int(a.Bytes - b.Bytes) })
}

// awaitPerfect waits until each coded volume has just its two spares, with the holders' stripes, on nodes that have no other part in it,
// and with the right bytes.
func (in *inspector) awaitPerfect() {
	in.t.Helper()
	in.SparesReady()
	in.Eventually("the spares are as they should be", func() error {
		promised, spares := in.poll()
		wanted := 0
		for _, v := range in.Map().Volumes {
			holders := promised[v.Slot(code.Position(v.Index(in.site.ID)*v.Width()))]
			if v.Index(in.site.ID) < 0 || v.Shape.Whole() || holders.Stripes == 0 {
				continue
			}
			nodes := slices.Clone(v.Nodes)
			for n := range volume.MostSpares {
				i := slices.IndexFunc(spares, func(s spare) bool { return s.Slot == v.SpareSlot(in.site.ID, n) })
				if i < 0 || spares[i].Digest != holders.Digest || slices.Contains(nodes, spares[i].node.ID) {
					return fmt.Errorf("spare %d of volume %d is missing, stale or misplaced", n, v.ID)
				} else if err := in.checkBytes(v, spares[i]); err != nil {
					return err
				}
				nodes, wanted = append(nodes, spares[i].node.ID), wanted+1
			}
		}
		if wanted == 0 || len(spares) != wanted {
			return fmt.Errorf("there are %d slots of spares, want %d", len(spares), wanted)
		}
		return nil
	})
}

func (in *inspector) list(s spare) []stripe.Entry {
	listing, err := protocol.List.Call(in.t.Context(), in.client, wire.Control, s.node, &protocol.ListRequest{Slot: s.Slot})
	in.Must(err)
	return listing.Entries
}

// checkBytes decodes the site's first fragment of each stripe with the spare's help.
func (in *inspector) checkBytes(v *volume.Volume, s spare) error {
	c, first := v.Code(), v.Index(in.site.ID)*v.Width()
	_, n := s.Slot.Spare()
	var have []int
	for index := 1; index < c.Share(); index++ {
		have = append(have, index)
	}
	program, err := c.SiteProgram(append(have, v.Width()+n), []int{0})
	in.Must(err)
	for _, e := range in.list(s) {
		var rows [][]byte
		for _, index := range have {
			data, _ := in.read(v, v.Nodes[first+index], code.Position(first+index), e)
			rows = append(rows, data...)
		}
		data, _ := in.read(v, s.node.ID, code.Position(s.Slot.Position), e)
		want, _ := in.read(v, v.Nodes[first], code.Position(first), e)
		if rows = append(rows, data...); len(rows) != program.Inputs() {
			return fmt.Errorf("stripe %v cannot be read", e.ID)
		}
		got := make([]byte, e.Length)
		if program.Run(buffer.Rows(got, c.Parts()), rows); !bytes.Equal(got, slices.Concat(want...)) {
			return fmt.Errorf("%s has wrong bytes for stripe %v", s.node.Name, e.ID)
		}
	}
	return nil
}

// read gives a fragment's parts, or none.
func (in *inspector) read(v *volume.Volume, node topology.NodeID, p code.Position, e stripe.Entry) (parts [][]byte, manifest []byte) {
	helper, size := &code.Helper{Position: p, Parts: v.Code().Copy(0).Helpers[0].Parts}, e.Length/uint32(v.Code().Parts())
	q := &protocol.HelpRequest{Batch: protocol.Batch{
		Volume: v.ID, Parts: v.Code().Parts(), Manifests: true, Cuts: []protocol.Cut{{Stripe: e.ID, PartSize: size, Length: size}},
	}}
	q.Helper, _ = helper.MarshalBinary()
	pieces, err := protocol.Help.CallNode(in.t.Context(), in.client, wire.Bulk, node, q)
	if err != nil || len(pieces.Lacks) > 0 {
		return nil, nil
	}
	return buffer.Rows(pieces.Bytes(), v.Code().Parts()), pieces.Manifests[0]
}
