package stripe

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// FirstLedgerByte begins the names of the stripes that hold the ledgers' log and checkpoints. No date comes near it, so they
// are the last in every slot's list. The rest of such a name is no date and no group: see package archive.
const FirstLedgerByte = 0xf0

// Ledger says whether the stripe is a file of the ledgers. No record refers to one, and only a ledger has it freed.
// It has a reserved number, so nodes keep room for it, and it counts as no client's data.
func (id ID) Ledger() bool { return id[0] >= FirstLedgerByte && id.Reserved() }

// Segment says that such a stripe is a short segment of the log, and so may be its end.
func (id ID) Segment() bool { return id[0] == FirstLedgerByte && id.Reserved() }

// Tidies says that such a stripe is a merged segment or a part of a checkpoint, and so takes the place of other files.
func (id ID) Tidies() bool {
	return id[0] > FirstLedgerByte && id[0] <= FirstLedgerByte+3 && id.Reserved()
}

// Merged says that such a stripe is stored so that others can be freed, which take more room. So it may use a disk's very last.
func (id ID) Merged() bool { return id[0] == FirstLedgerByte+1 && id.Reserved() }

// ErrMergeTooLong asks for a shorter one.
var ErrMergeTooLong = errors.New("the archive is too full for a merged segment of this length")

// Need is what the ledgers ask for when they store such a stripe.
type Need struct {
	// Urgent says that clients wait for the file. So it goes first, and may use the room that full disks keep.
	Urgent bool
	// OrTwoSites allows a volume of two sites, if no more can take the file.
	OrTwoSites bool
	// Ends is set for a segment that becomes the end of the log once it is stored.
	Ends LogEnd
}

// LogEnd is how far the ledgers' log has come.
type LogEnd struct {
	Generation uint64 `cbor:"1,keyasint,omitzero"`
	Index      uint64 `cbor:"2,keyasint,omitzero"`
}

// Before orders two ends as a survey does.
func (e LogEnd) Before(other LogEnd) bool {
	return e.Generation < other.Generation || e.Generation == other.Generation && e.Index < other.Index
}

// File is such a stripe, as a census has found it.
type File struct {
	_      struct{} `cbor:",toarray"`
	Ref    Ref
	Length uint32 // of a fragment
	Bytes  uint32 // of its content, or a little more

	// Sure files are listed by enough nodes to be read, which are in two sites or outnumber the witnesses that lack them.
	// Any other may be of a write that failed, or one node's invention.
	Sure bool
	// Whole files are on all their nodes that answer, or all but one, and those are most.
	Whole bool
	// Misplaced files lie on other sites than a new one would, as when they were written during an outage.
	Misplaced bool
}

// Files is what a census has found.
type Files struct {
	All []File
	// NewCluster says that no node holds anything, and that the cluster map has never had a volume.
	NewCluster bool
	// Erased is set if a volume that takes the log has too few clean witnesses, so that files may be gone without a trace.
	Erased *Erasure `cbor:",omitempty"`
	// Through is where this page ends, if another follows.
	Through ID `cbor:",omitzero"`
	// Doubtful is set if a holder of a volume that takes the log is no clean witness, and Erased does not cover that.
	Doubtful *Doubtful `cbor:",omitempty"`
	// Remembered is the furthest end that the gateways remember having stored, from before the nodes were asked.
	Remembered LogEnd `cbor:",omitzero"`
}

// Doubtful names the holders of the log that are no clean witnesses. Such a witness answers from its own disk, without damage.
type Doubtful struct {
	Silent   []string // they do not answer, or have left the cluster
	Unfilled []string // they are on new disks, or stand in for another node, and repair has yet to fill them
	Damaged  []string // they may have lost fragments, and repair has yet to compare them
	Refilled []string `cbor:",omitempty"` // repair has filled them from holders that may have lacked the log's end
}

// Names gives them all.
func (d *Doubtful) Names() []string {
	return slices.Concat(d.Silent, d.Unfilled, d.Damaged, d.Refilled)
}

func (d *Doubtful) Error() string {
	const mostNamed = 16
	var parts []string
	add := func(what string, names []string) {
		if len(names) > mostNamed {
			names = append(names[:mostNamed:mostNamed], fmt.Sprintf("and %d more", len(names)-mostNamed))
		}
		if len(names) > 0 {
			parts = append(parts, fmt.Sprintf("nodes that %s (%s)", what, strings.Join(names, ", ")))
		}
	}
	add("do not answer", d.Silent)
	add("are on new disks", d.Unfilled)
	add("have found damage", d.Damaged)
	add("were filled from too few others", d.Refilled)
	return "the log's holders include " + strings.Join(parts, " and ")
}

// Erasure says that some volumes have too few clean witnesses.
type Erasure struct {
	Volumes []volume.ID // none if the cluster map was rebuilt without them
	// ID tells this loss from any other, also of the same volumes.
	ID uint64
	// Segments were synced by their holders, and have been lost since. So the log went at least as far.
	Segments []ID `cbor:",omitempty"`
	// Holders are the doubtful ones of those volumes.
	Holders *Doubtful `cbor:",omitempty"`
}

// OnlyDamage says that all the holders of its volumes answer from their own disks.
func (e *Erasure) OnlyDamage() bool {
	return e.Holders != nil && len(e.Holders.Names()) == len(e.Holders.Damaged)
}

func (e *Erasure) Error() string {
	if len(e.Volumes) == 0 {
		return "the cluster map was rebuilt without some disks, which may hold the end of the log"
	}
	text := fmt.Sprintf("volumes %v may hold the end of the log, and too few of their nodes can show that it is complete", e.Volumes)
	if e.Holders != nil {
		text += ": " + e.Holders.Error()
	}
	return text
}

// FirstReserved is the first sequence number of a stripe that holds no object's bytes. No write has so many stripes.
const FirstReserved = 0xff00

// Reserved says whether the stripe is one of the ledgers' files, or has the verdicts in which 0.1 recorded each change.
func (id ID) Reserved() bool { return id.Seq() >= FirstReserved }
