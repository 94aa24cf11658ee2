package ledger_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/etcd/access"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A delete is decided by a version that is not in the archive. Before it is sent the ledgers are lost, and another version
// gets that one's revision.
func TestAConditionDoesNotTakeALaterVersionForOneThatWasLost(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		ledgers := fixture.DialAs(c, "admin", 1)
		defer ledgers.Close()
		records, ctx, unarchived := catalog.New([]*clientv3.Client{ledgers}), t.Context(), access.Unarchived(t.Context())
		records.SetPatience(5 * time.Minute)
		fill := func() int64 {
			r, err := ledgers.Put(unarchived, "z", "")
			c.Must(err)
			return r.Header.Revision
		}
		lost, kept := &catalog.Object{Key: "k", MD5: [16]byte{1}}, &catalog.Object{Key: "k", MD5: [16]byte{2}}
		c.Must(records.Commit(ctx, labtest.Bucket, &catalog.Object{Key: "k"}, catalog.Condition{}))

		nodes := labtest.Names(c.Processes("node", ""))
		c.Lab("kill", nodes...)
		for range 20 { // which leaves room for whatever the gateways write as they find the ledgers again
			fill()
		}
		c.Must(records.Commit(unarchived, labtest.Bucket, lost, catalog.Condition{}))
		revision := records.Peek(ctx, labtest.Bucket, "k").Revision

		decided, resume, outcome := make(chan struct{}), make(chan struct{}), make(chan error, 1)
		announce := sync.OnceFunc(func() { close(decided) })
		held := catalog.WhileWanted(ctx, func() error { announce(); <-resume; return nil })
		go func() { outcome <- records.Delete(held, labtest.Bucket, "k", catalog.Condition{IfMatch: lost.ETag()}) }()
		<-decided

		gateways, all := labtest.Names(c.Processes("gateway", "")), labtest.Names(c.Processes("ledger", ""))
		c.Lab("kill", gateways...)
		c.Lab("destroy", all...)
		c.Lab("start", append(append(nodes, gateways...), all...)...)
		c.Healed()
		for fill() < revision-1 {
		}
		c.Must(records.Commit(ctx, labtest.Bucket, kept, catalog.Condition{}))
		c.Note("the later version has revision %d, and the lost one had %d", records.Peek(ctx, labtest.Bucket, "k").Revision, revision)
		close(resume)
		if err := <-outcome; !errors.Is(err, catalog.ErrPrecondition) {
			t.Errorf("a delete of the lost version gives %v", err)
		}
		if _, err := records.Lookup(ctx, labtest.Bucket, "k"); err != nil {
			t.Errorf("the acknowledged version: %v", err)
		}
	})
}
