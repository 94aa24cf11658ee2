package s3

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

func TestASealedSecretOpensOnlyWithTheRing(t *testing.T) {
	key := stripe.KeyOf([32]byte{1})
	var has atomic.Bool
	f := start(t, func(o *Options) {
		o.Keys = func(context.Context) stripe.KeyFinder {
			if !has.Load() {
				return nil
			}
			return func(stripe.KeyID) (stripe.Key, error) { return key, nil }
		}
	})
	k := catalog.NewAccessKey("", map[string]catalog.Access{bucket: write})
	f.must(f.catalog.CreateAccessKey(t.Context(), k.SealedWith(key)))
	for _, c := range []struct {
		ring   bool
		secret string
		status int
	}{{false, k.Secret, 503}, {false, "", 503}, {true, k.Secret, 200}, {true, "", 403}} {
		has.Store(c.ring)
		credentials := aws.Credentials{AccessKeyID: k.ID, SecretAccessKey: c.secret}
		if r := f.send(f.sign(f.request("GET", "", nil), credentials, time.Now())); r.StatusCode != c.status {
			t.Errorf("%+v gives %d: %s", c, r.StatusCode, r.body)
		}
	}
}
