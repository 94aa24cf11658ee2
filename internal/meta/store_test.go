package meta

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	bolt "go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/etcd/etcdclient"
	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
	"github.com/regrow-archive/regrow/internal/etcd/ledgerapi"
)

// holdsRot says whether a record in a member's database fails its checksum, or has another revision than it is filed under.
func (g *group) holdsRot(i int) (rotten bool) {
	g.signal(syscall.SIGSTOP, i)
	time.Sleep(50 * time.Millisecond)
	data := must(os.ReadFile(filepath.Join(g.folder(i), "member/snap/db")))
	g.signal(syscall.SIGCONT, i)
	path := filepath.Join(g.t.TempDir(), "db")
	must(0, os.WriteFile(path, data, 0o600))
	db := must(bolt.Open(path, 0o600, &bolt.Options{ReadOnly: true}))
	defer db.Close()
	must(0, db.View(func(tx *bolt.Tx) error {
		return tx.Bucket(schema.Key.Name()).ForEach(func(filed, record []byte) error {
			var kv mvccpb.KeyValue
			err := proto.Unmarshal(record, &kv)
			rotten = rotten || !mvcc.IsTombstone(filed) && (kv.ModRevision != mvcc.BytesToRev(filed).Main || !etcdport.ChecksumHolds(kv.Key, kv.Value))
			return err
		})
	}))
	return rotten
}

// flipModRevision sets one bit of the revision that a member's database stores beside a key which ends so.
func (g *group) flipModRevision(i int, keyEnd string) {
	g.signal(syscall.SIGSTOP, i)
	defer g.signal(syscall.SIGCONT, i)
	time.Sleep(50 * time.Millisecond)
	path := filepath.Join(g.folder(i), "member/snap/db")
	data, file := must(os.ReadFile(path)), must(os.OpenFile(path, os.O_WRONLY, 0))
	defer file.Close()
	const createRevision, modRevision = "\x10", 0x18 // the tags of the fields that follow a key
	for at := 0; ; {
		next := bytes.Index(data[at:], []byte(keyEnd+createRevision))
		if next < 0 {
			return
		}
		at += next + len(keyEnd+createRevision)
		if _, n := binary.Uvarint(data[at:]); n > 0 && data[at+n] == modRevision {
			must(file.WriteAt([]byte{data[at+n+1] | 0x40}, int64(at+n+1)))
		}
	}
}

// catalogAt is only a source of conditional transactions. etcd ignores what it adds for ledgers.
func (g *group) catalogAt(site topology.SiteID) *catalog.Catalog {
	own := g.cluster.Groups[0]
	conn := must(etcdclient.Connect(g.cluster, own, site, g.admin(), slog.New(slog.DiscardHandler)))
	g.t.Cleanup(func() { conn.Close() })
	return catalog.New([]*clientv3.Client{{KV: ledgerapi.NewKV(pb.NewKVClient(conn.Raw()), conn.Client, etcdport.Namespace(g.cluster, own))}})
}

// The checksum covers a record's key and value, but not its revision, which is what transactions compare.
func TestAFlippedRevisionInOneMemberLosesNoAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	const rotten, bucket, key = 1, "images", "an object whose record rots"
	g, ctx := startGroup(t, 0), t.Context()
	near, far := g.catalogAt(g.members[rotten].Site), g.catalogAt(2)
	g.await("there is a bucket", func() bool {
		return far.Format(ctx) == nil && errors.Is(far.CreateBucket(ctx, bucket, false), catalog.ErrBucketExists)
	})
	go near.Watch(ctx)
	first, second := &catalog.Object{Key: key, MD5: [16]byte{1}}, &catalog.Object{Key: key, MD5: [16]byte{2}}
	must(0, far.Commit(ctx, bucket, first, catalog.Condition{}))

	g.await("the member has the flipped revision", func() bool {
		_ = near.Delete(ctx, bucket, "another", catalog.Condition{}) // so that the record leaves the member's buffers
		time.Sleep(3 * heartbeat)
		g.flipModRevision(rotten, bucket+key)
		return g.holdsRot(rotten)
	})
	if err := near.Commit(ctx, bucket, second, catalog.Condition{IfMatch: first.ETag()}); err != nil {
		t.Logf("the write was not acknowledged: %v", err)
		return
	}
	if got := must(far.Lookup(ctx, bucket, key)); got.MD5 != second.MD5 {
		t.Errorf("a write was acknowledged, and a later read at another site gives the version before it")
	}

}

// rotRevisionOf changes one bit of a key's revision number in a member's database, and leaves its key and value alone.
func (g *group) rotRevisionOf(i int, key string) {
	path := filepath.Join(g.folder(i), "member/snap/db")
	data, file := must(os.ReadFile(path)), must(os.OpenFile(path, os.O_WRONLY, 0))
	defer file.Close()
	// A record is a protobuf: 0x0a and the key, 0x10 and the revision of its creation, 0x18 and that of its last change.
	head := append(append([]byte{0x0a, byte(len(key))}, key...), 0x10)
	for at := 0; ; {
		found := bytes.Index(data[at:], head)
		if found < 0 {
			return
		}
		for at += found + len(head); data[at] >= 0x80; at++ {
		}
		if data[at+1] == 0x18 {
			must(file.WriteAt([]byte{data[at+2] ^ 1}, int64(at+2)))
		}
	}
}

