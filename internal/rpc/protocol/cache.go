package protocol

import (
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// What a gateway answers about its cache.
var (
	CacheReport = endpoint[wire.Empty, report.Cache]("cache-report", admin)
	Prefetch    = endpoint[PrefetchRequest, Prefetched]("prefetch", admin, gateway)
)

// PrefetchRequest has what a site lacks of an extent held in its disk cache. An operator's is passed on to the cache owner.
type PrefetchRequest struct {
	Bucket string        `cbor:"1,keyasint,omitzero"`
	Extent stripe.Extent `cbor:"2,keyasint,omitzero"`
	Hold   time.Duration `cbor:"3,keyasint,omitzero"`

	// These say where the extent belongs. One without usable MACs may have to be judged by that object's MD5.
	Key    string `cbor:"4,keyasint,omitzero"`
	Offset int64  `cbor:"5,keyasint,omitzero"`
}

// Prefetched divides the bytes that the site lacks. The JSON names are a public interface.
type Prefetched struct {
	HeldBytes    int64 `cbor:"1,keyasint,omitzero" json:"held_bytes"`
	LeftOutBytes int64 `cbor:"2,keyasint,omitzero" json:"left_out_bytes"`
}
