package gateway

import (
	"context"
)

// sealSecrets seals those of the S3 keys that were made before the upgrade was finished.
func (g *Gateway) sealSecrets(ctx context.Context) error {
	key, found := g.Ring.Keys().Sealing()
	if !found {
		return nil
	}
	return g.S3.Catalog.SealSecrets(ctx, key)
}
