package node

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// sparing is one batch of stripes whose spare parities are made. It asks only nodes of this site.
type sparing struct {
	*node
	*protocol.SparesRequest
	code    *code.Code
	program *code.Program
	batch   protocol.Batch
}

// wholeFragments are one node's, by stripe. Those that it lacks are nil.
type wholeFragments struct {
	position  code.Position
	data      [][]byte
	manifests [][]byte
}

// makeSpares computes spares only from fragments that match their proofs, under a manifest that all the helpers have.
func (n *node) makeSpares(ctx context.Context, q *protocol.SparesRequest) (*protocol.SparesMade, error) {
	s, err := n.prepareSpares(q)
	if err != nil {
		return nil, err
	}
	size := bytesOf(q.Stripes)
	release, err := n.working.Take(ctx, size*(len(q.Helpers)+len(q.Wanted)))
	if err != nil {
		return nil, err
	}
	defer release()
	helpers := make([]wholeFragments, len(q.Helpers))
	reads, reading := errgroup.WithContext(ctx)
	releases := make([]func(), len(helpers))
	for i, index := range q.Helpers {
		p := code.Position(q.Volume.Index(n.Self.Site)*q.Volume.Width() + index)
		reads.Go(func() (err error) {
			helpers[i], releases[i], err = s.read(reading, q.Volume.Nodes[p], p)
			return err
		})
	}
	err = reads.Wait()
	for _, release := range releases {
		defer release()
	}
	if err != nil {
		return nil, err
	}
	out := buffer.Get(size * len(q.Wanted))
	defer buffer.Put(out)
	answer, made := s.compute(helpers, out)
	if answer.Stripes == 0 {
		return answer, nil
	} else if q.Check {
		answer.Junk, err = s.junkAmong(ctx, made)
		return answer, err
	}
	var installs errgroup.Group
	for w, to := range q.Wanted {
		installs.Go(func() error { return s.deliver(ctx, to, made[w]) })
	}
	return answer, installs.Wait()
}

func (n *node) prepareSpares(q *protocol.SparesRequest) (*sparing, error) {
	if err := n.knows(q.Volume); err != nil {
		return nil, err
	}
	s := &sparing{node: n, SparesRequest: q, code: q.Volume.Code()}
	var want []int
	for _, w := range q.Wanted {
		want = append(want, s.code.Width()+w.Spare)
	}
	var err error
	if s.program, err = s.code.SiteProgram(q.Helpers, want); err != nil {
		return nil, err
	}
	if q.Volume.Index(n.Self.Site) < 0 || len(want) == 0 || want[0] < s.code.Width() || slices.Max(q.Helpers) >= s.code.Width() {
		return nil, errors.New("spares are made from this site's own fragments")
	}
	s.batch = protocol.Batch{Class: pace.Recode, Volume: q.Volume.ID, Parts: s.code.Parts(), Manifests: true, Bare: !q.Check}
	for _, e := range q.Stripes {
		partSize := e.Length / uint32(s.code.Parts())
		if partSize*uint32(s.code.Parts()) != e.Length {
			return nil, errors.New("the stripes have impossible lengths")
		}
		s.batch.Cuts = append(s.batch.Cuts, protocol.Cut{Stripe: e.ID, PartSize: partSize, Length: partSize})
	}
	return s, s.batch.Validate(s.code.Parts())
}

// read gets a node's fragments of the batch. The release must be called even after an error.
func (s *sparing) read(ctx context.Context, from topology.NodeID, p code.Position) (f wholeFragments, release func(), err error) {
	helper := &code.Helper{Position: p}
	for part := range s.code.Parts() {
		helper.Parts = append(helper.Parts, part)
	}
	recipe, err := helper.MarshalBinary()
	if err != nil {
		return f, func() {}, err
	}
	pieces, err := protocol.Help.CallNode(ctx, s.client, wire.Bulk, from, &protocol.HelpRequest{Batch: s.batch, Helper: recipe})
	if err != nil {
		return f, func() {}, err
	}
	f = wholeFragments{position: p, manifests: pieces.Manifests}
	f.data, err = pieces.Split(&s.batch, recipe, s.code.Parts())
	return f, pieces.Release, err
}

