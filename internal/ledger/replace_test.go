package ledger

import (
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// lockingAlone keeps Lock apart from CrashClone. MemFS.Lock takes a read lock twice, and a clone that comes between them stops both.
type lockingAlone struct {
	vfs.FS
	cloning *sync.Mutex
}

func (fs lockingAlone) Lock(name string) (io.Closer, error) {
	fs.cloning.Lock()
	defer fs.cloning.Unlock()
	return fs.FS.Lock(name)
}

func TestAStoreThatDiffersFromTheArchiveIsSetAsideWhereverThePowerIsCut(t *testing.T) {
	simulateVault(t, func(t *testing.T, v *vault) {
		lone, others := v.machines[0], v.machines[1:]
		v.mustWrite(lone, "v")
		v.refusePuts()
		must(t, lone.put("its own", "v"))
		time.Sleep(time.Second)
		v.halt(lone)
		v.destroy(others...)
		v.delay(segmentTime)
		v.start(others...)
		v.mustWrite(others[0], "v")
		v.halt(others...)

		var mu sync.Mutex
		config, r, disk := lone.config, rand.New(rand.NewPCG(1, 1)), lone.config.FS.(*vfs.MemFS)
		images := []vfs.FS{disk}
		config.FS = errorfs.Wrap(lockingAlone{disk, &mu}, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRename || op.Kind == errorfs.OpRemoveAll || op.Kind == errorfs.OpRemove {
				mu.Lock()
				defer mu.Unlock()
				images = append(images, disk.CrashClone(vfs.CrashCloneCfg{RNG: r}))
			}
			return nil
		}))
		l, err := Start(t.Context(), config)
		must(t, errors.Join(err, l.Close()))
		for i, image := range images {
			config.FS = image
			l, err := Start(t.Context(), config)
			must(t, err)
			must(t, l.Close())
			aside := config
			aside.Dir = config.path(asideFolder)
			l, err = Open(aside)
			must(t, err)
			if found, _, err := get(l.store, "its own"); err != nil || found == nil {
				t.Errorf("after a cut at step %d of %d, the store that is set aside lacks its key: %v", i, len(images), err)
			}
			must(t, l.Close())
		}
	})
}
