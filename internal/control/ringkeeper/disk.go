package ringkeeper

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/keyring"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
)

const (
	fileName        = "keyring"
	asideName       = fileName + ".unused" // and the time
	storeAgainAfter = 5 * time.Second
)

func (k *Keeper) file() string { return filepath.Join(k.Dir, fileName) }

// withOwn adds the gateway's own copy to a ring. A copy that cannot be read is set aside, since the others will give the keys again.
// The error may pass, and the copy may be the last with some key. So none is overwritten, and each is tried at every start.
func (k *Keeper) withOwn(ring keyring.Ring) keyring.Ring {
	add := func(path string) error {
		own, err := pki.ReadKeyRing(path, ring.Cluster)
		if err == nil {
			ring, err = ring.Merge(own)
		}
		return err
	}
	if err := add(k.file()); err != nil {
		aside := filepath.Join(k.Dir, fmt.Sprint(asideName, "-", time.Now().UnixNano()))
		k.Log.Error("this gateway's copy of the key ring is set aside", "as", aside, "error", errors.Join(err, os.Rename(k.file(), aside)))
	}
	files, _ := os.ReadDir(k.Dir) // a new gateway has no folder yet
	for _, f := range files {
		if strings.HasPrefix(f.Name(), asideName) {
			_ = add(filepath.Join(k.Dir, f.Name())) // its error was logged when it was set aside
		}
	}
	return ring
}

// keepStored writes the ring whenever it changes, and tries until that succeeds.
func (k *Keeper) keepStored(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-k.unstored:
		}
		for !k.store(ctx) && pace.Sleep(ctx, storeAgainAfter) == nil {
		}
	}
}

// store says whether the disk has all of the ring. Keys that cannot be stored are still used to read.
func (k *Keeper) store(ctx context.Context) bool {
	select {
	case k.turn <- struct{}{}:
		defer func() { <-k.turn }()
	case <-ctx.Done():
		return false
	}
	for s := k.now.Load(); !s.ring.Equal(s.stored); s = k.now.Load() { // storing a key may make it ready
		if err := pki.WriteKeyRing(k.file(), s.ring); err != nil {
			k.complaints.Do(func() { k.Log.Warn("cannot store the key ring", "error", err) })
			return false
		}
		k.mu.Lock()
		k.adopt(k.now.Load().ring, s.ring)
		k.mu.Unlock()
	}
	return true
}
