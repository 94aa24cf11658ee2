package catalog

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/cluster/keyring"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/etcd/etcdtest"
)

func TestSecretsAreSealedAndNoRevokedKeyComesBack(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	drawn, _ := keyring.Ring{}.WithNewKey(time.Now())
	ring := drawn.Keys(drawn.Entries[0])
	key, _ := ring.Sealing()
	find := stripe.KeyFinder(ring.Find)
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
	w.must(sealer.SealSecrets(ctx, ring))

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

func TestAGatewayWithNoRecentConfirmationReadsTheDistrustedKeysBeforeItWrites(t *testing.T) {
	t.Parallel()
	w, calls := start(t, 1), 0
	gateway := w.gateway(func(c *call) (*pb.TxnResponse, error) { calls++; return c.send() })
	var heeded []stripe.KeyID
	gateway.OnDistrust(func(ids []stripe.KeyID) { heeded = ids })
	for _, id := range []stripe.KeyID{7, 3, 7} {
		_, err := w.Distrust(ctx, id)
		w.must(err)
	}
	if w.must(gateway.AwaitDistrust(ctx)); !slices.Equal(heeded, []stripe.KeyID{3, 7}) || calls != 1 {
		t.Errorf("it knows of %v, after %d calls", heeded, calls)
	}
	gateway.home().memory.confirmed.Store(&confirmation{asked: time.Now().Add(time.Hour), revision: 1})
	if w.must(gateway.AwaitDistrust(ctx)); calls != 1 {
		t.Error("it has asked again, in spite of a recent confirmation")
	}
}

func TestOnlyASecretThatWasSealedAfterwardsAsksForAPurge(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	drawn, _ := keyring.Ring{}.WithNewKey(time.Now())
	ring := drawn.Keys(drawn.Entries[0])
	key, _ := ring.Sealing()
	lastSealing := func() int64 {
		from, to := SecretKeys()
		seen, err := w.home().read(ctx, linearizable, span{from: from, to: to})
		w.must(err)
		return LastSealing(seen.all(0))
	}
	ended := NewAccessKey("", nil)
	w.must(errors.Join(w.CreateAccessKey(ctx, ended), w.RevokeAccessKey(ctx, ended.ID), w.Publish(ctx, bucket), w.Publish(ctx, bucket)))
	w.must(errors.Join(w.CreateAccessKey(ctx, NewAccessKey("", nil).SealedWith(key)), w.CreateAccessKey(ctx, NewAccessKey("", nil))))
	before := lastSealing()
	if w.must(w.SealSecrets(ctx, ring)); before != 0 || lastSealing() == 0 {
		t.Errorf("the last sealing was at %d, and then at %d", before, lastSealing())
	}
}

func TestTheRowsThatAMigrationLeavesInEtcdAreSealed(t *testing.T) {
	t.Parallel()
	old, k := OldGroup{KV: etcdtest.Start(t), Of: 1}, NewAccessKey("", nil)
	drawn, _ := keyring.Ring{}.WithNewKey(time.Now())
	ring := drawn.Keys(drawn.Entries[0])
	_, err := old.KV.Put(ctx, accessSpace+k.ID, encodeAccessKey(k))
	if err := errors.Join(err, old.SealSecrets(ctx, ring)); err != nil {
		t.Fatal(err)
	}
	r, err := old.get(ctx, accessSpace+k.ID)
	if err != nil {
		t.Fatal(err)
	}
	sealed, _ := decodeAccessKey(r.Kvs[0])
	if got, err := sealed.OpenSecret(ring.Find); err != nil || got != k.Secret || bytes.Contains(r.Kvs[0].Value, []byte(got)) {
		t.Errorf("%q gives %q: %v", r.Kvs[0].Value, got, err)
	}
}
