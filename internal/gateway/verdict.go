package gateway

import (
	"context"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/gateway/object"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
)

// witness is the catalog's Witness.
type witness struct{ *object.Archive }

func (w witness) WriteVerdicts(ctx context.Context, group stripe.Group, encoded []byte) error {
	return w.Archive.WriteVerdicts(ctx, group, stripe.Label{Part: catalog.VerdictPart}, encoded)
}
