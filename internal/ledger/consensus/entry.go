package consensus

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

// ID names a ledger by its site and its number there.
type ID uint16

// NewID gives the ID of a site's ledger.
func NewID(site, number uint8) ID { return ID(site)<<8 | ID(number) }

// Site is where the ledger runs.
func (id ID) Site() uint8 { return uint8(id >> 8) }

func (id ID) String() string { return fmt.Sprintf("%d.%d", id.Site(), uint8(id)) }

// Epoch is a round, and in its low 16 bits the ledger that picked it. No entry has epoch zero.
type Epoch uint64

// FirstGeneration is the top bit of an epoch. Those that have it also name the log's files: see package archive.
const FirstGeneration Epoch = 1 << 63

// IsGeneration says that an epoch has that bit.
func (e Epoch) IsGeneration() bool { return e >= FirstGeneration }

func (e Epoch) round() uint64 { return uint64(e &^ FirstGeneration >> 16) }

// last is the highest epoch of the round, which no ledger picks.
func (e Epoch) last() Epoch { return e | 0xffff }

// Next is a ledger's epoch in the next round.
func (e Epoch) Next(by ID) Epoch { return e.last() + 1 + Epoch(by) }

// Reaching gives the later round of two, as a generation if either is one.
func (e Epoch) Reaching(other Epoch) Epoch {
	return max(e&^FirstGeneration, other&^FirstGeneration) | (e|other)&FirstGeneration
}

// Hash covers an entry and all before it. It is the first half of a SHA-256.
type Hash [16]byte

// Position names an entry, and so the log that ends with it. The zero value is the empty log.
type Position struct {
	Epoch Epoch  `cbor:"1,keyasint"`
	Index uint64 `cbor:"2,keyasint"` // counts from 1, through all epochs
	Hash  Hash   `cbor:"3,keyasint"`
}

// Before says that a log which ends at p ends earlier than one which ends at q.
func (p Position) Before(q Position) bool {
	return cmp.Or(cmp.Compare(p.Epoch, q.Epoch), cmp.Compare(p.Index, q.Index)) < 0
}

func (p Position) String() string {
	return fmt.Sprintf("entry %d (epoch %d of ledger %v, hash %x)", p.Index, p.Epoch.round(), ID(p.Epoch), p.Hash[:4])
}

// Nonce is never made twice, by any ledger.
type Nonce struct {
	Boot  uint64 `cbor:"1,keyasint"` // as in Config
	Count uint64 `cbor:"2,keyasint"` // rises within one boot
}

// Proposal is what a ledger puts into etcd. It must be put at most once, even if the outcome is unknown.
type Proposal struct {
	ID      Nonce    `cbor:"1,keyasint"`
	Epoch   Epoch    `cbor:"2,keyasint,omitempty"` // in any other, it becomes an empty entry
	Data    []byte   `cbor:"3,keyasint,omitempty"`
	Members *Members `cbor:"4,keyasint,omitempty"` // with the Index of those that they are to replace
}

// Event names a proposal as a watch has shown it.
type Event struct {
	Proposal Nonce `cbor:"1,keyasint"`
	Version  int64 `cbor:"2,keyasint"` // of etcd's key, which each put raises by one
}

// Entry is one element of the log.
type Entry struct {
	Position `cbor:"1,keyasint"`
	Event    Event    `cbor:"2,keyasint"`
	Data     []byte   `cbor:"3,keyasint,omitempty"`
	Members  *Members `cbor:"4,keyasint,omitempty"` // in an epoch's first entry, and where they change
}

// Follows says that e is whole, and comes right after p.
func (e Entry) Follows(p Position) bool {
	return e.Index == p.Index+1 && e.Hash == e.HashAfter(p.Hash)
}

// HashAfter computes e's hash from that of the entry before it. Logs are stored with it, so it must not change.
func (e Entry) HashAfter(previous Hash) Hash {
	members := cmp.Or(e.Members, &Members{})
	head := previous[:]
	for _, n := range []uint64{uint64(e.Epoch), e.Index, e.Event.Proposal.Boot, e.Event.Proposal.Count, uint64(e.Event.Version), members.Index} {
		head = binary.BigEndian.AppendUint64(head, n)
	}
	for _, set := range [][]ID{members.Voters, members.Next} {
		head = binary.BigEndian.AppendUint16(head, uint16(len(set)))
		for _, id := range set {
			head = binary.BigEndian.AppendUint16(head, uint16(id))
		}
	}
	h := sha256.New()
	h.Write(head)
	h.Write(e.Data)
	return Hash(h.Sum(nil))
}
