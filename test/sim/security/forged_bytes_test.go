package security_test

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"net/http"
	"net/url"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// One node may spoil its own fragments, but not the other nodes'. Once it is gone, every object must be as it was written.
func TestRecodingSpreadsNoForgedBytes(t *testing.T) {
	labtest.Simulate(t, fixture.ThiefsSites+" --reclaim-after 1s --grace-period 1m", func(t *testing.T, c *labtest.Cluster) {
		ctx, out, majority := t.Context(), c.Sites[3], c.At(c.Sites[:3]...)
		c.Run("bucket", "write-once", labtest.Bucket, "--yes")
		c.Lab("cut", out)
		c.Eventually("a write on three sites", func() error { return majority[0].Put(ctx, load.Object{Key: "probe", Size: 1}) })
		for i := range 300 {
			c.Stored = append(c.Stored, load.Object{Key: fmt.Sprint("kept/", i), Seed: uint64(i), Size: 2000})
			c.Must(majority[i%len(majority)].Put(ctx, c.Stored[i]))
		}
		_, file := fixture.Stolen(c, "admin")
		v := c.Map().Volumes[fixture.StoredStripes(t, c)[0].Volume]
		hostile := file.Node(v.Nodes[v.Index(0)*v.Width()])
		c.Note("%s has spoilt its copies of %d objects", hostile.Name, fixture.SpoilOwnCopies(t, c, hostile))

		c.Lab("join", out)
		var warned bool
		for joined := time.Now(); time.Since(joined) < 3*time.Minute; time.Sleep(5 * time.Second) {
			warned = warned || fixture.Warns(c.Status(), report.ErasingWriteOnce)
		}
		c.Lab("destroy", hostile.Name)
		c.AwaitState("dead", hostile.Name)
		s := c.Healed()
		if wrong := wrongAtAll(t, c, c.Clients); wrong > 0 {
			t.Errorf("the hostile node is gone, and %d of %d write-once objects have other bytes at every site; %d bytes of the old copies are left; warned: %v",
				wrong, len(c.Stored), s.ThreeSiteBytes, warned)
		}
	})
}

// forgedAt is the first byte of an object that the hostile node changes.
const forgedAt = 100

func TestAHostileNodeChangesNoWholeObjectThatIsRead(t *testing.T) {
	readPastAHostileNode(t, func(client *load.Client, o load.Object) error { return client.Get(t.Context(), o) })
}

func TestAHostileNodeChangesNoRangeThatIsRead(t *testing.T) {
	const first, last = forgedAt - 50, forgedAt + 50
	readPastAHostileNode(t, func(client *load.Client, o load.Object) error {
		get := func(r load.Request, offset, length int64) error {
			r.Method, r.Key = http.MethodGet, o.Key
			answer, err := client.Do(t.Context(), r)
			if err != nil {
				return err
			}
			defer answer.Body.Close()
			return o.Verify(answer.Body, offset, length)
		}
		return errors.Join(
			get(load.Request{Header: http.Header{"Range": {fmt.Sprintf("bytes=%d-%d", first, last)}}}, first, last-first+1),
			get(load.Request{Query: url.Values{"partNumber": {"1"}}}, 0, min(o.Size, 5<<20)),
		)
	})
}

// Every read must get the right bytes, from the other holders.
func readPastAHostileNode(t *testing.T, read func(*load.Client, load.Object) error) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		ctx := t.Context()
		c.Stored = []load.Object{{Key: "small", Seed: 1, Size: 2000}, {Key: "coded", Seed: 2, Size: 3e6}, {Key: "in parts", Seed: 3, Size: 6e6}}
		for _, o := range c.Stored {
			if o.Key == "in parts" {
				u, err := c.Clients[0].StartUpload(ctx, o)
				c.Must(err)
				c.Must(u.SendParts(ctx, 5<<20))
				c.Must(u.Complete(ctx))
			} else {
				c.Must(c.Clients[0].Put(ctx, o))
			}
		}
		for _, o := range c.Stored {
			hostile, others := forgeOwnFragment(t, c, o)
			for _, node := range others { // so that its site's gateway has no other copy near
				c.Lab("kill", node)
			}
			for _, client := range c.Clients {
				if err := read(client, o); err != nil {
					t.Errorf("%s: %s has changed its own fragment: %v", o.Key, hostile, err)
				}
			}
			for _, node := range others {
				c.Lab("start", node)
			}
			c.Lab("destroy", hostile)
			c.Lab("start", hostile)
			c.Eventually("the object is read without the forgery", func() error { return c.Clients.GetAll(ctx, []load.Object{o}, labtest.Batch).Err() })
			c.Healed()
		}
		if c.Logged("a read is right only without some helpers") == 0 {
			t.Error("no gateway has named a forger")
		}
	})
}

