package bench

import (
	"sync"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
)

// Stage is one step of a benchmark, as a person would name it.
type Stage struct {
	Name  string
	Bytes bool // its progress counts bytes
}

// Progress is told how far a stage has come, by one caller at a time. A new stage ends the one before.
// A total of zero is unknown.
type Progress func(s Stage, done, total int64)

// batch reports the bytes of a bulk transfer as they complete.
func batch(progress Progress, name string, objects []load.Object, workers int) load.Batch {
	var mu sync.Mutex
	var done int64
	stage, total := Stage{Name: name, Bytes: true}, load.TotalSize(objects)
	progress(stage, 0, total)
	if total < int64(len(objects))<<20*32 {
		workers *= 4 // small objects wait for round trips, not for bandwidth
	}
	return load.Batch{Workers: workers, Done: func(s load.Sample) {
		mu.Lock()
		defer mu.Unlock()
		done += s.Object.Size
		progress(stage, done, total)
	}}
}
