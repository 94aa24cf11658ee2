package s3

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/regrow-archive/regrow/internal/base/atomicfile"
	"github.com/regrow-archive/regrow/internal/base/versioned"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// unsavedShare of a ration is the most that all keys together get back when a gateway is killed.
const unsavedShare = 0.01

var rationsFormat = versioned.Format{Version: 1}

type savedRations struct {
	At   int64            `cbor:"1,keyasint"` // in Unix milliseconds
	Used map[string]int64 `cbor:"2,keyasint"` // bytes, by key
}

// rationFile is written beside the requests, so that none waits for the gateway's disk.
type rationFile struct {
	path string
	due  chan struct{}
	log  *slog.Logger
}

func (f rationFile) saveSoon() {
	select {
	case f.due <- struct{}{}:
	default:
	}
}

// LoadRations goes on from those that Run has saved in a gateway's folder.
func LoadRations(c *topology.Cluster, dir string, log *slog.Logger) *Rations {
	r := &Rations{file: rationFile{filepath.Join(dir, "rations"), make(chan struct{}, 1), log}}
	r.fit(c)
	var saved savedRations
	stored, err := os.ReadFile(r.file.path)
	if err == nil {
		err = rationsFormat.DecodeFile(stored, &saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("the keys' saved rations cannot be read", "error", err)
	}
	then := time.Now().Add(-max(time.Since(time.UnixMilli(saved.At)), 0))
	for key, used := range saved.Used {
		r.left(key).AllowN(then, min(int(used), int(r.bytes)))
	}
	return r
}

// Run saves the rations until ctx ends, and once more then.
func (r *Rations) Run(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-r.file.due:
		case <-ctx.Done():
		}
		saved, changed := r.toSave()
		if !changed {
			continue
		}
		if err := atomicfile.Write(r.file.path, rationsFormat.EncodeFile(saved), 0o600); err != nil {
			r.file.log.Warn("the keys' rations cannot be saved", "error", err)
		}
	}
}

func (r *Rations) toSave() (_ savedRations, changed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	saved := savedRations{now.UnixMilli(), make(map[string]int64)}
	for _, key := range r.byKey.Keys() {
		left, _ := r.byKey.Peek(key)
		saved.Used[key] = int64(r.bytes - left.TokensAt(now))
	}
	changed, r.unsaved = r.unsaved > 0, 0
	return saved, changed
}
