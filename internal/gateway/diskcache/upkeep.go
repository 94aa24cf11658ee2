package diskcache

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/gateway/popularity"
)

const (
	upkeepEvery = 5 * time.Second
	sampledSets = 64 // to tell how full the cache is
	// The cache leaves a twentieth of its file system free, up to this. The gateway's logs and backups may be there too.
	mostLeftFree = 20 << 30

	// The counts of reads are saved too, or after a restart any block would push out the most popular. They take turns, a page
	// at a time. A page is a checksum and its counters.
	countsFile   = "counts"
	pageCounters = 1 << 19
	pageBytes    = sumBytes + pageCounters*popularity.CounterBytes
)

func savedBytes(counters int64) int64 {
	return counters*popularity.CounterBytes + (counters/pageCounters+1)*sumBytes
}

// Run looks after the files until ctx ends. A disk that hangs does not keep it from returning.
func (c *Cache) Run(ctx context.Context) {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		c.complain(errors.Join(c.makeFolder(), c.removeOthers(), c.loadCounts()))
		page := 0
		pace.Every(ctx, upkeepEvery, func() {
			c.complain(errors.Join(c.measure(ctx), c.saveCounts(page, 1), c.sync()))
			page++
		})
		c.complain(errors.Join(c.saveCounts(page, c.pages()), c.sync()))
	}()
	<-ctx.Done()
	select {
	case <-ended:
	case <-time.After(callLimit):
	}
}

func (c *Cache) makeFolder() error {
	err := c.FS.MkdirAll(c.Dir, 0o700)
	for dir := c.Dir; dir != c.FS.PathDir(dir); dir = c.FS.PathDir(dir) {
		_ = syncAndClose(c.FS.OpenDir(c.FS.PathDir(dir))) // a folder that cannot be opened is not one that it has made
	}
	return err
}

// removeOthers frees the room of a cache of another size or format.
func (c *Cache) removeOthers() error {
	names, err := c.FS.List(c.Dir)
	for _, name := range names {
		if strings.HasPrefix(name, filePrefix) && !strings.HasPrefix(name, c.ownPrefix()) {
			err = errors.Join(err, c.FS.Remove(c.FS.PathJoin(c.Dir, name)))
		}
	}
	return err
}

// measure sees how full the file system is, and the cache.
func (c *Cache) measure(ctx context.Context) error {
	if space, err := c.FS.GetDiskUsage(c.Dir); err == nil {
		c.crowded.Store(space.AvailBytes < min(space.TotalBytes/20, mostLeftFree))
	}
	sampled, taken, surprised := min(c.sets, sampledSets), int64(0), false
	for index := range sampled {
		var found int64
		expected := c.sample[index].Load()
		err := c.withSet(ctx, index, reading, func(s *set) error {
			found, expected = s.taken(), c.sample[index].Load()
			return nil
		})
		if err != nil {
			return err
		}
		c.sample[index].Add(found - expected)
		taken, surprised = taken+found, surprised || found != expected
	}
	// What put has counted is exact, unless there was something before this start, or the disk has lost something since.
	if surprised {
		c.used.Store(taken * slotBytes * c.sets / sampled)
	}
	return nil
}

// grown counts a set's newly taken slots. It needs the set's lock.
func (c *Cache) grown(index, slots int64) {
	c.used.Add(slots * slotBytes)
	if index < sampledSets {
		c.sample[index].Add(slots)
	}
}

func (c *Cache) sync() (err error) {
	c.mu.Lock()
	files := c.unsynced
	c.unsynced = make(map[int]bool)
	c.mu.Unlock()
	if len(files) == 0 {
		return nil
	}
	for number := range files {
		err = errors.Join(err, syncAndClose(c.create(number)))
	}
	return errors.Join(err, syncAndClose(c.FS.OpenDir(c.Dir)))
}

func syncAndClose(file vfs.File, err error) error {
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (c *Cache) pages() int { return (len(c.counts.Counters) + pageCounters - 1) / pageCounters }

// page gives a page's counters, which the mutex guards, and room for their stored form.
func (c *Cache) page(number int) (counters []uint32, stored []byte) {
	counters = c.counts.Counters[number*pageCounters:]
	counters = counters[:min(len(counters), pageCounters)]
	return counters, make([]byte, sumBytes+len(counters)*popularity.CounterBytes)
}

// saveCounts saves so many pages, unless nothing has been read since all were saved.
func (c *Cache) saveCounts(first, pages int) error {
	c.mu.Lock()
	pages = min(pages, c.unsaved)
	c.unsaved -= pages
	c.mu.Unlock()
	if pages == 0 {
		return nil
	}
	file, err := c.create(countsFile)
	if err != nil {
		return err
	}
	for i := 0; i < pages && err == nil; i++ {
		number := (first + i) % c.pages()
		counters, stored := c.page(number)
		c.mu.Lock()
		for at, count := range counters {
			binary.BigEndian.PutUint32(stored[sumBytes+at*popularity.CounterBytes:], count)
		}
		c.mu.Unlock()
		_, err = file.WriteAt(summed(stored, int64(number)), int64(number)*pageBytes)
	}
	return errors.Join(err, syncAndClose(file, nil))
}

func (c *Cache) loadCounts() error {
	file, err := c.FS.Open(c.path(countsFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	for number := range c.pages() {
		counters, stored := c.page(number)
		if err := readAt(file, stored, int64(number)*pageBytes); err != nil {
			return err
		}
		if !sound(stored, int64(number)) {
			continue
		}
		c.mu.Lock()
		for at, count := range counters { // clients are reading already
			counters[at] = max(count, binary.BigEndian.Uint32(stored[sumBytes+at*popularity.CounterBytes:]))
		}
		c.mu.Unlock()
	}
	return nil
}
