package disk

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// Whatever passes the check must not hang or crash bbolt, which opens it as etcd does.
func TestNoFlippedBitGetsPastTheCheckToBreakBbolt(t *testing.T) {
	const pageSize = 1024
	path := filepath.Join(t.TempDir(), "db")
	options := &bolt.Options{PageSize: pageSize, NoFreelistSync: true, NoSync: true, NoGrowSync: true}
	db, err := bolt.Open(path, 0o600, options)
	check(t, err)
	check(t, db.Update(func(tx *bolt.Tx) error {
		inline, _ := tx.CreateBucket(schema.Meta.Name())
		check(t, inline.Put(schema.MetaConsistentIndexKeyName, []byte{7: 42}))
		tree, _ := tx.CreateBucket([]byte("tree"))
		for i := range 6 {
			check(t, tree.Put(fmt.Append(nil, "key", i), bytes.Repeat([]byte{1}, 100*(1+i))))
		}
		return nil
	}))
	check(t, db.Close())
	if applied, err := checkDatabase(path); applied != 42 || err != nil {
		t.Fatalf("the sound database gave %d, %v", applied, err)
	}

	data, err := os.ReadFile(path)
	check(t, err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	check(t, err)
	defer file.Close()
	var refused, passed int
	for at := range data {
		for bit := 0; bit < 8 && at%pageSize < 160; bit++ { // the headers, elements and first keys
			file.WriteAt([]byte{data[at] ^ 1<<bit}, int64(at))
			if _, err := checkDatabase(path); err != nil {
				refused++
				continue
			}
			passed++
			db, err := bolt.Open(path, 0o600, options)
			check(t, err)
			check(t, db.View(func(tx *bolt.Tx) error { return <-tx.Check() }))
			check(t, db.Close())
		}
		file.WriteAt(data[at:at+1], int64(at))
	}
	t.Logf("%d flips refused, %d harmless to the structure", refused, passed)
}
