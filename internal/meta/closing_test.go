package meta

import (
	"path/filepath"
	"sync"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap"
)

func TestReadsAreAnsweredOrRefusedWhileEtcdClosesItsDatabase(t *testing.T) {
	file := backend.NewDefaultBackend(zap.NewNop(), filepath.Join(t.TempDir(), "db"))
	store := &carefulStore{WatchableKV: mvcc.New(zap.NewNop(), file, new(lease.FakeLessor), mvcc.StoreConfig{})}
	store.Put([]byte("key"), []byte("value"), lease.NoLease)
	store.Commit()
	read := func() (any, error) { return store.Range(t.Context(), []byte("key"), nil, mvcc.RangeOptions{}) }
	must(store.whileOpen(read))

	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			var err error
			for err == nil {
				_, err = store.whileOpen(read)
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
