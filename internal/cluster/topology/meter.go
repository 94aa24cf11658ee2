package topology

import "github.com/regrow-archive/regrow/internal/cluster/bill"

// Meter counts what one process exchanges with other sites. Its methods are those of bill.Meter.
type Meter interface {
	Add(far SiteID, sent, received int, shares []bill.Share)
	Move(far SiteID, sent, received int, shares []bill.Share)
}
