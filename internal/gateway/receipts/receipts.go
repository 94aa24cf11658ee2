// Package receipts keeps the receipt of a gateway's last change to each catalog group in a file, so that the gateway
// still notices a rollback of the group after it has been restarted.
//
// A file is written in place, with one write of less than a sector: a checksum, a length and the record.
//
// # Invariants
//
//   - A record is written before Save returns, unless the disk fails or is late, and is synced straight afterwards.
//   - The disk never stops the archive: Save waits for at most longestWait, and not at all while the disk is late.
//   - A damaged file counts as none.
package receipts

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/regrow-archive/regrow/internal/base/atomicfile"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

const (
	// Folder is where they are, in a gateway's own.
	Folder = "receipts"

	longestWait = 100 * time.Millisecond
	headerBytes = 4 + 1
)

// Files is a catalog.Keeper. Nothing is saved until Run.
type Files struct {
	dir        string
	log        *slog.Logger
	groups     []*file
	complaints rate.Sometimes
}

type file struct {
	path  string
	wake  chan struct{}
	dirty chan *os.File

	mu      sync.Mutex
	latest  func() []byte
	written chan struct{} // is closed by the next write
	late    bool
}

// New touches no file yet.
func New(gatewayDir string, groups int, log *slog.Logger) *Files {
	f := &Files{dir: filepath.Join(gatewayDir, Folder), log: log, complaints: rate.Sometimes{Interval: time.Minute}}
	for group := range groups {
		f.groups = append(f.groups, &file{
			path: filepath.Join(f.dir, fmt.Sprint("group-", group)),
			wake: make(chan struct{}, 1), dirty: make(chan *os.File, 1), written: make(chan struct{}),
		})
	}
	return f
}

// Load gives the record that was saved last, or nil.
func (f *Files) Load(group stripe.Group) []byte {
	b, err := os.ReadFile(f.groups[group].path)
	if err != nil || len(b) < headerBytes || len(b) < headerBytes+int(b[4]) {
		return nil
	}
	record := b[headerBytes:][:b[4]]
	if binary.BigEndian.Uint32(b) != crc32.ChecksumIEEE(record) {
		return nil
	}
	return record
}

// Save writes what latest gives, which must be under 256 bytes. Calls that wait together share a write.
func (f *Files) Save(group stripe.Group, latest func() []byte) {
	g := f.groups[group]
	g.mu.Lock()
	g.latest = latest
	written, late := g.written, g.late
	g.mu.Unlock()
	select {
	case g.wake <- struct{}{}:
	default:
	}
	if late {
		return
	}
	select {
	case <-written:
	case <-time.After(longestWait):
		g.mu.Lock()
		g.late = g.late || g.written == written // which the write under way ends
		g.mu.Unlock()
	}
}

// Run writes until ctx ends.
func (f *Files) Run(ctx context.Context) {
	var all sync.WaitGroup
	for _, g := range f.groups {
		all.Go(func() { f.write(ctx, g) })
		all.Go(func() {
			for open := range g.dirty {
				f.complain(errors.Join(open.Sync(), open.Close()))
			}
		})
	}
	all.Wait()
}

func (f *Files) write(ctx context.Context, g *file) {
	defer close(g.dirty)
	for {
		select {
		case <-g.wake:
		case <-ctx.Done():
			return
		}
		g.mu.Lock()
		latest, written := g.latest, g.written
		g.written, g.late = make(chan struct{}), false
		g.mu.Unlock()
		f.complain(f.store(g, latest()))
		close(written)
	}
}

func (f *Files) store(g *file, record []byte) error {
	open, err := os.OpenFile(g.path, os.O_WRONLY, 0)
	if errors.Is(err, os.ErrNotExist) {
		if err := errors.Join(os.MkdirAll(f.dir, 0o700), atomicfile.Write(g.path, nil, 0o600), atomicfile.SyncDir(filepath.Dir(f.dir))); err != nil {
			return err
		}
		open, err = os.OpenFile(g.path, os.O_WRONLY, 0)
	}
	if err != nil {
		return err
	}
	header := append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(record)), byte(len(record)))
	_, err = open.Write(append(header, record...))
	select {
	case g.dirty <- open:
		return err
	default: // a sync is yet to begin, and covers this write too
		return errors.Join(err, open.Close())
	}
}

func (f *Files) complain(err error) {
	if err != nil {
		f.complaints.Do(func() {
			f.log.Error("cannot keep the receipt of the last change, so a short rollback may go unnoticed after a restart", "error", err)
		})
	}
}
