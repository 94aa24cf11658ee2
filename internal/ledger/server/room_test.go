package server

import (
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

func TestNewObjectsAreRefusedWhileTheDiskStillHasRoomToWork(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		used, capacity, total, free int64
		refused                     bool
	}{
		{60 * mib, 128 * mib, 128 * mib, 60 * mib, false},
		{70 * mib, 128 * mib, 128 * mib, 30 * mib, true},
		{1 * mib, 4e12, 4e12, 100 * mib, true},
		{3.5e12, 4e12, 4e12, 0.5e12, false},
		{15 * mib, 16 * mib, 4e12, 3e12, true},
	} {
		quota := quotaOf(c.used, c.capacity, vfs.DiskUsage{TotalBytes: uint64(c.total), AvailBytes: uint64(c.free)})
		if c.used >= topology.SoftLimit(quota) != c.refused {
			t.Errorf("%+v has a quota of %d", c, quota)
		}
	}
}

func TestTheSpareRoomIsGivenUpForAFullDiskAndTakenAgainLater(t *testing.T) {
	cluster := &topology.Cluster{Ledgers: topology.Ledgers{Capacity: 1 << 30}}
	s := &server{vitals: new(vitals), Config: Config{Cluster: func() *topology.Cluster { return cluster }, FS: vfs.NewMem(), Log: slog.New(slog.DiscardHandler)}}
	free := func(bytes uint64) func() {
		return func() { s.holdSpare(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: bytes}) }
	}
	for i, step := range []struct {
		do   func()
		held bool
	}{
		{free(1 << 29), true},
		{func() { s.releaseSpare(syscall.EMFILE) }, true},
		{func() { s.releaseSpare(syscall.ENOSPC) }, false},
		{free(32 << 20), false},
		{free(1 << 29), true},
	} {
		step.do()
		if _, err := s.FS.Stat(spareFile); (err == nil) != step.held {
			t.Fatalf("after step %d the file gives %v", i, err)
		}
	}
}
