package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/node/queue"
)

// residentFS serves the index's tables from memory, since a lookup that seeks would double the cost of a read.
// The page cache would not do: repair and the scrub stream through it. Nor would Pebble's cache of blocks, which
// fills by one seek for each, and again after every compaction.
//
// A table never changes. A new one is kept as it is written, since Pebble reads it at once, and a block at a time.
// One that is not in memory yet, or has no room there, is read from the disk.
type residentFS struct {
	vfs.FS
	room int64

	mu     sync.RWMutex
	tables map[string][]byte // by path
	coming map[string]bool   // created, and not yet seen in use
}

func (r *residentFS) Open(path string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := r.FS.Open(path, opts...)
	if err != nil {
		return nil, err
	}
	return &residentFile{File: f, fs: r, path: path}, nil
}

func (r *residentFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := r.FS.Create(path, category)
	if err != nil || !strings.HasSuffix(path, ".sst") {
		return f, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.coming[path] = true
	return &newTable{File: f, fs: r, path: path}, nil
}

func (r *residentFS) Remove(path string) error {
	err := r.FS.Remove(path)
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.coming, path)
	delete(r.tables, path)
	return err
}

func (r *residentFS) table(path string) []byte {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.tables[path]
}

// put keeps a table, if there is room.
func (r *residentFS) put(path string, table []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if int64(len(table)) <= r.free() {
		r.tables[path] = table
	}
}

// keepOnly forgets all other tables but those that are coming, and gives the room that is left.
func (r *residentFS) keepOnly(sizes map[string]int64) (free int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.coming, func(path string, _ bool) bool { return sizes[path] > 0 })
	maps.DeleteFunc(r.tables, func(path string, _ []byte) bool { return sizes[path] == 0 && !r.coming[path] })
	return r.free()
}

// free needs the lock.
func (r *residentFS) free() int64 {
	free := r.room
	for _, table := range r.tables {
		free -= int64(len(table))
	}
	return free
}

// A newTable is being written. If that fails, Pebble never reads it.
type newTable struct {
	vfs.File
	fs    *residentFS
	path  string
	bytes []byte
}

func (t *newTable) Write(p []byte) (int, error) {
	t.bytes = append(t.bytes, p...) // first, since a file may change p
	return t.File.Write(p)
}

func (t *newTable) Close() error {
	t.fs.put(t.path, bytes.Clone(t.bytes)) // without the spare capacity
	return t.File.Close()
}

type residentFile struct {
	vfs.File
	fs   *residentFS
	path string
}

func (f *residentFile) ReadAt(p []byte, offset int64) (int, error) {
	if table := f.fs.table(f.path); table != nil {
		return bytes.NewReader(table).ReadAt(p, offset)
	}
	return f.File.ReadAt(p, offset)
}

func (f *residentFile) Prefetch(offset, length int64) error {
	if f.fs.table(f.path) != nil {
		return nil
	}
	return f.File.Prefetch(offset, length)
}

// tablesChanged wakes keepResident.
func (s *Store) tablesChanged() {
	select {
	case s.newTables <- struct{}{}:
	default:
	}
}

// keepResident streams in the tables that are not in memory, as after a start, for as long as they fit.
func (s *Store) keepResident() {
	for wasShort := false; ; {
		select {
		case <-s.newTables:
		case <-s.life.Done():
			return
		}
		x := s.index.Load()
		sizes, short := x.tableSizes(s.folder), false
		free := x.resident.keepOnly(sizes)
		for path, size := range sizes {
			switch {
			case x.resident.table(path) != nil:
			case size > free:
				short = true
			default:
				// If that fails, the table is gone already, or Pebble will meet the error itself.
				if table, err := s.readTable(path, size); err == nil {
					x.resident.put(path, table)
					free -= size
				}
			}
		}
		if short && !wasShort {
			s.logger.Warn("the index does not fit in memory, so some reads cost a second seek; raise node_memory", "room", s.indexMemory)
		}
		wasShort = short
	}
}

// tableSizes gives the tables that are in use, by path. A closed index has none.
func (x *index) tableSizes(f folder) map[string]int64 {
	var levels [][]pebble.SSTableInfo
	_ = x.use(func() (err error) { levels, err = x.db.SSTables(); return err })
	sizes := map[string]int64{}
	for _, level := range levels {
		for _, t := range level {
			sizes[f.fs.PathJoin(f.path(indexFolder), fmt.Sprintf("%s.sst", t.BackingSSTNum))] = int64(t.Size)
		}
	}
	return sizes
}

// readTable goes before repair's reads, which it spares their seeks. All of a full disk's index takes seven seconds.
func (s *Store) readTable(path string, size int64) (_ []byte, err error) {
	turn, err := s.queue.Take(s.life, queue.Install)
	if err != nil {
		return nil, err
	}
	defer turn.End()
	file, err := s.folder.fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	table := make([]byte, size)
	for at := int64(0); at < size && err == nil; at += queue.SliceBytes {
		slice := table[at:min(at+queue.SliceBytes, size)]
		err = turn.Slice(len(slice), func() error { return readFull(file, slice, at) })
	}
	return table, err
}
