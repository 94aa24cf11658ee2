package catalog

import (
	"bytes"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

func TestSecretsAreSealedAndNoRevokedKeyComesBack(t *testing.T) {
	t.Parallel()
	w, key := start(t, 1), stripe.KeyOf([32]byte{1})
	find := stripe.KeyFinder(func(stripe.KeyID) (stripe.Key, error) { return key, nil })
	ended, old, sealed := NewAccessKey("", nil), NewAccessKey("", nil), NewAccessKey("", nil)
	ended.ID, old.ID, sealed.ID = "1", "2", "3"
	for _, k := range []*AccessKey{ended, old, sealed.SealedWith(key)} {
		w.must(w.CreateAccessKey(ctx, k))
	}
	sealer := w.gateway(func(c *call) (*pb.TxnResponse, error) {
		if c.writes() {
			w.must(w.RevokeAccessKey(ctx, ended.ID))
		}
		return c.send()
	})
	w.must(sealer.SealSecrets(ctx, key))

	keys, err := w.AccessKeys(ctx)
	if w.must(err); len(keys) != 2 {
		t.Fatalf("%d keys are left", len(keys))
	}
	for i, want := range []*AccessKey{old, sealed} {
		row := &keyValue{Key: []byte(accessSpace + want.ID), Value: []byte(encodeAccessKey(keys[i]))}
		if got, err := keys[i].OpenSecret(find); err != nil || got != want.Secret || bytes.Contains(row.Value, []byte(got)) {
			t.Errorf("%q gives %q: %v", row.Value, got, err)
		}
		_, err := keys[i].OpenSecret(nil)
		w.want(err, stripe.ErrNoKey)
		held, err := heldKey(row)
		row.Value = []byte(held)
		if k, _ := decodeAccessKey(row); err != nil || k == nil || !k.Unconfirmed {
			t.Errorf("after an accepted loss the key is %+v: %v", k, err)
		}
	}
	keys[0].Sealed = keys[1].Sealed
	if _, err := keys[0].OpenSecret(find); err == nil {
		t.Error("one key opens with another's secret")
	}
}
