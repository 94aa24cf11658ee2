package object

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/cluster/bill"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// A stripe costs a sync on every one of its nodes, and the smaller it is, the more of them a range touches. So the parts
// of an upload that are sent together share one. Each is announced when its headers come, and a pack leaves when all
// of them have arrived, or it is full. Announcements only decide when: a pack holds whole parts that passed their checks.
const (
	shortLinger = 30 * time.Millisecond  // for a part that may be about to be announced
	longLinger  = 150 * time.Millisecond // for one that most likely is
	packWait    = time.Second            // for one that was, from the first one's arrival
	packRuns    = 256
	usualAtOnce = 10 // parts. The aws CLI and boto3 begin no more until one of them is answered
	// An announcement is forgotten after this long if no part of its upload comes, since its gateway may have died.
	announcedFor = time.Minute
)

var errNoRoomToPack = errors.New("the memory for packing parts is taken")

// packer packs the parts that come to one gateway. It never waits for memory: a part that finds none is refused.
type packer struct {
	longest func() int // bytes of parts in one stripe. It follows the code, which can change at any time
	least   int        // bytes of a part that another can follow
	store   func(_ context.Context, group stripe.Group, data []byte, runs []stripe.Label) ([]stripe.Extent, error)

	mu    sync.Mutex
	free  int // memory, less that of the parts which are announced or not stored yet
	packs map[string]*pack
}

// pack is what has come of one upload, and what is still to come.
type pack struct {
	announced map[int]int // sizes, by part number
	parts     []*part
	length    int
	due       time.Time
	timer     *time.Timer
}

// part is a run, with room for its label and trailers.
type part struct {
	group   stripe.Group
	label   stripe.Label
	run     []byte
	account bill.Account
	copied  func() // is told when run is no longer needed

	done    chan struct{}
	extents []stripe.Extent // one, or none
	err     error
}

// announce makes room for a part, and has the others wait for it. A size of zero takes that back.
func (k *packer) announce(upload string, number, size int) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	p := k.packOf(upload)
	defer k.schedule(upload, p)
	err := k.reserve(p, number, size)
	if err == nil && size > 0 {
		p.announced[number] = size
	}
	return err
}

// reserve takes memory for a part, in the place of what was announced for it.
func (k *packer) reserve(p *pack, number, size int) error {
	k.free += p.announced[number]
	delete(p.announced, number)
	if size > k.free {
		return errNoRoomToPack
	}
	k.free -= size
	return nil
}

// join gives the part's extent once it is durable. An error comes with it too, if the part may be whole on the nodes.
func (k *packer) join(in *part) ([]stripe.Extent, error) {
	in.done = make(chan struct{})
	if err := k.add(in); err != nil {
		return nil, err
	}
	<-in.done // bounded by packWait, and by place's own limits
	return in.extents, in.err
}

func (k *packer) add(in *part) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	p := k.packOf(in.label.Upload)
	defer k.schedule(in.label.Upload, p)
	if err := k.reserve(p, in.label.Part, len(in.run)); err != nil {
		return err
	}
	length, longest := int(in.label.Length), k.longest()
	if p.length+length > longest || len(p.parts) > 0 && p.parts[0].label.Framing != in.label.Framing {
		k.send(p)
	}
	if len(p.parts) == 0 {
		p.due = time.Now().Add(packWait)
	}
	p.parts, p.length = append(p.parts, in), p.length+length
	if p.length == longest || len(p.parts) == packRuns {
		k.send(p)
	}
	return nil
}

func (k *packer) packOf(upload string) *pack {
	if k.packs[upload] == nil {
		p := &pack{announced: make(map[int]int)}
		p.timer = time.AfterFunc(announcedFor, func() {
			k.mu.Lock()
			defer k.mu.Unlock()
			for number := range p.announced { // nobody waits for a stalled part twice
				_ = k.reserve(p, number, 0)
			}
			k.send(p)
			k.schedule(upload, p)
		})
		k.packs[upload] = p
	}
	return k.packs[upload]
}

// schedule sets the time at which a pack stops waiting.
func (k *packer) schedule(upload string, p *pack) {
	switch {
	case len(p.parts) > 0 && len(p.announced) > 0:
		p.timer.Reset(time.Until(p.due))
	case len(p.parts) > 0:
		p.timer.Reset(min(p.linger(k.least), time.Until(p.due)))
	case len(p.announced) > 0:
		p.timer.Reset(announcedFor)
	case k.packs[upload] == p:
		p.timer.Stop()
		delete(k.packs, upload)
	}
}

// linger is long for an upload that has just begun or sends its parts side by side, until the short part that ends it.
// A client that works through many files starts each part only when another has ended.
func (p *pack) linger(least int) time.Duration {
	first := p.parts[0].label
	if first.Part == 1 && int(first.Length) < least { // it is the whole object
		return 0
	}
	ended := slices.ContainsFunc(p.parts, func(other *part) bool { return other.label.Length != first.Length })
	if !ended && len(p.parts) != usualAtOnce && (len(p.parts) > 1 || first.Part == 1) {
		return longLinger
	}
	return shortLinger
}

// send has the parts that have come stored, and leaves the pack to those that have not.
func (k *packer) send(p *pack) {
	if len(p.parts) > 0 {
		go k.storeParts(p.parts)
	}
	p.parts, p.length = nil, 0
}

func (k *packer) storeParts(parts []*part) {
	slices.SortFunc(parts, func(a, b *part) int { return cmp.Compare(a.label.Part, b.label.Part) })
	size := 0
	for _, p := range parts {
		size += len(p.run)
	}
	data, runs := buffer.Get(size), make([]stripe.Label, len(parts))
	shares, free := make([]bill.Share, len(parts)), data
	var copies sync.WaitGroup
	for i, p := range parts {
		to := free[:len(p.run)]
		runs[i], shares[i], free = p.label, bill.Share{Account: p.account, Weight: len(p.run)}, free[len(p.run):]
		copies.Go(func() {
			copy(to, p.run)
			p.copied()
		})
	}
	copies.Wait()
	extents, err := k.store(bill.Shared(context.Background(), shares), parts[0].group, data, runs) // no one part's client may end it
	buffer.Put(data)
	k.mu.Lock()
	k.free += size
	k.mu.Unlock()
	for i, p := range parts {
		p.err = err
		if len(extents) > 0 {
			p.extents = []stripe.Extent{extents[i]}
		}
		close(p.done)
	}
}
