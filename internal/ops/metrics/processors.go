package metrics

import (
	"runtime"
	"time"

	"github.com/prometheus/procfs"
)

// ProcessorUse returns a function, for one caller, that says how busy the processors have been since its last call:
// the machine's, or those that this process may use, whichever is more. It gives zero on a system without /proc.
func ProcessorUse() func() float32 {
	type reading struct{ wall, own, machine, idle float64 } // in seconds
	start := time.Now()
	read := func() (r reading) {
		r.wall = time.Since(start).Seconds()
		fs, err := procfs.NewDefaultFS()
		if err != nil {
			return r
		}
		if s, err := fs.Stat(); err == nil {
			c := s.CPUTotal
			r.idle = c.Idle + c.Iowait
			r.machine = r.idle + c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal
		}
		if self, err := fs.Self(); err == nil {
			s, _ := self.Stat() // zero if it fails
			r.own = s.CPUTime() / float64(runtime.GOMAXPROCS(0))
		}
		return r
	}
	last := read()
	return func() float32 {
		was := last
		last = read()
		if last.machine <= was.machine {
			return 0
		}
		return float32(min(1, max((last.own-was.own)/(last.wall-was.wall), 1-(last.idle-was.idle)/(last.machine-was.machine))))
	}
}
