package protocol

import (
	"github.com/regrow-archive/regrow/internal/cluster/bill"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// What a gateway answers about the bill.
var (
	// HandIn gives it the tally of a process of its site. It answers with the one of another boot, if that is what it had.
	HandIn = endpoint[Tally, Tally]("hand-in", gateway, healer, member, ledger)
	// Tallies gives all that it has, by process.
	Tallies = endpoint[wire.Empty, Long[map[string]Tally]]("tallies", gateway)
	// SiteBill gives the sum of its site's tallies, with so many buckets and keys.
	SiteBill = endpoint[uint16, bill.Sheet]("site-bill", admin, console)
)

// Tally is all that a process has counted between sites, in this boot and the earlier ones.
type Tally struct {
	Boot  Boot       `cbor:"1,keyasint,omitzero"`
	Sheet bill.Sheet `cbor:"2,keyasint,omitzero"`
}
