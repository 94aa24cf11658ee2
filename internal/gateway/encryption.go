package gateway

import (
	"context"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/gateway/object"
	"github.com/regrow-archive/regrow/internal/gateway/recode"
	"github.com/regrow-archive/regrow/internal/jobs"
)

const encryptionNews = 10 * time.Second

// sealSecrets seals those of the S3 keys that were made before the upgrade was finished.
func (g *Gateway) sealSecrets(ctx context.Context) error {
	key, found := g.Ring.Keys().Sealing()
	if !found {
		return nil
	}
	return g.S3.Catalog.SealSecrets(ctx, key)
}

// followEncryption learns whether an operator wants old data encrypted.
func (g *Gateway) followEncryption(ctx context.Context) {
	pace.Every(ctx, encryptionNews, func() {
		if _, able := g.Ring.Keys().Sealing(); !able {
			g.encrypting.Store(false)
		} else if asked, err := g.Map.Records().EncryptionAsked(ctx); err == nil {
			g.encrypting.Store(asked)
		}
	})
}

func (g *Gateway) newEncryption(archive *object.Archive) *recode.Encryption {
	exposed := func(e stripe.Extent) bool { return g.Ring.Keys().Exposes(e) }
	return &recode.Encryption{Asked: g.encrypting.Load, Exposed: exposed, LabelOf: archive.LabelOf}
}

// encryptShards takes the place of recodeShards. They have other names, so that none begins with a rest that recoding has earned.
func (g *Gateway) encryptShards() []jobs.Shard {
	c := g.Cluster()
	shards := g.recoder.Shards(len(c.Groups)-1, jobs.Gateways(c.ActiveSites()...))
	for i := range shards {
		shards[i].Name = "encrypt/" + shards[i].Name
	}
	return shards
}
