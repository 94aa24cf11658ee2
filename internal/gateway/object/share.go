package object

import (
	"context"
	"errors"
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/cluster/bill"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// A site has one cache. Each stripe has a cache owner among the site's gateways, and the others fetch its blocks
// from there. Blocks travel and are kept with the checksums that were coded with them, and the gateway that
// has the client checks those, and their MACs if they carry any. So a cache owner can cost a read time, and nothing else.

// readCached gives verified blocks through the site's cache, or else from the nodes.
func (a *Archive) readCached(ctx context.Context, v *volume.Volume, b blocks) (data, memory []byte, err error) {
	far := a.far(v, b)
	if !slices.Contains(far, true) {
		return a.readFramed(ctx, v, b)
	}
	offset, length := b.framed()
	memory = buffer.Get(length)
	owner := a.Sites.Owner(b.Stripe[:])
	if owner != nil {
		err = a.fetchFromOwner(ctx, owner, b, memory)
	} else if err = a.fill(ctx, v, b, far, memory); err != nil {
		buffer.Put(memory)
		return nil, nil, err // the nodes' own answer
	}
	if err == nil {
		recheck := owner != nil && a.carriesMACs(b.Extent)
		if b.Framing.Check(b.Stripe, offset, memory) == nil && (!recheck || a.vouches(b, memory, nil)) {
			return memory, memory, nil
		}
		a.Log.Error("cached blocks did not match their checksums", "stripe", b.Stripe)
	}
	buffer.Put(memory)
	// Only a read that works without the owner shows that the fault was the owner's. Blocks without MACs it may rightly refuse,
	// since it does not know their MD5.
	excused := !a.carriesMACs(b.Extent) && errors.As(err, new(*wire.RemoteError))
	if data, memory, err = a.readFramed(ctx, v, b); err == nil && owner != nil && !excused {
		a.Sites.AvoidOwner(owner)
	}
	return data, memory, err
}

func (a *Archive) fetchFromOwner(ctx context.Context, owner *topology.Process, b blocks, framed []byte) error {
	q := &protocol.BlocksRequest{Extent: b.Extent, First: b.first, Last: b.last, Account: bill.Of(ctx)}
	answer, err := a.Sites.FetchBlocks(ctx, owner, q)
	if err != nil {
		return err
	}
	defer answer.Release()
	if answer.Len() != len(framed) {
		return errors.New("the answer has the wrong length")
	}
	copy(framed, answer.Bytes())
	return nil
}

// ServeBlocks answers another gateway of this site. It never passes the question on.
func (a *Archive) ServeBlocks(ctx context.Context, q *protocol.BlocksRequest) (*protocol.Framed, error) {
	b := blocks{q.Extent, q.First, q.Last}
	return a.forPeer(bill.To(ctx, q.Account), b, func(ctx context.Context, v *volume.Volume, framed []byte) error {
		return a.fill(ctx, v, b, a.far(v, b), framed)
	})
}

// forPeer checks that the blocks which another process names exist, and has them read into memory that the caller releases.
func (a *Archive) forPeer(
	ctx context.Context, b blocks, read func(_ context.Context, _ *volume.Volume, framed []byte) error,
) (*protocol.Framed, error) {
	switch {
	case a.cache == nil:
		return nil, errors.New("this gateway has no cache")
	case b.first < 0 || b.last < b.first || b.Length == 0 || b.Length > stripe.MaxRun || b.last > int(b.Length-1)/stripe.BlockSize:
		return nil, errors.New("the extent has no such blocks")
	}
	ctx, cancel := context.WithTimeout(ctx, a.stripeLimit())
	defer cancel()
	v, err := a.volumeOf(ctx, b.Extent)
	if err != nil {
		return nil, err
	}
	_, length := b.framed()
	budget := a.smallPeerReads
	if b.large() {
		budget = a.largePeerReads
	}
	release, err := budget.Take(ctx, a.toRead(ctx, b.Extent, length))
	if err != nil {
		return nil, err
	}
	answer := new(protocol.Framed)
	answer.Chunks = [][]byte{answer.Borrow(length)}
	answer.OnRelease(release)
	if err := read(ctx, v, answer.Bytes()); err != nil {
		answer.Release()
		return nil, err
	}
	return answer, nil
}

// fill gets framed blocks through this gateway's own part of the cache.
func (a *Archive) fill(ctx context.Context, v *volume.Volume, b blocks, far []bool, framed []byte) error {
	return a.cache.through(ctx, b, far, framed, a.fromNodes(v))
}

func (a *Archive) fromNodes(v *volume.Volume) fetcher {
	return func(ctx context.Context, run blocks, into []byte) error {
		data, memory, err := a.readFramed(ctx, v, run)
		if err == nil {
			copy(into, data)
			buffer.Put(memory)
		}
		return err
	}
}

// far says of each block whether this site lacks any of it. The others are not worth a place in the cache.
func (a *Archive) far(v *volume.Volume, b blocks) []bool {
	down, _ := a.Sites.Health().Trouble(v)
	return outside(v.Code(), v.Positions(a.gatherer.Site).Minus(down), b)
}

// outside says of each block whether some of it is stored at other positions than these.
func outside(c *code.Code, positions code.Set, b blocks) []bool {
	out, partSize := make([]bool, b.count()), max(1, int(b.PartSize))
	for i := range out {
		offset, length := b.Blocks(b.first+i, b.first+i)
		for part := offset / partSize; part*partSize < offset+length && !out[i]; part++ {
			out[i] = part >= c.DataParts() || !c.Stores(positions, part)
		}
	}
	return out
}
