package reclaim

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"time"

	"github.com/regrow-archive/regrow/internal/base/atomicfile"
	"github.com/regrow-archive/regrow/internal/base/versioned"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

const (
	reprievesFile = "reprieves"
	shelfFolder   = "reprieved"
	reprieveBytes = refBytes + 4 + 8

	// A restart loses this share of a grace period at most, or this much.
	savesPerGrace  = 32
	longestUnsaved = 10 * time.Minute
)

var reprievesFormat = versioned.Format{Version: 1}

// savedReprieves is the file in a healer's own folder, beside the shelf. Losing either only begins the periods again.
type savedReprieves struct {
	Cluster   string
	Led       time.Duration
	WriteOnce stripe.Buckets
	Copied    map[string]turn `cbor:",omitempty"`
	Shelf     uint64          `cbor:",omitempty"` // when the one that goes with this file was made, if any does

	// Before 0.3.0 there was no shelf.
	Stripes  []byte             // for each: its id, volume, fragment length, and since when, all big endian
	Findings []protocol.Finding // for each of Stripes, or for none
	Shown    []bool             // likewise
	Silent   []bool             `cbor:",omitempty"` // likewise
}

// OpenReprieves gives those that were saved in a folder. With an error it gives none, which are saved there all the same.
func OpenReprieves(dir, cluster string) (*Reprieves, error) {
	r := &Reprieves{path: filepath.Join(dir, reprievesFile), cluster: cluster, shelf: shelf{dir: filepath.Join(dir, shelfFolder)}}
	err := r.load()
	if err == nil {
		return r, nil
	} else if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	_ = r.shelf.close() // whose fault is that one
	r = &Reprieves{path: r.path, cluster: cluster, shelf: shelf{dir: filepath.Join(dir, shelfFolder)}}
	if stale := os.RemoveAll(r.shelf.dir); stale != nil { // its times are on a scale that is lost
		r.shelf.dir, err = "", errors.Join(err, stale)
	}
	if err != nil {
		err = fmt.Errorf("%s: %w", r.path, err)
	}
	return r, err
}

func (r *Reprieves) load() error {
	data, err := os.ReadFile(r.path)
	if err != nil {
		return err
	}
	var s savedReprieves
	if err := reprievesFormat.DecodeFile(data, &s); err != nil {
		return err
	} else if len(s.Stripes)%reprieveBytes != 0 || s.Cluster != r.cluster {
		return errors.New("it is malformed, or of another cluster")
	}
	r.led, r.savedAt, r.writeOnce = s.Led, s.Led, s.WriteOnce
	if s.Shelf == 0 { // any that is there has missed changes, as while an earlier release ran
		err = os.RemoveAll(r.shelf.dir)
	} else if err = r.shelf.open(); r.shelf.Made == s.Shelf {
		r.copied = s.Copied
	}
	for i, rest := 0, s.Stripes; err == nil && len(rest) > 0; i, rest = i+1, rest[reprieveBytes:] {
		one := reprieve{length: binary.BigEndian.Uint32(rest[refBytes:]), since: time.Duration(binary.BigEndian.Uint64(rest[refBytes+4:]))}
		if i < min(len(s.Findings), len(s.Shown)) {
			one.finding, one.shown = s.Findings[i], s.Shown[i]
		}
		one.silent = i < len(s.Silent) && s.Silent[i]
		r.set(parseRef(rest), one)
	}
	r.savedShelf = s.Shelf
	return cmp.Or(err, r.shelf.fault)
}

// Close saves them. Nothing may use them any more.
func (r *Reprieves) Close() error {
	err := r.save(0)
	r.mu.Lock()
	defer r.mu.Unlock()
	return errors.Join(err, r.shelf.close())
}

// sync makes every change so far durable.
func (r *Reprieves) sync() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.shelf.sync()
}

// save syncs, and writes the file if that is due. Only one goroutine calls it.
func (r *Reprieves) save(grace time.Duration) error {
	s, due, fault := r.toSave(grace)
	if !due {
		return fault
	}
	err := atomicfile.MkdirAll(filepath.Dir(r.path), 0o700)
	if err == nil {
		err = atomicfile.Write(r.path, reprievesFormat.EncodeFile(s), 0o600)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.outdated = r.outdated || err != nil
	return errors.Join(fault, err)
}

// reshelve puts a shelf that a fault has left in memory back on the disk. It must follow a save that succeeded: the file then says
// that the folder is out of date, so a crash cannot leave half a copy in use. Each fault begins the grace periods again, so a disk
// that keeps failing is tried ever more seldom, until they can end in memory.
func (r *Reprieves) reshelve(now time.Time) error {
	r.mu.Lock()
	wanted := r.path != "" && r.shelf.dir == "" && r.savedShelf == 0
	r.mu.Unlock()
	if !wanted || now.Before(r.reshelveAt) {
		return nil
	}
	next := &shelf{dir: filepath.Join(filepath.Dir(r.path), shelfFolder)}
	err := os.RemoveAll(next.dir)
	if err == nil {
		err = next.open()
	}
	if err == nil {
		r.mu.Lock()
		err = r.shelf.moveTo(next)
		r.mu.Unlock()
	}
	if err == nil {
		r.reshelvePause = max(2*r.reshelvePause, time.Minute)
	} else {
		_ = next.close() // whose fault is that one
	}
	r.reshelveAt = now.Add(max(r.reshelvePause, time.Minute))
	return err
}

func (r *Reprieves) toSave(grace time.Duration) (s savedReprieves, due bool, fault error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.shelf.sync()
	if fault, r.shelf.fault = r.shelf.fault, nil; fault != nil {
		r.copied = nil
	}
	s = savedReprieves{Cluster: r.cluster, Led: r.led, WriteOnce: r.writeOnce}
	if r.shelf.dir != "" { // or what the folder has is out of date
		s.Copied, s.Shelf = maps.Clone(r.copied), r.shelf.Made
	}
	aged := r.shelf.Reprieves > 0 && r.led > r.savedAt && r.led-r.savedAt >= min(grace/savesPerGrace, longestUnsaved)
	if r.path == "" || !aged && !r.outdated && s.Shelf == r.savedShelf {
		return s, false, fault
	}
	r.savedAt, r.savedShelf, r.outdated = r.led, s.Shelf, false
	return s, true, fault
}
