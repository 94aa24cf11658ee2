package meta

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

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

// The checksum covers a record's key and value, but not its revision, which is what transactions compare.
func TestAFlippedRevisionInOneMemberLosesNoAcknowledgedWrite(t *testing.T) {
	bug.Known(t, "rotten_revision")
	t.Parallel()
	const rotten, bucket, key = 1, "images", "an object whose record rots"
	g, ctx := startGroup(t, 0), t.Context()
	near, far := catalog.New([]*clientv3.Client{g.dial(g.members[rotten].Site)}), catalog.New([]*clientv3.Client{g.dial(2)})
	g.await("there is a bucket", func() bool {
		return far.Format(ctx, 1) == nil && errors.Is(far.CreateBucket(ctx, bucket, false), catalog.ErrBucketExists)
	})
	go near.Watch(ctx)
	first, second := &catalog.Object{Key: key, MD5: [16]byte{1}}, &catalog.Object{Key: key, MD5: [16]byte{2}}
	must(0, far.Commit(ctx, bucket, first, catalog.Condition{}))
	version, id := must(far.Lookup(ctx, bucket, key)).Version, g.id(rotten)
	time.Sleep(3 * time.Second) // for Watch to have read the era

	g.await("the member reads the flipped revision", func() bool {
		_ = near.Delete(ctx, bucket, "another", catalog.Condition{}) // so that the record leaves the member's buffers
		time.Sleep(3 * heartbeat)
		g.flipModRevision(rotten, bucket+key)
		got, err := near.Lookup(ctx, bucket, key)
		return err != nil || got.Version != version || g.status(rotten).GetHeader().GetMemberId() != id
	})
	if err := near.Commit(ctx, bucket, second, catalog.Condition{IfMatch: first.ETag()}); err != nil {
		t.Logf("the write was not acknowledged: %v", err)
		return
	}
	if got := must(far.Lookup(ctx, bucket, key)); got.MD5 != second.MD5 {
		t.Errorf("a write was acknowledged, and a later read at another site gives the version before it")
	}

	for began := time.Now(); time.Since(began) < deadline/2; time.Sleep(time.Second) {
		if g.status(rotten).GetHeader().GetMemberId() != id {
			break // it has found the flip
		}
	}
	time.Sleep(5 * time.Second)
	if h := must(far.Fences()[0].Read(ctx, nil)); h.Fence != "" {
		t.Errorf("one flipped bit in one member has fenced the group: %s", h.Fence)
	}
}
