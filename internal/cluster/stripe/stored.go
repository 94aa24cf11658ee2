package stripe

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

// 0.1.1 had no KeyID. It numbered the stripes of a write from the start of a band that depends on the key.
// 0.1.0 wrote no MACs, and no write of it got so far.
const (
	firstBand = 4096
	bandWidth = 1024
	// Bands is how many keys such stripes can tell apart. `regrow init` makes no key that shares a band with an earlier one.
	Bands = (FirstReserved - firstBand) / bandWidth
)

// BandOf gives a key's band from the SHA-256 of its secret.
func BandOf(hash [sha256.Size]byte) int { return int(binary.BigEndian.Uint32(hash[:]) % Bands) }

// Band is that of the key which made the stripe's table of MACs, or -1 for a stripe in none.
func (id ID) Band() int {
	if id.Seq() < firstBand || id.Reserved() {
		return -1
	}
	return (int(id.Seq()) - firstBand) / bandWidth
}

// HasMACTable says whether 0.1.1 wrote the extent. That put the MACs of all its blocks together, at the end of its label's padding.
func (e Extent) HasMACTable() bool {
	offset, _ := e.MACTable()
	return e.Framing == Checksummed && e.Stripe.Band() >= 0 && offset > 0
}

// MACTable gives the range of the stripe that holds those MACs.
func (e Extent) MACTable() (offset, length int) {
	length = BlocksIn(int(e.Length)) * MACSize
	return int(e.Offset) - sumSize - length, length
}

// There is an extent for every object, so it is stored as an array. That is in records, backups and stripes, which
// no one version covers. So its own first byte tells the layout of 0.1.0 and 0.1.1, which ends before Key.
const fiveElements, allElements = 0x85, 0x88

// UnmarshalCBOR reads both layouts.
func (e *Extent) UnmarshalCBOR(stored []byte) error {
	if stored[0] == fiveElements {
		stored = slices.Concat([]byte{allElements}, stored[1:], []byte{0, byte(Checksummed), 0})
	}
	type plain Extent
	return cbor.Unmarshal(stored, (*plain)(e))
}
