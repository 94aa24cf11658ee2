package server

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ledger/lsm"
)

// A delete is a write, and a ledger whose SSD is full can only wait. So gateways add nothing to the catalog once it has passed
// topology.SoftLimit, which they learn from their probes. That goes by the fullest ledger that a majority needs: junk on one
// SSD does not stop the archive, and one large SSD does not let the others fill up.

const (
	measureEvery = time.Second
	// Pebble frees the room of deleted rows only as later writes push it to, and a full catalog gets few.
	compactAfter = 10 * time.Second
	compactRest  = 9 // times as long as the last one took
	reopenApart  = 20 * time.Second
	mostSlice    = 256 << 20
)

// room is how full the ledgers' disks are.
type room struct {
	mu          sync.Mutex
	used, quota int64
	others      map[string]byte // each one's last word, in percent
}

func (r *room) own() (used, quota int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.used, r.quota
}

func (r *room) percent() byte {
	used, quota := r.own()
	return byte(min(100*used/max(quota, 1), 100))
}

func (r *room) hear(from string, percent byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.others[from] = percent
}

// ofMajority gives the percentage that a majority stay within. A ledger that has said nothing counts as this one does.
func (r *room) ofMajority(ledgers []*topology.Process) byte {
	all := slices.Repeat([]byte{r.percent()}, len(ledgers))
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, p := range ledgers {
		if percent, heard := r.others[p.Name]; heard {
			all[i] = percent
		}
	}
	slices.Sort(all)
	return all[len(all)/2]
}

// quotaOf gives the capacity in the cluster file, or what the disk allows beside its working room if that is less.
func quotaOf(used, capacity int64, disk vfs.DiskUsage) int64 {
	return min(capacity, used+int64(disk.AvailBytes-min(disk.AvailBytes, lsm.WorkingRoom(disk))))
}

func (s *server) measureRoom() {
	store, err := s.ledger.Local()
	if err != nil {
		return
	}
	bytes, err := store.DiskBytes()
	if err != nil {
		return // and the ledger stops
	}
	used, quota := int64(bytes+s.ledger.Status().LogBytes), s.Cluster().Ledgers.Capacity
	if disk, err := s.FS.GetDiskUsage(s.Dir); err == nil {
		quota = quotaOf(used, quota, disk)
		s.holdSpare(disk)
	}
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	s.room.used, s.room.quota = used, quota
}

// makeRoom compacts a store that is past its soft limit, and has changed since the last time.
func (s *server) makeRoom(ctx context.Context) {
	var compacted int64 // a revision
	for rest := compactAfter; pace.Sleep(ctx, rest) == nil; {
		rest = compactAfter
		store, err := s.ledger.Local()
		used, quota := s.room.own()
		if err != nil || used < topology.SoftLimit(quota) || store.Revision() == compacted {
			continue
		}
		began := time.Now()
		compacted = store.Revision()
		if err := store.Compact(ctx, uint64(min(quota/64, mostSlice))); err != nil && ctx.Err() == nil {
			s.Log.Warn("cannot compact the store", "error", err)
		}
		rest = max(rest, compactRest*time.Since(began))
	}
}

var errCramped = errors.New("its tables were sized for a disk that was nearly full, and room has been freed")

// freeBytes takes a disk that does not say for an empty one.
func (s *server) freeBytes() uint64 {
	disk, err := s.FS.GetDiskUsage(s.Dir)
	if err != nil {
		return math.MaxUint64
	}
	return disk.AvailBytes
}

// awaitMoreRoom gives errCramped when the ledger should open its databases again. Room is often freed on all ledgers at
// once, so each waits for a turn of its own, and a majority stays in service.
func (s *server) awaitMoreRoom(ctx context.Context, freeAtStart uint64) error {
	cramped := func() bool {
		disk, err := s.FS.GetDiskUsage(s.Dir)
		return err == nil && lsm.Cramped(freeAtStart, disk.AvailBytes)
	}
	for pace.Sleep(ctx, measureEvery) == nil {
		if !cramped() {
			continue
		}
		turn := slices.IndexFunc(s.Cluster().Ledgers.Members, func(p *topology.Process) bool { return p.Name == s.Self.Name })
		if pace.Sleep(ctx, time.Duration(1+turn)*reopenApart) == nil && cramped() {
			return errCramped
		}
	}
	return nil
}
