package ledger

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

const keptDigests = 4096

// ErrStoreDiffers stops a ledger whose store was damaged in a way that no checksum showed, or that runs a faulty program.
var ErrStoreDiffers = errors.New("this ledger's store differs from the others' after the same entries")

// digest is that of a store after an entry.
type digest struct {
	Index uint64 `cbor:"1,keyasint"`
	Sum   uint64 `cbor:"2,keyasint"`
}

// digests compares this ledger's store with the others', at whichever entries they report.
type digests struct {
	mu    sync.Mutex
	own   [keptDigests]digest
	last  digest
	peers []*comparison
}

type comparison struct {
	peer    consensus.ID
	pending digest // until this ledger has come as far
	differs bool
}

func (d *digests) latest() digest {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.last
}

func (d *digests) add(own digest) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.own[own.Index%keptDigests], d.last = own, own
	for _, c := range d.peers {
		d.compare(c)
	}
}

func (d *digests) heard(peer consensus.ID, theirs digest) {
	d.mu.Lock()
	defer d.mu.Unlock()
	i := slices.IndexFunc(d.peers, func(c *comparison) bool { return c.peer == peer })
	if i < 0 {
		i, d.peers = len(d.peers), append(d.peers, &comparison{peer: peer})
	}
	if c := d.peers[i]; c.pending.Index == 0 {
		c.pending = theirs
		d.compare(c)
	}
}

func (d *digests) compare(c *comparison) {
	if c.pending.Index == 0 || c.pending.Index > d.last.Index {
		return
	}
	if own := d.own[c.pending.Index%keptDigests]; own.Index == c.pending.Index {
		c.differs = own != c.pending
	}
	c.pending = digest{}
}

func (d *digests) differing() (peers []consensus.ID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, c := range d.peers {
		if c.differs {
			peers = append(peers, c.peer)
		}
	}
	return peers
}

// check lets one other differ, since that may be the one at fault. It then differs from two itself.
func (d *digests) check() error {
	if peers := d.differing(); len(peers) > 1 {
		return fmt.Errorf("%w (ledgers %v): replace it with a copy of theirs", ErrStoreDiffers, peers)
	}
	return nil
}
