package object

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
)

const windowsAtOnce = 4

// byteRange is some of a stripe's bytes.
type byteRange struct{ from, to int }

// Digests is Labels for a stripe of small objects, but also hashes their bytes. It reads adjacent runs with one access, where Labels and
// Read would take three for each. It makes one try, and leaves out a run that is long, or that its MACs do not vouch for.
// Of a stripe that parts share it gives only the first.
func (a *Archive) Digests(ctx context.Context, s protocol.QuarantinedStripe, at ...uint32) (runs []stripe.Digested, all bool) {
	ctx, cancel := context.WithTimeout(ctx, a.stripeLimit())
	defer cancel()
	e := stripe.Extent{Stripe: s.Ref.ID, Volume: s.Ref.Volume}
	v, err := a.volumeOf(ctx, e)
	if err != nil {
		return nil, false
	}
	e.PartSize = s.Length / uint32(v.Code().Parts())
	head := byteRange{0, v.Code().DataParts() * int(e.PartSize)}
	if head.to > smallRead || !v.Shape.Whole() {
		head.to = min(head.to, labelBytes)
	}
	var rest []byteRange
	var asked int
	a.withWindow(ctx, v, e, head, func(data []byte) {
		all := a.runsAfter(ctx, e, data, at)
		asked = len(all)
		for _, run := range all {
			if run.to > head.to {
				rest = append(rest, run)
			} else if d, ok := a.digest(ctx, e, data[run.from:run.to], run.from); ok {
				runs = append(runs, d)
			}
		}
	})
	var mu sync.Mutex
	var reads errgroup.Group
	reads.SetLimit(windowsAtOnce)
	for _, some := range adjacent(rest) {
		reads.Go(func() error {
			window := byteRange{some[0].from, some[len(some)-1].to}
			a.withWindow(ctx, v, e, window, func(data []byte) {
				for _, run := range some {
					if d, ok := a.digest(ctx, e, data[run.from-window.from:run.to-window.from], run.from); ok {
						mu.Lock()
						runs = append(runs, d)
						mu.Unlock()
					}
				}
			})
			return nil
		})
	}
	reads.Wait()
	return runs, asked > 0 && len(runs) == asked
}

// runsAfter places the runs of a stripe that begins with head: those in its directory, or else its first. at is as for Labels.
func (a *Archive) runsAfter(ctx context.Context, e stripe.Extent, head []byte, at []uint32) (runs []byteRange) {
	label, first, _ := a.Finder(ctx).ParseLabel(e.Stripe, head, 0)
	if label == nil {
		return nil
	}
	next := label.Extent(e.Ref(), int(e.PartSize), first).End()
	if len(label.Directory) == 0 {
		return []byteRange{{0, next}}
	}
	for _, size := range label.Directory[:min(len(label.Directory), stripe.MaxSharers)] {
		run := byteRange{next, next + int(size.Label) + int(size.Blocks)}
		if next = run.to; len(at) == 0 || slices.Contains(at, uint32(run.from)+size.Label) {
			runs = append(runs, run)
		}
	}
	return runs
}

// adjacent groups runs into small reads.
func adjacent(runs []byteRange) (groups [][]byteRange) {
	for _, run := range runs {
		if n := len(groups) - 1; n >= 0 && run.from == groups[n][len(groups[n])-1].to && run.to-groups[n][0].from <= smallRead {
			groups[n] = append(groups[n], run)
		} else if run.to-run.from <= smallRead {
			groups = append(groups, []byteRange{run})
		}
	}
	return groups
}

// withWindow shows take some of a stripe's bytes, if they can be read.
func (a *Archive) withWindow(ctx context.Context, v *volume.Volume, e stripe.Extent, window byteRange, take func([]byte)) {
	length := window.to - window.from
	if length <= 0 {
		return
	}
	release, err := a.smallReads.Take(ctx, 2*length)
	if err != nil {
		return
	}
	defer release()
	got, err := a.decode(ctx, v, e, window.from, length, gather.Distrust{})
	defer buffer.Put(got.memory)
	if err == nil {
		take(got.data)
	}
}

// digest is given a run with its label, and decrypts it in place.
func (a *Archive) digest(ctx context.Context, in stripe.Extent, run []byte, offset int) (_ stripe.Digested, ok bool) {
	label, first, _ := a.Finder(ctx).ParseLabel(in.Stripe, run, offset)
	if label == nil || len(label.Directory) > 0 {
		return stripe.Digested{}, false
	}
	e := label.Extent(in.Ref(), int(in.PartSize), first)
	if !a.carriesMACs(e) || e.Length == 0 || e.End() > offset+len(run) {
		return stripe.Digested{}, false
	}
	plain, ok := a.opened(ctx, e, run, offset)
	return stripe.Digested{Labelled: stripe.Labelled{Label: *label, Extent: e}, SHA256: sha256.Sum256(plain)}, ok
}
