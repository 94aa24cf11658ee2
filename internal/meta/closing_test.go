package meta

import (
	"context"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
)

func TestReadsAreAnsweredOrRefusedWhileEtcdClosesItsDatabase(t *testing.T) {
	file := backend.NewDefaultBackend(zap.NewNop(), filepath.Join(t.TempDir(), "db"))
	store := &carefulStore{WatchableKV: mvcc.New(zap.NewNop(), file, new(lease.FakeLessor), mvcc.StoreConfig{})}
	store.Put([]byte("key"), []byte("value"), lease.NoLease)
	store.Commit()
	read := func() (any, error) { return store.Range(t.Context(), []byte("key"), nil, mvcc.RangeOptions{}) }
	must(whileOpen(store, read))

	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			var err error
			for err == nil {
				_, err = whileOpen(store, read)
			}
			if err != rpctypes.ErrGRPCStopped {
				t.Error(err)
			}
		})
	}
	must(0, store.Close())
	must(0, file.Close())
	readers.Wait()
}

// Peers that began to serve together scrub together, so a member often has several of their digests in hand.
func TestAMemberStopsWhilePeersAskForDigests(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 0)
	g.stock(1)
	all := stretch{Revision: must(g.dialMember(0).Get(t.Context(), "any")).Header.Revision}
	neighbour := g.members[4]
	creds := must(etcdport.LoadCredentials(must(pki.Load(pki.Beside(g.file()), neighbour.Name))))
	peer := newCaller(g.topology(), neighbour.Site, nil, creds)

	var answers atomic.Int32
	var askers sync.WaitGroup
	defer askers.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range 4 {
		askers.Go(func() {
			for ctx.Err() == nil {
				if _, err := call[testimony](ctx, peer, g.members[0].Name, "digest", deadline, all); err == nil {
					answers.Add(1)
				} else {
					pace.Sleep(ctx, retryPause)
				}
			}
		})
	}
	for range 3 {
		answers.Store(0)
		g.await("the member is busy with digests", func() bool { return answers.Load() >= 4 })
		g.stop(0)
		g.start(0)
		g.awaitServing(0)
	}
}