// forgeOwnFragment has the first node that holds an object's bytes at forgedAt change five of them. The change leaves a CRC-32C as it
// was, whatever its seed. Other nodes of that site that hold the same bytes are returned too. The certificates only stand in for the
// node's access to its files.
func forgeOwnFragment(t *testing.T, c *labtest.Cluster, o load.Object) (hostile string, others []string) {
	etcd := fixture.DialAs(c, "admin", 1)
	defer etcd.Close()
	ctx := t.Context()
	record, err := catalog.New([]*clientv3.Client{etcd}).Lookup(ctx, labtest.Bucket, o.Key)
	c.Must(err)
	e := record.Extents[0]
	v := c.Map().Volumes[e.Volume]
	// The nodes have ciphertext. So a mark is coded in the place of those bytes, and shows which fragments hold them as they are.
	mark := []byte("the forged bytes")
	data := make([]byte, v.Code().DataParts()*int(e.PartSize))
	copy(data[e.Offset+forgedAt:], mark)
	marked := make([]byte, v.Code().Fragments()*v.Code().Parts()*int(e.PartSize))
	v.Code().Encode(marked, data)
	neutral := binary.LittleEndian.AppendUint32([]byte{1}, crc32.MakeTable(crc32.Castagnoli)[1])

	_, file := fixture.Stolen(c, "admin")
	as := func(name string, site topology.SiteID) *wire.Client {
		identity, _ := fixture.Stolen(c, name)
		client := wire.NewClient(func() *topology.Cluster { return file }, site, identity)
		t.Cleanup(client.Close)
		return client
	}
	for p := range v.Everywhere().All() {
		node := file.Node(v.Nodes[p])
		if hostile != "" && node.Site != file.Process(hostile).Site {
			break
		}
		copying, err := v.Code().PlanRepair(code.SetOf(p), code.Situation{Site: v.Code().Site(p)})
		c.Must(err)
		whole := &protocol.HelpRequest{Batch: protocol.Batch{
			Volume: v.ID, Parts: v.Code().Parts(), Manifests: true,
			Cuts: []protocol.Cut{{Stripe: e.Stripe, PartSize: e.PartSize, Length: e.PartSize}},
		}}
		whole.Helper, err = copying.Sources[0].Helpers[0].MarshalBinary()
		c.Must(err)
		pieces, err := protocol.Help.Call(ctx, as("admin", node.Site), wire.Bulk, node, whole)
		c.Must(err)
		fragment := pieces.Bytes()
		at := bytes.Index(marked[int(p)*len(fragment):][:len(fragment)], mark)
		if at < 0 {
			continue
		}
		if hostile != "" {
			others = append(others, node.Name)
			continue
		}
		hostile = node.Name
		subtle.XORBytes(fragment[at:], fragment[at:], neutral)
		m, err := stripe.ParseManifest(pieces.Manifests[0])
		c.Must(err)
		m.Digests[p] = stripe.DigestOf(fragment)

		site := file.Sites[node.Site]
		err = labtest.Free(ctx, as(site.Healers[0].Name, site.ID), node.ID, v.Slot(p), e.Stripe)
		c.Must(err)
		q := &protocol.WriteRequest{Slot: v.Slot(p), Epoch: v.Epoch, Manifest: m.Marshal()}
		q.Chunks = [][]byte{fragment}
		written, err := protocol.Store.Call(ctx, as(site.Gateways[0].Name, site.ID), wire.Bulk, node, q)
		if err != nil || written.Outcome != protocol.Durable {
			t.Fatalf("the forged fragment was not stored: %v, %v", written, err)
		}
	}
	if hostile == "" {
		t.Fatalf("no fragment has the bytes of %s as they are", o.Key)
	}
	return hostile, others
}
