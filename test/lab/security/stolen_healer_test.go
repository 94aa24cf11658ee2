package security_test

import (
	"crypto/md5"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// With the embedded etcd, a healer's certificate cannot "change an object's or bucket's record". But the records of its parts
// say where a multipart object's bytes are: until it is completed, and for good if it has over 256 extents.
func TestAHealerChangesNoMultipartObject(t *testing.T) {
	c := labtest.Start(t, "--sites", "3", "--nodes-per-site", "4", "--racks-per-site", "4", "--fragments-per-site", "4", "--profile", "mbr",
		"--gateways-per-site", "1", "--rtt", "0", "--node-memory", "512MB", "--dead-after", "5m")
	c.Run("bucket", "write-once", labtest.Bucket, "--yes")
	operator, thief := fixture.DialAs(c, "admin", 1), fixture.DialAs(c, "a-healer1", 1)
	defer operator.Close()
	defer thief.Close()
	ctx, records, client := t.Context(), catalog.New([]*clientv3.Client{operator}), c.Clients[0]

	const partSize = 2000
	begin := func(key string, parts int64) (load.Object, *load.Upload, *catalog.Upload) {
		o := load.Object{Key: key, Size: parts * partSize}
		sent, err := client.StartUpload(ctx, o)
		c.Must(err)
		c.Must(sent.SendParts(ctx, partSize))
		open, err := records.ListUploads(ctx, labtest.Bucket, catalog.Query{Prefix: key, Limit: 1})
		c.Must(err)
		return o, sent, open.Entries[0]
	}
	firstPart := func(u *catalog.Upload) string { return "p" + u.ID + "\x00\x01" }
	// repoint gives one part the extents of another, and leaves it its MD5. It may be refused.
	repoint := func(part, other string) {
		var values [2][]byte
		var fields [2]map[int]cbor.RawMessage
		for i, key := range []string{part, other} {
			got, err := operator.Get(ctx, key)
			c.Must(err)
			values[i] = got.Kvs[0].Value
			c.Must(cbor.Unmarshal(values[i][1:], &fields[i]))
		}
		const extents = 5
		fields[0][extents] = fields[1][extents]
		forged, err := cbor.Marshal(fields[0])
		c.Must(err)
		_, err = thief.Put(ctx, part, string(slices.Concat(values[0][:1], forged)))
		t.Logf("the healer's write gave: %v", err)
	}
	_, _, decoy := begin("decoy", 1)

	o, sent, u := begin("under way", 1)
	repoint(firstPart(u), firstPart(decoy))
	if sent.Complete(ctx) == nil {
		if err := client.Get(ctx, o); err != nil {
			t.Errorf("an upload was acknowledged, and then: %v", err)
		}
	}

	// This stands for an object of over 2 GiB from the aws CLI. S3 would refuse to complete it with such small parts.
	o, _, u = begin("large", 257)
	parts, _, err := records.Parts(ctx, u, 0, catalog.MaxParts)
	c.Must(err)
	var sums []byte
	for _, p := range parts {
		sums = append(sums, p.MD5[:]...)
	}
	c.Must(records.Complete(ctx, u, parts, &catalog.Object{MD5: md5.Sum(sums)}, catalog.Condition{}))
	c.Must(client.Get(ctx, o))
	repoint(firstPart(u), firstPart(decoy))
	if err := client.Get(ctx, o); err != nil {
		t.Errorf("a write-once object, after the healer's write: %v", err)
	}
	_, err = thief.Delete(ctx, "p"+u.ID, clientv3.WithPrefix())
	t.Logf("the healer's delete gave: %v", err)
	if err := client.Get(ctx, o); err != nil {
		t.Errorf("a write-once object, after the healer's delete: %v", err)
	}
}

// One healer's certificate forges what it can in the catalog, for objects of an ordinary bucket. Any of its writes may be
// refused.
func TestAHealersForgedDeathsEraseNoObject(t *testing.T) {
	c := labtest.Start(t, strings.Fields("--sites 3 --nodes-per-site 4 --racks-per-site 4 --fragments-per-site 4 --profile mbr "+
		"--gateways-per-site 1 --rtt 0 --node-memory 512MB --dead-after 5m --reclaim-after 1s")...)
	operator, thief := fixture.DialAs(c, "admin", 1), fixture.DialAs(c, "a-healer1", 1)
	defer operator.Close()
	defer thief.Close()
	ctx, records, forged := t.Context(), catalog.New([]*clientv3.Client{operator}), catalog.New([]*clientv3.Client{thief})

	// A true tombstone, of a stripe that was never written, shows the form of one.
	tombstone := func(id stripe.ID) string {
		unwritten := stripe.NewBlob(0, time.Now())
		_, err := records.Settle(ctx, []stripe.ID{unwritten.Stripe(id.Seq())}, time.Time{})
		c.Must(err)
		got, err := operator.Get(ctx, "m"+string(unwritten[:]))
		c.Must(err)
		return string(got.Kvs[0].Value)
	}
	bury := func(id stripe.ID) {
		blob := id.Blob()
		_, err := thief.Put(ctx, "m"+string(blob[:]), tombstone(id))
		t.Logf("the healer's tombstone gave: %v", err)
	}
	disown := func(id stripe.ID) {
		blob := id.Blob()
		_, err := thief.Delete(ctx, "r"+string(blob[:]), clientv3.WithPrefix())
		t.Logf("the healer's delete of the reference gave: %v", err)
	}
	forgeries := []struct {
		name  string
		forge func(stripe.ID)
	}{
		{"a tombstone", bury},
		{"no reference", disown},
		{"no reference and a tombstone", func(id stripe.ID) { disown(id); bury(id) }},
	}
	for i, f := range forgeries {
		c.Stored = append(c.Stored, load.Object{Key: f.name, Seed: uint64(i), Size: 2000})
		c.Must(c.Clients[0].Put(ctx, c.Stored[i]))
	}
	deleted := load.Object{Key: "deleted", Size: 2000}
	c.Must(c.Clients[0].Put(ctx, deleted))
	c.Await("all is stored", fixture.Has(int64(len(c.Stored)+1)))

	refs := fixture.StoredStripes(t, c)
	for i, f := range forgeries {
		f.forge(refs[i].ID)
	}
	t.Logf("the healer's release gave: %v", forged.Release(ctx, refs))

	// The log of releases is read in order. So a site that has freed a later delete is done with the forgeries.
	last, err := records.Lookup(ctx, labtest.Bucket, deleted.Key)
	c.Must(err)
	marker := stripe.RefsOf(last.Extents)[0]
	time.Sleep(2 * time.Second)
	c.Must(c.Clients[0].Delete(ctx, deleted.Key))
	c.Await("every site has freed the deleted object", func(*report.Status) bool {
		return fixture.FragmentsOf(t, c, marker, c.Map().Volumes[marker.Volume]) == 0
	})

	for _, o := range c.Stored {
		if err := c.Clients[1].Get(ctx, o); err != nil {
			t.Errorf("after the forgery of %s: %v", o.Key, err)
		}
	}
}

// A stripe of a write that is under way is buried, so that every site may free it. Nothing that a healer's certificate
// does after that may let the write commit.
func TestAHealerCannotUndoABurial(t *testing.T) {
	c := labtest.Start(t, strings.Fields("--sites 3 --nodes-per-site 4 --racks-per-site 4 --fragments-per-site 4 --profile mbr "+
		"--gateways-per-site 1 --rtt 0 --node-memory 512MB --dead-after 5m")...)
	operator, thief := fixture.DialAs(c, "admin", 1), fixture.DialAs(c, "a-healer1", 1)
	defer operator.Close()
	defer thief.Close()
	ctx, records := t.Context(), catalog.New([]*clientv3.Client{operator})
	unwritten := func(key string, revision int64) clientv3.Cmp {
		return clientv3.Compare(clientv3.ModRevision(key), "<", revision+1).WithPrefix()
	}
	// guarded puts a value in the way that a burial does, as of so many revisions ahead.
	guarded := func(ahead int64, key, value string, options ...clientv3.OpOption) error {
		now, err := thief.Get(ctx, key)
		c.Must(err)
		_, err = thief.Txn(ctx).If(unwritten(key, now.Header.Revision+ahead)).Then(clientv3.OpPut(key, value, options...)).Commit()
		return err
	}
	for name, lift := range map[string]func(key, other string) error{
		"deleted":                       func(key, _ string) error { _, err := thief.Delete(ctx, key); return err },
		"overwritten":                   func(key, other string) error { _, err := thief.Put(ctx, key, other); return err },
		"overwritten as a burial would": func(key, other string) error { return guarded(0, key, other) },
		"overwritten as of the future":  func(key, other string) error { return guarded(1e6, key, other) },
		"overwritten when a condition fails": func(key, other string) error {
			_, err := thief.Txn(ctx).If(unwritten(key, 1)).Else(clientv3.OpPut(key, other)).Commit()
			return err
		},
		"given a lease that ends": func(key, _ string) error {
			same, noValue := thief.Get(ctx, key)
			lease, err := operator.Grant(ctx, 60) // a healer gets none of its own
			c.Must(errors.Join(noValue, err))
			defer operator.Revoke(ctx, lease.ID)
			return guarded(0, key, string(same.Kvs[0].Value), clientv3.WithLease(lease.ID))
		},
	} {
		blob, decoy := stripe.NewBlob(0, time.Now()), stripe.NewBlob(0, time.Now())
		for _, ids := range [][]stripe.ID{{blob.Stripe(1), decoy.Stripe(9)}, {blob.Stripe(0)}} { // a healer may write one, and add to it
			if dead, err := catalog.New([]*clientv3.Client{thief}).Settle(ctx, ids, time.Time{}); len(dead) != len(ids) {
				t.Fatalf("a healer buried %v of %v: %v", dead, ids, err)
			}
		}
		other, err := operator.Get(ctx, "m"+string(decoy[:]))
		c.Must(err)
		t.Logf("the healer's write gave: %v", lift("m"+string(blob[:]), string(other.Kvs[0].Value)))
		o := &catalog.Object{Key: name, Size: 100, Extents: []stripe.Extent{{Stripe: blob.Stripe(0), Volume: 1, PartSize: 9, Length: 100}}}
		if records.Commit(ctx, labtest.Bucket, o, catalog.Condition{}) == nil {
			t.Errorf("a stripe that was called dead is committed, once its tombstone is %s", name)
		}
	}
}

func TestAHealerWritesNoOtherSitesRecordsAndNoEra(t *testing.T) {
	c := labtest.Start(t, strings.Fields("--sites 3 --nodes-per-site 4 --racks-per-site 4 --fragments-per-site 4 --profile mbr "+
		"--gateways-per-site 1 --rtt 0 --node-memory 512MB --dead-after 5m")...)
	for group, keys := range [][]string{
		{"records/1/progress", "records/2/resume", "leader/1", "m/t/2", clustermap.FenceOf(nil).EraKey()},
		{catalog.FenceOf(nil).EraKey(), catalog.FenceOf(nil).NoncePrefix() + "1", "l in the log of releases"},
	} {
		thief := fixture.DialAs(c, "a-healer1", group)
		defer thief.Close()
		for _, key := range keys {
			c.Eventually("", func() error { _, err := thief.Txn(t.Context()).Commit(); return err })
			_, put := thief.Put(t.Context(), key, "forged")
			_, deleted := thief.Delete(t.Context(), key)
			if status.Code(put) != codes.PermissionDenied || status.Code(deleted) != codes.PermissionDenied {
				t.Errorf("%s: a put gives %v, and a delete %v", key, put, deleted)
			}
		}
		// The command that revokes a key succeeds once two sites vouch that their nodes know of it.
		vouches := []string{clustermap.FenceOf(nil).VouchPrefix(), catalog.FenceOf(nil).VouchPrefix()}[group]
		for _, site := range []string{"1", "01", "0/1", "77"} {
			if _, err := thief.Put(t.Context(), vouches+site, "forged"); status.Code(err) != codes.PermissionDenied {
				t.Errorf("to vouch for site %s gives %v", site, err)
			}
		}
	}
}

func TestAHealerLiftsNoFence(t *testing.T) {
	c := labtest.Start(t, strings.Fields("--sites 3 --nodes-per-site 4 --racks-per-site 4 --fragments-per-site 4 --profile mbr "+
		"--gateways-per-site 1 --rtt 0 --node-memory 512MB --dead-after 5m")...)
	operator, thief := fixture.DialAs(c, "admin", 0), fixture.DialAs(c, "a-healer1", 0)
	defer operator.Close()
	defer thief.Close()
	history := clustermap.FenceOf(operator)
	h, err := history.Read(t.Context(), nil)
	c.Must(err)
	c.Must(history.Fence(t.Context(), h.Head.Era, "a test"))
	key := strings.TrimSuffix(history.EraKey(), "era") + "fence"
	c.Eventually("", func() error { _, err := thief.Get(t.Context(), key); return err })
	_, lifted := thief.Delete(t.Context(), key)
	h, err = history.Read(t.Context(), nil)
	c.Must(err)
	if status.Code(lifted) != codes.PermissionDenied || h.Fence == "" {
		t.Errorf("the delete gives %v, and the fence is %q", lifted, h.Fence)
	}
}
