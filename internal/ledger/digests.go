package ledger

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

const (
	keptDigests     = 4096
	comparisonLasts = 10 * time.Second
)

// ErrStoreDiffers stops a ledger whose store was damaged in a way that no checksum showed, or that runs a faulty program.
var ErrStoreDiffers = errors.New("this ledger's store differs from the others' after the same entries")

// digest is that of a store after an entry.
type digest struct {
	Index uint64 `cbor:"1,keyasint"`
	Sum   uint64 `cbor:"2,keyasint"`
	// Entry is the start of its hash, since a lost fork has other entries at the same indexes. 0.2.0 sends none.
	Entry uint32 `cbor:"3,keyasint,omitempty"`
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
	index   uint64 // of the last entry that was compared
	differs bool
	made    time.Time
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
	if own := d.own[c.pending.Index%keptDigests]; own.Index == c.pending.Index && (own.Entry == c.pending.Entry || c.pending.Entry == 0) {
		c.index, c.differs, c.made = own.Index, own.Sum != c.pending.Sum, time.Now()
	}
	c.pending = digest{}
}

// vote sorts the voters that have been compared lately by whether their stores differ from this one.
func (d *digests) vote(voters []consensus.ID) (agreeing, differing []consensus.ID) {
	return d.voteFrom(0, voters)
}

// voteFrom is vote without the comparisons at entries before an index.
func (d *digests) voteFrom(index uint64, voters []consensus.ID) (agreeing, differing []consensus.ID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, c := range d.peers {
		switch {
		case !slices.Contains(voters, c.peer) || time.Since(c.made) > comparisonLasts || c.index < index:
		case c.differs:
			differing = append(differing, c.peer)
		default:
			agreeing = append(agreeing, c.peer)
		}
	}
	return agreeing, differing
}

// checkDigests stops a ledger that is not on the larger side. One against one proves nothing.
func (l *Ledger) checkDigests() error {
	agreeing, differing := l.digests.vote(l.consensus.Load().Members.Voters)
	if len(differing) > max(1, len(agreeing)) {
		return fmt.Errorf("%w (ledgers %v): replace it with a copy of theirs", ErrStoreDiffers, differing)
	}
	return nil
}
