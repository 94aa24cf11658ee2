package test

import (
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// With the embedded etcd, a healer's certificate cannot "change an object's or bucket's record". But the records of its parts
// say where a multipart object's bytes are: until it is completed, and for good if it has over 256 extents.
func TestAHealerChangesNoMultipartObject(t *testing.T) {
	bug.Known(t, "healer_rewrites_parts")
	c := labtest.Start(t, "--sites", "3", "--nodes-per-site", "4", "--racks-per-site", "4", "--fragments-per-site", "4", "--profile", "mbr",
		"--gateways-per-site", "1", "--rtt", "0", "--node-memory", "512MB", "--dead-after", "5m")
	c.Run("bucket", "write-once", labtest.Bucket, "--yes")
	operator, thief := dialAs(c, "admin", 1), dialAs(c, "a-healer1", 1)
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
	c.Must(records.Complete(ctx, u, parts, new(catalog.Object), catalog.Condition{}))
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
