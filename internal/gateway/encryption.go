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

// sealSecrets seals the S3 secrets that an earlier release or a backup has left plain, or sealed with a key that is distrusted.
func (g *Gateway) sealSecrets(ctx context.Context) error {
	if err := g.S3.Catalog.AwaitDistrust(ctx); err != nil {
		return err
	}
	return g.S3.Catalog.SealSecrets(ctx, g.Ring.Keys())
}

// followEncryption learns whether an operator wants old data encrypted, and tells the catalog of any distrust that it lacks.
func (g *Gateway) followEncryption(ctx context.Context) {
	pace.Every(ctx, encryptionNews, func() {
		if ids := g.Ring.Unrecorded(); len(ids) > 0 {
			_, _ = g.S3.Catalog.Distrust(ctx, ids...) // the next round tries again
		}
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
