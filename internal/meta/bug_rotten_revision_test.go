package meta

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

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
	bug.Known(t, "rotten_revision")
	const bucket, record = "images", "test/map/bimages"
	g, l := busyGroup(t)
	ctx := t.Context()
	rotten := 1 + g.leader()%3 // a follower, and its site's only member
	catalogAt := func(site int) *catalog.Catalog {
		return catalog.New([]*clientv3.Client{g.dial(topology.SiteID(site))})
	}
	near, far := catalogAt(rotten), catalogAt(0)
	must(0, far.Format(ctx, 0))
	must(0, far.CreateBucket(ctx, bucket, false))
	commit := func(key string) error {
		extent := stripe.Extent{Stripe: stripe.NewBlob(0, time.Now()).Stripe(0), Volume: 7, PartSize: 9, Length: 100}
		return near.Commit(ctx, bucket, &catalog.Object{Key: key, Size: 100, Extents: []stripe.Extent{extent}}, catalog.Condition{})
	}
	must(0, commit("before"))
	must(far.Lookup(ctx, bucket, "before"))
	l.advance(0, 1, 2, 3)

	sound := must(g.dial(0).Get(ctx, record[len("test/map/"):])).Kvs[0].ModRevision
	raw := must(endpointsOf(g.cluster, &topology.Group{Members: g.members[rotten : rotten+1]}, 0, g.admin()))[0].conn
	defer raw.Close()
	g.await("the member has the rotten revision", func() bool {
		g.id(rotten) // it may have found the last flip first, and must be left to rejoin
		g.signal(syscall.SIGSTOP, rotten)
		time.Sleep(50 * time.Millisecond)
		g.rotRevisionOf(rotten, record)
		g.signal(syscall.SIGCONT, rotten)
		got, err := pb.NewKVClient(raw).Range(ctx, &pb.RangeRequest{Key: []byte(record)})
		return err != nil || got.Kvs[0].ModRevision != sound // to refuse the read is right too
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
