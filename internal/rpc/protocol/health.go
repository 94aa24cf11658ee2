package protocol

import (
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Boot names one run of a process.
type Boot = health.Boot

// Meter is one process's share of the repair totals.
type Meter struct {
	Boot           Boot
	report.Reading               // since the process started
	Recorded       report.Totals // as much of it as is in the cluster map, which is where a newly elected healer starts
}

// Receipt tells a process which of its readings is part of the totals in the cluster map.
type Receipt struct {
	Boot  Boot         `cbor:",omitzero"`
	Offer report.Offer `cbor:",omitzero"` // to the process with that boot
	Saved report.Mark
}

// ReadMeter answers a poll of the process with this boot.
func ReadMeter(boot Boot, c *report.Counter, r Receipt) Meter {
	if r.Boot != boot {
		r.Offer = report.Offer{}
	}
	now, recorded := c.Poll(r.Offer, r.Saved)
	return Meter{boot, now, recorded}
}

// Damage has, for each volume in which a node has lost fragments, the number of its last such find.
type Damage map[volume.ID]uint64

// NodePoll is a healer's heartbeat to a node.
type NodePoll struct {
	Receipt Receipt `cbor:",omitzero"`
	Mended  Damage  // the node forgets these, unless it has found more
	Strays  []Stray // slots to delete

	Evict []volume.Slot `cbor:",omitempty"` // its spares, in the order in which to drop them when it needs room
}

// Stray is a slot in which the node had no part at the given epoch.
type Stray struct {
	Slot  volume.Slot  `cbor:"1,keyasint,omitzero"`
	Epoch volume.Epoch `cbor:"2,keyasint,omitzero"`

	// Digest is the slot's from before it was found needless. If it has another by now, it stays. See SlotUsage.
	Digest uint64 `cbor:"3,keyasint,omitzero"`
}

// NodeState is a node's answer to it.
type NodeState struct {
	Meter
	Used, Room  int64
	Disk        health.Disk
	Cause       string // why it is read-only, or full well before its capacity
	Slots       []SlotUsage
	Verdicts    []SlotUsage `cbor:",omitempty"` // the part of Slots that is verdicts, with no digests
	Spares      []SlotUsage `cbor:",omitempty"` // the slots of spare parities, which are no part of Slots, Used or Room
	Damage      Damage
	DiskTime    DiskTime
	Scrub       report.Scrub
	Swept       int64         // bytes of whole fragments that repair has read from and sent, or written, since the node started
	DiskLatency time.Duration // what a client's call takes the disk just now, leaving out its wait behind others
	StreamRate  float64       // the bytes a second at which the disk has lately read long runs, or zero
	Processors  float32       // the share of the last second for which they were busy
	Stalled     time.Duration // for which the disk has had a call under way without finishing any
	Seeks       bool          // its recent runs were read as slowly as a spinning disk reads
	Failed      bool          // its disk cannot be read at all, whatever Slots says
	Recovering  bool          // the index is being rebuilt: the node serves nothing, and Slots may be incomplete

	LatestAccess time.Duration     `cbor:",omitzero"`  // DiskLatency by the very last calls
	LateNodes    []topology.NodeID `cbor:",omitempty"` // the helpers that its repairs find late

	Permit    Permit `cbor:",omitzero"`
	SpareRoom int64  `cbor:",omitzero"`

	// Rebuilding counts the batches that it is the worker of.
	Rebuilding map[volume.ID]int `cbor:",omitempty"`
	// Owed is the bytes of whole fragments that it has been asked to read for repair, and has not yet sent.
	Owed int64 `cbor:",omitzero"`
	// Kept are the stripes whose fragments it has made from other sites' pieces, and could not deliver.
	Kept      []stripe.ID `cbor:",omitempty"`
	KeptBytes int64       `cbor:",omitzero"`
}

// MaxKept bounds NodeState.Kept.
const MaxKept = 2 * MaxCuts

// Tame takes a figure that no node can have measured for unknown. It would spoil every sum that it went into, and JSON has no NaN.
// So it does with more spares than the node's capacity holds: nothing else records those, and the fullest copy of each is believed.
func (s *NodeState) Tame(capacity int64) {
	for _, u := range s.Spares {
		if u.Bytes < 0 || u.Bytes > capacity {
			s.Spares = nil
			break
		}
		capacity -= u.Bytes
	}
	const fastestDisk = 1e12
	if !(s.Processors >= 0) {
		s.Processors = 0
	}
	s.Processors = min(s.Processors, 1)
	if !(s.StreamRate >= 1 && s.StreamRate <= fastestDisk) {
		s.StreamRate = 0
	}
	s.Cause, s.Kept = report.Plain(s.Cause), s.Kept[:min(len(s.Kept), MaxKept)]
}

// Data is Slots without the verdicts: what clients have stored.
func (s NodeState) Data() []SlotUsage {
	data := slices.Clone(s.Slots)
	for _, v := range s.Verdicts {
		if i, found := slices.BinarySearchFunc(data, v.Slot, func(u SlotUsage, slot volume.Slot) int { return u.Slot.Compare(slot) }); found {
			data[i].Stripes, data[i].Bytes = data[i].Stripes-min(max(v.Stripes, 0), data[i].Stripes), data[i].Bytes-min(max(v.Bytes, 0), data[i].Bytes)
		}
	}
	return data
}

// DiskTime is how long a disk has worked for each kind of user, since its node started.
type DiskTime struct {
	_                       struct{}      `cbor:",toarray"`
	Clients, Repair, Upkeep time.Duration // upkeep is the scrub, compaction and recoding
}

// Holdings is what a node has, for those who cannot ask the cluster map.
type Holdings struct {
	Stamp uint32 // the digest of its disk's topology.Stamp
	Slots []SlotUsage
	Used  bool          // it has witnessed a founded group, so the cluster is not new
	Disk  uint32        // as in its Boot
	Since int64         `cbor:",omitzero"` // when that disk was first used, in Unix milliseconds; zero if before 0.2.0
	Roll  *lineage.Roll `cbor:",omitzero"` // the last that it was given. Only an operator is shown it

	Fill *placement.Fill `cbor:",omitzero"`

	Damage Damage `cbor:",omitempty"` // the volumes in which it may have lost fragments
}

// SlotUsage is what a node has in one slot.
type SlotUsage struct {
	_              struct{} `cbor:",toarray"`
	Slot           volume.Slot
	Stripes, Bytes int64
	Digest         uint64 // the sum of the XXH3 of the stripes' ids, so equal lists have equal digests
}

// GatewayPoll is a healer's heartbeat to a gateway.
type GatewayPoll struct {
	Receipt  Receipt `cbor:",omitzero"`
	View     placement.View
	Gateways int // that answer in this site, and so share its links
}

// GatewayState is a gateway's answer to it.
type GatewayState struct {
	Meter
	Views    map[topology.SiteID]placement.View // of the sites that it can reach
	Sent     []Traffic                          // by receiving site
	LinkWait time.Duration                      // for which its links have held repair back, since it started
	Refusing float32                            `cbor:",omitzero"` // the share of the last seconds' S3 requests that it had no room for
	Requests report.Requests
	Failing  string  `cbor:",omitzero"` // which kind of S3 request mostly fails now, and why
	Recoded  []int64 `cbor:",omitzero"` // of the repair in Sent, what was for packing and recoding

	LateNodes []topology.NodeID `cbor:",omitempty"` // those of its site that its calls find late
}

// Traffic is the bytes sent over one link.
type Traffic struct {
	_                  struct{} `cbor:",toarray"`
	Foreground, Repair int64
}

// StatusRequest asks how things are right now.
type StatusRequest struct {
	Detail    bool          `cbor:"1,keyasint,omitzero"`
	Save      bool          `cbor:"2,keyasint,omitzero"` // make the totals durable first
	ExtraWait time.Duration `cbor:"3,keyasint,omitzero"` // for a healer's roll call, from a gateway whose own peers are late
}

// SiteReport is one site's part of the status.
type SiteReport struct {
	Site     report.Site      `cbor:"1,keyasint,omitzero"`
	Repair   report.Repair    `cbor:"2,keyasint,omitzero"`
	Sent     []Traffic        `cbor:"3,keyasint,omitzero"`
	Recoded  []int64          `cbor:"20,keyasint,omitzero"` // as in GatewayState
	LinkWait float32          `cbor:"4,keyasint,omitzero"`  // the share of the last seconds for which the most loaded link held repair back
	Volumes  []VolumeReport   `cbor:"5,keyasint,omitzero"`  // those that hold anything, or may
	Problems []report.Problem `cbor:"6,keyasint,omitzero"`

	// Some of the stripes that are to be erased after the grace period: whole ones that nothing refers to, and
	// those of write-once buckets.
	Lost      []QuarantinedStripe `cbor:"7,keyasint,omitzero"`
	Reprieved []QuarantinedStripe `cbor:"8,keyasint,omitzero"`
	Suspected []QuarantinedStripe `cbor:"12,keyasint,omitzero"` // reprieved ones that Examine has not found harmless
}

// MostQuarantinedReported is the longest that each of those lists gets.
const MostQuarantinedReported = 256

// QuarantinedStripe is enough to read a stripe without the catalog.
type QuarantinedStripe struct {
	_      struct{} `cbor:",toarray"`
	Ref    stripe.Ref
	Length uint32 // of a fragment
}

// VolumeReport is the state of one site's slots of a volume.
type VolumeReport struct {
	_              struct{} `cbor:",toarray"`
	Volume         volume.ID
	Stripes, Bytes int64  // in the fullest slot
	Missing        []byte // positions
	Lost           int64  // stripes that repair has recorded in the volume's gaps
}