// Every commit is conditional on the revision of its bucket's record, which no checksum covers. If that has rotted in one
// running member, the condition holds there and nowhere else, and that member's word is all that its site hears.
func TestARottenRevisionInOneMemberLosesNoAcknowledgedCommit(t *testing.T) {
	const bucket, record = "images", "test/map/bimages"
	g, l := busyGroup(t)
	ctx := t.Context()
	rotten := 1 + g.leader()%3 // a follower, and its site's only member
	near, far := g.catalogAt(topology.SiteID(rotten)), g.catalogAt(0)
	must(0, far.Format(ctx))
	must(0, far.CreateBucket(ctx, bucket, false))
	commit := func(key string) error {
		extent := stripe.Extent{Stripe: stripe.NewBlob(0, time.Now()).Stripe(0), Volume: 7, PartSize: 9, Length: 100}
		return near.Commit(ctx, bucket, &catalog.Object{Key: key, Size: 100, Extents: []stripe.Extent{extent}}, catalog.Condition{})
	}
	must(0, commit("before"))
	must(far.Lookup(ctx, bucket, "before"))
	l.advance(0, 1, 2, 3)

	g.await("the member has the rotten revision", func() bool {
		g.signal(syscall.SIGSTOP, rotten)
		time.Sleep(50 * time.Millisecond)
		g.rotRevisionOf(rotten, record)
		g.signal(syscall.SIGCONT, rotten)
		return g.holdsRot(rotten)
	})

	var lost []string
	for i := range 3 {
		key := fmt.Sprint("after", i)
		if err := commit(key); err != nil {
			t.Logf("%s was not acknowledged, which is right too: %v", key, err)
		} else if _, err := far.Lookup(ctx, bucket, key); errors.Is(err, catalog.ErrNoSuchKey) {
			lost = append(lost, key)
		}
	}
	if len(lost) > 0 {
		t.Errorf("with one bit flipped in one member of five, %v were acknowledged, and another site says that there are no such keys", lost)
	}
}

// Another site's transactions compare the rotten record too. The member must take the same branch as its peers, or say nothing.
func TestAMemberWithARottenRecordGivesNoStaleAnswer(t *testing.T) {
	t.Parallel()
	const key = "a record that is compared"
	for name, rot := range map[string]func(*group, int){
		"its revision": func(g *group, i int) { g.flipModRevision(i, key) },
		"its value":    func(g *group, i int) { g.flip(i, "member/snap/db", canary) },
	} {
		t.Run(name, func(t *testing.T) {
			g, ctx := startGroup(t, 0), t.Context()
			rotten := 1 + g.leader()%3
			near, far := g.dial(g.members[rotten].Site), g.dial(0)
			id := g.id(rotten)
			revision := must(far.Put(ctx, key, canary)).Header.Revision
			must(near.Get(ctx, key))
			for range 10 { // for the record to leave the member's buffers
				must(far.Put(ctx, "another", ""))
				time.Sleep(heartbeat)
			}
			g.await("the member has the rot", func() bool {
				g.signal(syscall.SIGSTOP, rotten)
				time.Sleep(50 * time.Millisecond)
				rot(g, rotten)
				g.signal(syscall.SIGCONT, rotten)
				time.Sleep(3 * heartbeat) // a commit that was under way may write the page anew
				return g.holdsRot(rotten) || g.id(rotten) != id
			})

			for i := range 5 {
				written := fmt.Sprint("after", i)
				g.await("the write is acknowledged", func() bool {
					r, err := far.Txn(ctx).If(
						clientv3.Compare(clientv3.ModRevision(key), "=", revision), clientv3.Compare(clientv3.Value(key), "=", canary),
					).Then(clientv3.OpPut(written, "")).Commit()
					return err == nil && r.Succeeded
				})
				if got, err := near.Get(ctx, written); err == nil && len(got.Kvs) == 0 {
					t.Fatalf("%s was acknowledged, and the rotten member's site says that there is no such key", written)
				}
			}
			g.await("the member has been replaced", func() bool { return g.id(rotten) != id })
		})
	}
}

// A bad checksum that every member has is no rot, and must not have them all give up.
func TestAValueThatWasWrittenWithABadChecksumStopsNoMember(t *testing.T) {
	t.Parallel()
	g, ctx := startGroup(t, 0), t.Context()
	raw := must(etcdclient.DialMember(g.cluster, g.members[0], 0, g.admin()))
	defer raw.Close()
	must(pb.NewKVClient(raw).Put(ctx, &pb.PutRequest{Key: []byte("test/map/bad"), Value: []byte("no checksum")}))
	var ids []uint64
	for i := range everyone {
		ids = append(ids, g.id(i))
	}
	for range 3 { // so that members are suspects while they have no leader to settle it with
		leader := g.leader()
		client := g.dialMember(leader)
		for range 20 {
			go client.Txn(ctx).If(clientv3.Compare(clientv3.Version("bad"), ">", 0)).Then(clientv3.OpPut("k", "")).Commit()
		}
		_, _ = client.Put(ctx, "k", "")
		g.signal(syscall.SIGSTOP, leader)
		time.Sleep(3 * etcdport.ElectionTimeout)
		g.signal(syscall.SIGCONT, leader)
	}
	g.await("the record is deleted", func() bool {
		_, err := g.dial(0).Txn(ctx).If(clientv3.Compare(clientv3.Version("bad"), ">", 0)).Then(clientv3.OpDelete("bad")).Commit()
		return err == nil
	})
	for i, id := range ids {
		client := g.dialMember(i)
		g.await("the member answers", func() bool { got, err := client.Get(ctx, "bad"); return err == nil && len(got.Kvs) == 0 })
		if g.id(i) != id || strings.Contains(g.log(i), "rejoining") {
			t.Errorf("member %d was replaced", i)
		}
	}
}
