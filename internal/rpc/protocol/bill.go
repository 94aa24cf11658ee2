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
	// SiteStatement is SiteBill with what it may lack. Gateways of 0.2.1 do not know it.
	SiteStatement = endpoint[uint16, SiteSheet]("site-statement", admin, console)
)

// Tally is all that a process has counted between sites, in this boot and the earlier ones.
type Tally struct {
	Boot  Boot       `cbor:"1,keyasint,omitzero"`
	Sheet bill.Sheet `cbor:"2,keyasint,omitzero"`
	// Boots are those that the sheet includes, or the first and last of many, from the third cluster format on. A zero stands for any that are not known.
	Boots []Boot `cbor:"3,keyasint,omitzero"`
}

// SiteSheet is the sum of a site's tallies, as one of its gateways has them.
type SiteSheet struct {
	Sheet   bill.Sheet `cbor:"1,keyasint,omitzero"`
	Unheard []string   `cbor:"2,keyasint,omitzero"` // the gateways that have not answered this one since it started, and may know more
}