// compute gives the fragments for each wanted spare. They lie in out.
func (s *sparing) compute(helpers []wholeFragments, out []byte) (*protocol.SparesMade, [][]store.Fragment) {
	answer, made := new(protocol.SparesMade), make([][]store.Fragment, len(s.Wanted))
	for i, e := range s.Stripes {
		m, proven := s.proven(helpers, i)
		if m != nil && len(m.Proofs) == 0 && e.ID.Compare(answer.Unproven) > 0 {
			answer.Unproven = e.ID
		}
		if !proven {
			continue
		}
		var in [][]byte
		for _, h := range helpers {
			in = append(in, buffer.Rows(h.data[i], s.code.Parts())...)
		}
		spares := out[:int(e.Length)*len(s.Wanted)]
		s.program.Run(buffer.Rows(spares, s.program.Outputs()), in)
		for w, data := range buffer.Rows(spares, len(s.Wanted)) {
			slot := s.Volume.SpareSlot(s.Self.Site, s.Wanted[w].Spare)
			made[w] = append(made[w], store.Fragment{Slot: slot, Stripe: e.ID, PartSize: m.PartSize, Manifest: helpers[0].manifests[i], Data: data})
		}
		answer.Stripes, out = answer.Stripes+1, out[len(spares):]
	}
	return answer, made
}

// proven gives the manifest of the batch's i-th stripe if all the helpers have the same, and says whether it proves their fragments.
func (s *sparing) proven(helpers []wholeFragments, i int) (*stripe.Manifest, bool) {
	if slices.ContainsFunc(helpers, func(h wholeFragments) bool {
		return h.data[i] == nil || !bytes.Equal(h.manifests[i], helpers[0].manifests[i])
	}) {
		return nil, false
	}
	m, err := stripe.ParseManifest(helpers[0].manifests[i])
	if cut := s.batch.Cuts[i]; err != nil || m.ID != cut.Stripe || m.PartSize != int(cut.PartSize) || m.Shape != s.Volume.Shape {
		return nil, false
	}
	return m, len(m.Proofs) > 0 && !slices.ContainsFunc(helpers, func(h wholeFragments) bool { return !m.Proves(h.position, h.data[i]) })
}

func (s *sparing) deliver(ctx context.Context, to protocol.SpareHolder, fragments []store.Fragment) error {
	if to.Node == s.Self.ID {
		return s.store.AddSpares(ctx, fragments...)
	}
	q := &protocol.InstallRequest{Slot: fragments[0].Slot, Parts: s.code.Parts(), Capability: to.Capability}
	for _, f := range fragments {
		q.Manifests, q.Chunks = append(q.Manifests, f.Manifest), append(q.Chunks, f.Data)
	}
	_, err := protocol.Install.CallNode(ctx, s.client, wire.Bulk, to.Node, q)
	return err
}

// junkAmong gives the spares whose holders have other bytes than these. One that lacks a stripe has no junk.
func (s *sparing) junkAmong(ctx context.Context, made [][]store.Fragment) (junk []int, _ error) {
	for w, to := range s.Wanted {
		stored, release, err := s.read(ctx, to.Node, code.Position(made[w][0].Slot.Position))
		differs := func(f store.Fragment) bool {
			i := slices.IndexFunc(s.Stripes, func(e stripe.Entry) bool { return e.ID == f.Stripe })
			return stored.data[i] != nil && !(bytes.Equal(stored.data[i], f.Data) && bytes.Equal(stored.manifests[i], f.Manifest))
		}
		if err == nil && slices.ContainsFunc(made[w], differs) {
			junk = append(junk, to.Spare)
		}
		release()
		if err != nil {
			return nil, err
		}
	}
	return junk, nil
}

func (n *node) dropSpare(ctx context.Context, slot *volume.Slot) (*wire.Empty, error) {
	return new(wire.Empty), n.forHealer(ctx, func() error { return n.store.DropSpare(*slot) })
}
