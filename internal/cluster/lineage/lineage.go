// Package lineage tells whether an etcd group has gone back in time, as it does when its members are
// started on old copies of their folders. etcd's revision cannot tell, because a busy group passes the
// old number again within seconds.
//
// Every few seconds a gateway commits a random Token to each group, and each site's healer hands it to some
// of its nodes. A group that lacks a token which was once committed to it has gone back.
//
//   - A site vouches for a token once it has seen that the group lacks nothing that its nodes hold, and
//     has given them the token. With Quorum sites, the token is confirmed: the group lacks nothing
//     that had reached all sites but one, and losing what it has now will be noticed.
//     After a restriction, half its nodes must have a token that shows it, so that a few silent ones hide nothing.
//   - A site objects if Quorum of its nodes hold what the group lacks. One objection stops all erasing.
//     Quorum of them fence the group, which then answers nothing.
//   - A gateway that has itself read what the group now lacks fences it alone. A healer speaks only for its site, so it objects.
//   - Only a restore takes an objection or a fence away. It begins a new Era, which has merged all that
//     came before, and so lacks no token of an earlier one.
//   - Founding a cluster begins an era too, so what a disk has from an earlier cluster is no evidence.
package lineage

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

const (
	// Quorum is how many sites, or nodes of a site, must say a thing. One may have a foreign disk, or lie.
	Quorum = 2
	// Kept is how many tokens a group keeps. An older one is taken to be its own.
	Kept = 1024
)

// Group is an etcd group's name in the cluster file.
type Group string

// Era rises with each founding or restore of a group. It follows the clock, and is also a volume.Epoch.
type Era uint64

// Restriction is a way in which a group narrows access.
type Restriction int

// The restrictions.
const (
	WriteOnce  Restriction = iota // of a bucket
	Revocation                    // of an S3 key
)

// Nonces are random numbers, by Restriction. A group replaces one whenever it makes that restriction. Tokens carry
// them, so a restore can ask the nodes whether the settings that it has are the latest.
type Nonces [Revocation + 1]uint64

// NewNonce differs from all before it.
func NewNonce() uint64 { return rand.Uint64() | 1 }

// Token is one step in a group's history. One with no Seq stands for the start of its era.
type Token struct {
	_      struct{} `cbor:",toarray"`
	Era    Era
	Seq    uint64
	Random uint64
	Nonces Nonces
	Millis int64 // when it was made. No site vouches for one that is dated ahead
}

// Time is when the token was made, by the cluster's time. It is long ago if the maker did not know that yet.
func (t Token) Time() time.Time { return time.UnixMilli(t.Millis) }

// Reached is a time that no clock can put back, in the units of an Era: a restore begins its era beyond it. It counts
// tokens as if they came faster than they do, so that eras do not run ahead of the clock.
func (t Token) Reached() volume.Epoch {
	const perToken, mostTokens = volume.EpochsPerSecond / 8, 1 << 40
	return volume.Epoch(t.Era) + volume.Epoch(min(t.Seq, mostTokens))*perToken
}

// After orders tokens by their places.
func (t Token) After(other Token) bool {
	return t.Era > other.Era || t.Era == other.Era && t.Seq > other.Seq
}

// History is what a group said of itself at one revision. It is never changed.
type History struct {
	Head       Token
	Tokens     []Token // consecutive, ending with Head
	Nonces     Nonces
	Vouched    map[topology.SiteID]uint64 // the Seq
	Wishes     []uint64                   // the Seqs that healers have waited for, one for a site
	Objections map[topology.SiteID]string
	Fence      string // why it is fenced, or empty
	FencedAt   int64  // the revision
	Paused     bool   // the fence is no evidence: it lasts only while a restore runs
}

// Lacks says that t was committed to some other history than this.
func (h *History) Lacks(t Token) bool {
	if t.After(h.Head) {
		return true
	}
	own, known := h.at(t.Seq)
	return t.Era == h.Head.Era && known && own != t
}

func (h *History) at(seq uint64) (Token, bool) {
	if back := h.Head.Seq - seq; back < uint64(len(h.Tokens)) {
		return h.Tokens[len(h.Tokens)-1-int(back)], true
	}
	return Token{}, false
}

// Extend completes h, which was read from old's Head on, with old's earlier tokens if it continues them.
func (h *History) Extend(old *History) {
	if len(h.Tokens) > 0 && len(old.Tokens) > 0 && h.Tokens[0] == old.Head {
		all := slices.Concat(old.Tokens, h.Tokens[1:])
		h.Tokens = all[max(0, len(all)-Kept):]
	}
}

// Confirmed is the latest token that enough of a cluster's sites have vouched for, or else the era's start.
func (h *History) Confirmed(sites int) Token {
	seqs := slices.Sorted(maps.Values(h.Vouched))
	if i := len(seqs) - min(Quorum, sites); i >= 0 {
		if t, known := h.at(seqs[i]); known {
			return t
		}
	}
	return Token{Era: h.Head.Era}
}

// Wished says that a healer waits for the token after the Head.
func (h *History) Wished() bool { return slices.Contains(h.Wishes, h.Head.Seq+1) }

// Doubt says why the group must not be believed about what is garbage, or is empty.
func (h *History) Doubt() string {
	if sites := slices.Sorted(maps.Keys(h.Objections)); h.Fence == "" && len(sites) > 0 {
		return h.Objections[sites[0]]
	}
	return h.Fence
}
