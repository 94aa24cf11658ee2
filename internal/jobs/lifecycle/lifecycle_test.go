package lifecycle

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/etcd/ledgerapi"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

const bucket = "imagery"

// world is a job on one ledger. afterCall runs between each removal and its answer.
type world struct {
	*testing.T
	pb.KVClient
	job       *Job
	afterCall atomic.Pointer[func() error]

	refuses          atomic.Bool // every call
	certain, inDoubt atomic.Int64
}

func (w *world) Txn(ctx context.Context, q *pb.TxnRequest, options ...grpc.CallOption) (*pb.TxnResponse, error) {
	if w.refuses.Load() {
		return nil, rpctypes.ErrGRPCCompacted
	}
	r, err := w.KVClient.Txn(context.WithoutCancel(ctx), q, options...)
	if after := w.afterCall.Load(); after != nil && strings.Contains(q.String(), "request_delete_range") {
		err = (*after)()
	}
	return r, err
}

func start(t *testing.T) *world {
	ledger := ledgertest.Start(t)
	w := &world{T: t, KVClient: pb.NewKVClient(ledger.ActiveConnection())}
	w.job = &Job{
		Catalog: catalog.New([]*clientv3.Client{{KV: ledgerapi.NewKV(w, ledger, ""), Lease: ledger}}),
		Day:     func() catalog.Day { return 0 }, Now: time.Now, MayRemove: func(context.Context) error { return nil },
		Removed: func(_ string, _ catalog.Expiry, certain bool) {
			map[bool]*atomic.Int64{true: &w.certain, false: &w.inDoubt}[certain].Add(1)
		},
	}
	w.job.Catalog.SetPatience(5 * time.Minute) // a busy machine must fail no change
	w.must(w.job.Catalog.Format(t.Context()))
	w.must(w.job.Catalog.CreateBucket(t.Context(), bucket, false))
	return w
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

// putOld stores a version that is a week old.
func (w *world) putOld(key string) {
	w.must(w.job.Catalog.Commit(w.Context(), bucket, &catalog.Object{Key: key, Modified: time.Now().AddDate(0, 0, -7)}, catalog.Condition{}))
}

func (w *world) setRule(r catalog.Rule) {
	r.Enabled = true
	w.must(w.job.Catalog.SetLifecycle(w.Context(), bucket, catalog.LifecycleConfiguration{Rules: catalog.Rules{r}}))
}

func (w *world) versions() int {
	page, err := w.job.Catalog.ListVersions(w.Context(), bucket, catalog.Query{Limit: 1000})
	w.must(err)
	return len(page.Entries)
}

func TestAPassGoesOnPastMarkersThatAFullCatalogRefuses(t *testing.T) {
	w := start(t)
	w.must(w.job.Catalog.SetVersioning(t.Context(), bucket, catalog.Enabled))
	for _, key := range []string{"a", "b", "b"} {
		w.putOld(key)
	}
	w.job.Catalog.RequireRoom(func(stripe.Group) bool { return true })
	w.setRule(catalog.Rule{Days: 1, OldDays: 1})
	p, err := w.job.step(t.Context(), bucket, nil)
	if w.must(err); p.Cursor == nil || p.Done != 1 || p.Skipped.Count != 2 || !strings.Contains(p.Skipped.First, "the catalog is full") {
		t.Errorf("the step gives %+v", p)
	}
}

func TestRemovalsThatAreUnderWayAtAPauseAreReported(t *testing.T) {
	w := start(t)
	for i := range 20 {
		w.putOld(fmt.Sprint(i))
	}
	w.setRule(catalog.Rule{Days: 1})
	ctx, pause := context.WithCancel(t.Context())
	defer pause()
	w.afterCall.Store(new(func() error { pause(); return nil }))
	w.job.step(ctx, bucket, nil)
	if gone := 20 - w.versions(); gone == 0 || w.certain.Load() != int64(gone) || w.inDoubt.Load() != 0 {
		t.Errorf("%d are gone; %d were reported, and %d as in doubt", gone, w.certain.Load(), w.inDoubt.Load())
	}
}

func TestARemovalThatGetsNoAnswerIsReportedAsInDoubt(t *testing.T) {
	w := start(t)
	w.putOld("k")
	w.setRule(catalog.Rule{Days: 1})
	l, err := w.job.Catalog.Lifecycle(t.Context(), bucket)
	w.must(err)
	o, err := w.job.Catalog.Lookup(t.Context(), bucket, "k")
	w.must(err)
	// The first error may have lost the answer, and the second ends the call with no wait.
	w.afterCall.Store(new(func() error {
		w.refuses.Store(true)
		return errors.New("the connection was reset")
	}))
	_, err = (&batch{Job: w.job, rules: l}).expire(t.Context(), catalog.Expiry{Kind: catalog.CurrentVersion, Object: o})
	if err == nil || w.inDoubt.Load() != 1 {
		t.Errorf("%d were reported as in doubt after %v", w.inDoubt.Load(), err)
	}
}
